package timing

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"serafin.example/store/internal/base/ids"
)

// HeaderName is the response header that carries a Breakdown (W3C Server Timing).
const HeaderName = "Server-Timing"

const totalMetricName = "total"

// AppendHeader appends the value of the header, such as "commit;dur=1.250;desc=a2, total;dur=1.300". It omits empty stages.
func (b *Breakdown) AppendHeader(buffer []byte) []byte {
	for stage := range StageCount {
		if b.Durations[stage] < time.Microsecond {
			continue
		}
		buffer = appendMetric(buffer, stage.String(), b.Durations[stage])
		if node := b.Nodes[stage]; node != 0 {
			buffer = append(append(buffer, ";desc="...), node.String()...)
		}
		buffer = append(buffer, ", "...)
	}
	return appendMetric(buffer, totalMetricName, b.Total)
}

func appendMetric(buffer []byte, name string, duration time.Duration) []byte {
	microseconds := duration.Microseconds()
	buffer = strconv.AppendInt(append(append(buffer, name...), ";dur="...), microseconds/1000, 10)
	return append(buffer, '.', byte('0'+microseconds/100%10), byte('0'+microseconds/10%10), byte('0'+microseconds%10))
}

// ParseHeader is the inverse of AppendHeader. It ignores unknown and malformed metrics, so Total is 0 without a valid total.
func ParseHeader(header string) (parsed Breakdown) {
	for metric := range strings.SplitSeq(header, ",") {
		name, parameters, _ := strings.Cut(strings.TrimSpace(metric), ";dur=")
		number, description, hasDescription := strings.Cut(parameters, ";desc=")
		duration, err := time.ParseDuration(number + "ms")
		if err != nil || duration < 0 {
			continue
		}
		if name == totalMetricName {
			parsed.Total = duration
		} else if stage := slices.Index(stageNames[:], name); stage >= 0 {
			parsed.Durations[stage] = duration
			if hasDescription {
				parsed.Nodes[stage], _ = ids.ParseNodeID(description) // Any other description names no node.
			}
		}
	}
	return parsed
}

package transport

import (
	_ "embed"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
)

// methodOther counts keep-alives, versions, and replies that arrive after the end of their call.
const methodOther Method = 0

//go:embed methods.go
var methodsSource string

// getMethodNames derives the names from the declarations, so that a new method needs no second table.
var getMethodNames = sync.OnceValue(func() map[Method]string {
	names := map[Method]string{methodOther: "Other"}
	for _, match := range regexp.MustCompile(`Method(\w+) +Method = 0x([0-9a-f]{2})`).FindAllStringSubmatch(methodsSource, -1) {
		value, _ := strconv.ParseUint(match[2], 16, 8) // The pattern admits only valid digits.
		names[Method(value)] = match[1]
	}
	return names
})

type trafficCounters struct {
	received    [256]struct{ messageCount, byteCount atomic.Uint64 }
	batchCounts [channelCount]atomic.Uint64
}

func (c *trafficCounters) countFrame(method Method, received frame) {
	c.received[method].messageCount.Add(1)
	c.received[method].byteCount.Add(uint64(frameHeaderSize + len(received.payload)))
}

// MethodTraffic sums the requests and the replies of one method.
type MethodTraffic struct{ MessageCount, ByteCount uint64 }

// Traffic counts the frames that a process has exchanged with other processes.
type Traffic struct {
	// Received has an entry for every method, by its name without the prefix "Method".
	Received map[string]MethodTraffic
	// SentBatchCounts counts, by channel name, the groups of frames that were written together.
	SentBatchCounts map[string]uint64
}

// GetTraffic returns the totals since New.
func (t *Transport) GetTraffic() Traffic {
	traffic := Traffic{map[string]MethodTraffic{}, map[string]uint64{}}
	for method, name := range getMethodNames() {
		counters := &t.traffic.received[method]
		traffic.Received[name] = MethodTraffic{counters.messageCount.Load(), counters.byteCount.Load()}
	}
	for channel, name := range channelNames {
		traffic.SentBatchCounts[name] += t.traffic.batchCounts[channel].Load()
	}
	return traffic
}

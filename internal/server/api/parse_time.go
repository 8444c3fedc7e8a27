package api

import (
	"regexp"
	"strings"
	"time"
)

// timePattern is the syntax of RFC 3339, split around the seconds. time.Parse alone also accepts
// an hour of one digit, a decimal comma and the offset +24:60.
var timePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\dT\d\d:\d\d:)(\d\d)((?:\.\d+)?(?:Z|[+-](?:[01]\d|2[0-3]):[0-5]\d))$`)

// parseTime parses an RFC 3339 time. As in Unix time, a leap second equals the second after it.
func parseTime(text string) (instant time.Time, isValid bool) {
	parts := timePattern.FindStringSubmatch(strings.ToUpper(text))
	if parts == nil {
		return time.Time{}, false
	}
	if parts[2] == "60" {
		previous, err := time.Parse(time.RFC3339, parts[1]+"59"+parts[3])
		return previous.Add(time.Second), err == nil && previous.UTC().Format(time.TimeOnly) == "23:59:59"
	}
	instant, err := time.Parse(time.RFC3339, parts[0])
	return instant, err == nil
}

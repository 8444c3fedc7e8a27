package bulkcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// DateOrder is the order of the fields in a date such as 01/02/2030.
type DateOrder string

// The values of DateOrder.
const (
	MonthFirst DateOrder = "mdy"
	DayFirst   DateOrder = "dmy"
	YearFirst  DateOrder = "ymd"
)

const maxYear = 9999

var (
	// DateOrders lists all values of DateOrder.
	DateOrders = []DateOrder{MonthFirst, DayFirst, YearFirst}

	// The date layouts apply after each separator has become one space.
	orderedLayouts     = map[DateOrder][]string{MonthFirst: {"1 2 2006", "1 2 06"}, DayFirst: {"2 1 2006", "2 1 06"}, YearFirst: {"06 1 2"}}
	unambiguousLayouts = []string{"2006 1 2", "20060102", "2 Jan 2006", "2 January 2006", "2 Jan 06", "Jan 2 2006", "January 2 2006"}
	clockLayouts       = []string{"15:04", "15:04:05", "3:04PM", "3:04:05PM"}
	offsetLayouts      = []string{"Z07:00", "Z0700", "Z07"}

	// timestampPattern captures the date without its weekday, the time of day, "UTC" and the UTC offset.
	timestampPattern = regexp.MustCompile(`^(?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*,? )?(.+?)(?:[ T](\d\d?:[\d:.,]+(?: ?[AP]M)?) ?(UTC|GMT|Z)?([+-][\d:]+)?)?$`)
	timeRangePattern = regexp.MustCompile(` \d\d?:\d\d ?-\d\d:\d\d$`)
)

// timestamp is a cell whose field order and time zone may be unknown.
type timestamp struct {
	text string
	// dates holds midnight UTC for each order in which the date is valid.
	dates map[DateOrder]time.Time
	// timeOfDay is the last second of the day if the cell has only a date.
	timeOfDay  time.Duration
	isDateOnly bool
	// zone is nil if the cell has no UTC offset.
	zone *time.Location
}

func parseAnyLayout(layouts []string, text string) (time.Time, bool) {
	for _, layout := range layouts {
		if parsed, err := time.ParseInLocation(layout, text, time.UTC); err == nil {
			return parsed, true
		}
	}
	return time.Time{}, false
}

func parseTimestamp(text string) (timestamp, error) {
	parsed := timestamp{text: text}
	match := timestampPattern.FindStringSubmatch(strings.ToUpper(strings.Join(strings.Fields(text), " ")))
	if match == nil || !parsed.parseDate(match[1]) || !parsed.parseClock(match[2]) || !parsed.parseZone(match[3], match[4]) {
		return parsed, fmt.Errorf("%.80q is not a valid date such as 2030-01-31, 1/31/2030 17:00 or 2030-01-31T17:00:00+01:00; format the column as one of these", text)
	}
	// In "2030-01-31 09:00-17:00", the second time would be read as a UTC offset.
	if timeRangePattern.MatchString(match[0]) && parsed.timeOfDay < -getUTCOffset(parsed.zone) {
		return parsed, fmt.Errorf("%.80q may be a range of times or have a UTC offset; give one time, or use the form 2030-01-31T09:00:00-10:00", text)
	}
	return parsed, nil
}

func getUTCOffset(fixedZone *time.Location) time.Duration {
	_, offsetSeconds := time.Time{}.In(fixedZone).Zone()
	return time.Duration(offsetSeconds) * time.Second
}

func (t *timestamp) parseDate(text string) bool {
	text = strings.Join(strings.FieldsFunc(text, func(character rune) bool { return strings.ContainsRune(" /.,-", character) }), " ")
	t.dates = map[DateOrder]time.Time{}
	for _, order := range DateOrders {
		if date, isValid := parseAnyLayout(slices.Concat(unambiguousLayouts, orderedLayouts[order]), text); isValid {
			t.dates[order] = date
		}
	}
	return len(t.dates) > 0
}

func (t *timestamp) parseClock(text string) bool {
	if t.isDateOnly = text == ""; t.isDateOnly {
		text = "23:59:59"
	}
	clock, isValid := parseAnyLayout(clockLayouts, strings.ReplaceAll(text, " ", ""))
	t.timeOfDay = clock.Sub(time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC))
	return isValid
}

func (t *timestamp) parseZone(name, offset string) bool {
	if offset != "" {
		parsed, isValid := parseAnyLayout(offsetLayouts, offset)
		t.zone = parsed.Location()
		return isValid
	}
	if name != "" {
		t.zone = time.UTC
	}
	return true
}

// resolveInstant fails unless the date is the same in all of orders, each of which must be valid for it.
func (t *timestamp) resolveInstant(orders []DateOrder, defaultZone *time.Location) (time.Time, error) {
	date := t.dates[orders[0]]
	for _, order := range orders[1:] {
		if other := t.dates[order]; !other.Equal(date) {
			return time.Time{}, fmt.Errorf("%.80q is ambiguous; pass --date-order %s for %s, or --date-order %s for %s",
				t.text, orders[0], date.Format("2 January 2006"), order, other.Format("2 January 2006"))
		}
	}
	zone := t.zone
	if zone == nil {
		if zone = defaultZone; zone == nil {
			return time.Time{}, fmt.Errorf("%.80q has no UTC offset; pass --time-zone, such as UTC or America/New_York", t.text)
		}
	}
	instants := listInstants(date.Add(t.timeOfDay), zone)
	if len(instants) == 0 || len(instants) > 1 && !t.isDateOnly {
		return time.Time{}, fmt.Errorf("%.80q is skipped or repeated when the clocks change in %s; add its UTC offset", t.text, zone)
	}
	instant := instants[len(instants)-1]
	if instant.Unix() <= 0 || instant.Year() > maxYear {
		return time.Time{}, fmt.Errorf("%.80q is outside the years 1970 to %d", t.text, maxYear)
	}
	return instant, nil
}

// listInstants returns, in ascending order, the instants at which the clocks of zone show the UTC fields of wallTime.
func listInstants(wallTime time.Time, zone *time.Location) (instants []time.Time) {
	for _, dayCount := range []int{-1, 1} {
		_, offset := wallTime.AddDate(0, 0, dayCount).In(zone).Zone()
		instant := wallTime.Add(-time.Duration(offset) * time.Second)
		if _, actualOffset := instant.In(zone).Zone(); actualOffset == offset {
			instants = append(instants, instant)
		}
	}
	return slices.CompactFunc(instants, time.Time.Equal)
}

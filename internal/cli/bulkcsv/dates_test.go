package bulkcsv

import (
	"fmt"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
)

func parseExpiryCells(options Options, cells ...string) (*Table, error) {
	lines := []string{"Email;Expires At"}
	for index, cell := range cells {
		lines = append(lines, fmt.Sprintf("%d@example.com;%s", index, cell))
	}
	return Parse(strings.NewReader(strings.Join(lines, "\n")), options)
}

func TestSpreadsheetDates(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	inBerlin := Options{TimeZone: berlin}
	requireFirstExpiry := func(expected string, options Options, cells ...string) {
		table, err := parseExpiryCells(options, cells...)
		require.NoError(t, err)
		require.Equal(t, expected, table.Rows[0].ExpiresAt.Format(time.RFC3339Nano), cells)
	}
	for _, cell := range []string{
		"1/31/2030 17:00", "1/31/30 5:00 PM", "1/31/2030, 5:00:00\u202fpm", "31.01.2030 17:00", "2030/01/31 17:00:00", "2030-01-31T17:00:00.000",
		"31-Jan-30 17:00", "Thursday, January 31, 2030 5:00 PM", "2030-01-31 16:00 UTC", "2030-01-31 11:00:00 -0500", "2030-01-31 11:00-05:00", "2030-01-31 18:00:00+02",
	} {
		requireFirstExpiry("2030-01-31T16:00:00Z", inBerlin, cell)
	}
	requireFirstExpiry("2030-07-31T21:59:59Z", inBerlin, "2030-07-31")
	requireFirstExpiry("2030-01-31T16:00:00.5Z", Options{}, "2030-01-31T17:00:00.5+01:00")
	requireFirstExpiry("2030-02-02T22:59:59Z", inBerlin, "2/2/2030")
	requireFirstExpiry("2030-01-02T22:59:59Z", inBerlin, "1/2/2030", "1/31/2030")
	requireFirstExpiry("2030-02-01T22:59:59Z", inBerlin, "1/2/2030", "31/1/2030")
	requireFirstExpiry("2030-02-01T23:59:59Z", Options{TimeZone: time.UTC, DateOrder: DayFirst}, "1/2/2030", "2030-01-31")

	requireRefusal := func(expected string, options Options, cells ...string) {
		_, err := parseExpiryCells(options, cells...)
		require.ErrorContains(t, err, expected, cells)
	}
	requireRefusal("pass --time-zone", Options{}, "2030-01-31")
	requireRefusal("--date-order dmy for 1 February 2030", inBerlin, "1/2/2030", "2030-01-31")
	requireRefusal("--date-order ymd for 30 January 2031", inBerlin, "31/01/30")
	requireRefusal("date order mdy of row 2", inBerlin, "1/31/2030", "31/1/2030")
	requireRefusal("date order dmy of --date-order", Options{DateOrder: DayFirst}, "1/31/2030")
	requireRefusal("the clocks change", inBerlin, "2030-03-31 2:30")
	requireRefusal("the clocks change", inBerlin, "2030-10-27 2:30")
	requireRefusal("a range of times", inBerlin, "2030-01-31 09:00-17:00")
	requireRefusal("is in the past", Options{MinExpiryTime: time.Now()}, "2020-01-31T17:00:00Z")
	for _, cell := range []string{"47514", "2/30/2030", "2030-01-31 25:00", "2030-01-31 17:00 CST", "31-Jan", "17:00"} {
		requireRefusal("is not a valid date", inBerlin, cell)
	}
}

func FuzzParseTimestamp(f *testing.F) {
	f.Add("1/31/30 5:00 PM")
	f.Add("2030-01-31T17:00:00.5+01:00")
	f.Fuzz(func(t *testing.T, text string) {
		table, err := parseExpiryCells(Options{TimeZone: time.UTC}, text)
		if err != nil || table.Rows[0].ExpiresAt.IsZero() {
			return
		}
		reparsed, err := parseExpiryCells(Options{}, table.Rows[0].ExpiresAt.Format(time.RFC3339Nano))
		require.NoError(t, err)
		require.Equal(t, table.Rows[0].ExpiresAt, reparsed.Rows[0].ExpiresAt)
	})
}

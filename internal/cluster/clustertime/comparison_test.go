package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
)

func TestDeadlineInsideADisputeIsNeitherPassedNorValid(t *testing.T) {
	const day = 24 * time.Hour
	now := clock.ReadClocks()
	for name, test := range map[string]struct {
		dispute               dispute
		offset                time.Duration
		hasPassed, isDisputed bool
	}{
		"before the earlier time":           {dispute{lag: day}, -2 * day, true, false},
		"passed only by this site's time":   {dispute{lag: day}, -day / 2, false, true},
		"passed only by the witness's time": {dispute{lead: day}, day / 2, false, true},
		"after the later time":              {dispute{lead: day}, 2 * day, false, false},
		"passed at an isolated site":        {dispute{lag: now.Wall}, -day, true, false},
		"valid at an isolated site":         {dispute{lag: now.Wall}, day, false, false},
	} {
		c := &Clock{options: Options{ReadClocks: func() clock.Reading { return now }}}
		c.latest.Store(&estimate{start: now, agreed: now.Wall, dispute: test.dispute})
		hasPassed, isDisputed := c.JudgeDeadline(time.Unix(0, int64(now.Wall+test.offset)))
		require.Equal(t, [2]bool{test.hasPassed, test.isDisputed}, [2]bool{hasPassed, isDisputed}, name)
	}
}

func TestOneLocationDisputesNoDeadlineOfAConfirmedTime(t *testing.T) {
	now := clock.ReadClocks()
	c := &Clock{options: Options{ReadClocks: func() clock.Reading { return now }}}
	c.latest.Store(&estimate{start: now, agreed: now.Wall, isConfirmed: true, dispute: dispute{lag: time.Hour, lead: time.Hour}})
	hasPassed, isDisputed := c.JudgeDeadline(c.GetEarliestReportedTime().Add(time.Minute))
	require.False(t, hasPassed || isDisputed)
}

package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	passStartTime = time.Unix(1_000_000, 0)
	passEndTime   = passStartTime.Add(time.Second)
	beforePass    = passStartTime.Add(-time.Second)
	afterPause    = passEndTime.Add(maxPassPause)
	passTokens    = tokenMap{1: 10, 2: 20, 3: 30}
)

func newScheduleAfterPass(counts *Counts, tokens tokenMap) *schedule {
	s := &schedule{interval: time.Hour}
	s.recordPass(passResult{counts: counts, startTime: passStartTime, endTime: passEndTime, tokens: tokens})
	return s
}

func TestOnlyARecentCleanPassOfUnchangedNodesAllowsARemoval(t *testing.T) {
	for name, test := range map[string]struct {
		schedule       *schedule
		now, notBefore time.Time
		tokens         tokenMap
		isProof        bool
	}{
		"clean":                     {newScheduleAfterPass(&Counts{RepairedCount: 1}, passTokens), afterPause, beforePass, passTokens, true},
		"one restart":               {newScheduleAfterPass(&Counts{}, passTokens), afterPause, beforePass, tokenMap{1: 11, 2: 20, 3: 30}, true},
		"a restart and a stop":      {newScheduleAfterPass(&Counts{}, passTokens), afterPause, beforePass, tokenMap{1: 11, 2: 20}, false},
		"a stop and a start":        {newScheduleAfterPass(&Counts{}, passTokens), afterPause, beforePass, tokenMap{1: 10, 2: 20, 4: 40}, false},
		"began before the failure":  {newScheduleAfterPass(&Counts{}, passTokens), afterPause, passEndTime, passTokens, false},
		"expired":                   {newScheduleAfterPass(&Counts{}, passTokens), passEndTime.Add(proofLifetime), beforePass, passTokens, false},
		"missing file":              {newScheduleAfterPass(&Counts{MissingCount: 1}, passTokens), afterPause, beforePass, passTokens, false},
		"shard is not in sync":      {newScheduleAfterPass(&Counts{HasIncompleteIndex: true}, passTokens), afterPause, beforePass, passTokens, false},
		"report of a former leader": {newScheduleAfterPass(&Counts{}, nil), afterPause, beforePass, tokenMap{1: 10}, false},
	} {
		require.Equal(t, test.isProof, test.schedule.checkProof(test.now, test.notBefore, test.tokens), name)
		require.Equal(t, !test.isProof, test.schedule.isPassDue(test.now, beforePass), name)
	}
}

func TestPassIsDueAtTheStartAfterRestartsAndPeriodically(t *testing.T) {
	require.True(t, (&schedule{interval: time.Hour}).isPassDue(passStartTime, time.Time{}))
	s := newScheduleAfterPass(&Counts{}, passTokens)
	require.False(t, s.isPassDue(afterPause, beforePass))
	require.False(t, s.isResultAwaited(afterPause, beforePass))
	require.True(t, s.isPassDue(passEndTime.Add(time.Hour), beforePass))
	require.True(t, s.isPassDue(afterPause, passEndTime))
	require.True(t, s.isResultAwaited(afterPause, passEndTime))
	require.False(t, s.isResultAwaited(passEndTime.Add(maxStatusDelay), passEndTime))
}

package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
)

// newComparisons takes the milliseconds of the suspect and of the control for each round.
func newComparisons(milliseconds ...[2]int) (rounds comparisons) {
	for _, pair := range milliseconds {
		rounds = append(rounds, comparison{time.Duration(pair[0]) * time.Millisecond, time.Duration(pair[1]) * time.Millisecond})
	}
	return rounds
}

func TestObserverFindsOnlyALastingDifference(t *testing.T) {
	type pair = [2]int
	fast, slow, borderline := newComparisons(pair{1, 1}, pair{1, 1}), newComparisons(pair{50, 1}, pair{30, 2}), newComparisons(pair{9, 1}, pair{9, 1})
	for name, test := range map[string]struct {
		rounds     networkRounds
		isDegraded bool
		idleShare  float64
		expected   nodehealth.Reason
	}{
		"slow pings":                  {networkRounds{slow, slow}, false, 1, nodehealth.ReasonSlowResponse},
		"slow transfers":              {networkRounds{fast, slow}, false, 1, nodehealth.ReasonSlowTransfer},
		"one stall":                   {networkRounds{newComparisons(pair{200, 1}, pair{1, 1}), fast}, false, 1, ""},
		"nodes stall in turn":         {networkRounds{newComparisons(pair{40, 1}, pair{90, 15}), fast}, false, 1, ""},
		"overloaded controls":         {networkRounds{newComparisons(pair{200, 25}), fast}, false, 1, ""},
		"saturated machine":           {networkRounds{slow, slow}, false, 0.05, ""},
		"saturation is no recovery":   {networkRounds{slow, slow}, true, 0.05, nodehealth.ReasonSlowResponse},
		"borderline node stays in":    {networkRounds{borderline, fast}, false, 1, ""},
		"borderline node stays out":   {networkRounds{borderline, fast}, true, 1, nodehealth.ReasonSlowResponse},
		"degraded node has recovered": {networkRounds{fast, fast}, true, 1, ""},
	} {
		require.Equal(t, test.expected, test.rounds.findFault(test.isDegraded, test.idleShare), name)
	}
}

func TestStateChangesOnlyIfObserversAgree(t *testing.T) {
	const reason = nodehealth.ReasonSlowResponse
	slow, fast := observation{Reason: reason, CoreCount: 1}, observation{CoreCount: 1}
	for name, test := range map[string]struct {
		current, expected nodehealth.Reason
		ownCoreCount      float64
		observations      []observation
	}{
		"two find it slow":      {"", reason, 1, []observation{slow, fast, slow, fast}},
		"one finds it slow":     {"", "", 1, []observation{slow}},
		"it does the most work": {"", "", 2, []observation{slow, slow}},
		"two find it fast":      {reason, "", 1, []observation{fast, slow, fast}},
		"one finds it fast":     {reason, reason, 1, []observation{fast, slow}},
		"none answers":          {reason, reason, 1, nil},
	} {
		require.Equal(t, test.expected, decideFault(test.current, test.observations, test.ownCoreCount), name)
	}
}

func TestUsualLatencyRarelyRaisesSuspicion(t *testing.T) {
	var latencies suspicion
	countSuspicions := func(sampleCount int, latency time.Duration) (count int) {
		for range sampleCount {
			if latencies.recordSample(latency) {
				count++
			}
		}
		return count
	}
	require.Zero(t, countSuspicions(4*routineSampleCount, time.Millisecond))
	require.Positive(t, countSuspicions(4*routineSampleCount, 20*time.Millisecond))
	require.Equal(t, 4, countSuspicions(4*routineSampleCount, 20*time.Millisecond))
	require.Equal(t, 1, countSuspicions(1, time.Minute))
	require.Equal(t, 1, countSuspicions(1, 60*time.Millisecond), "a single stall has raised the limit")
}

func TestAtMostAThirdOfASiteIsDegradedForSlowness(t *testing.T) {
	for memberCount, expectedCount := range map[int]int{3: 1, 5: 2, 7: 3, 40: 14} {
		members := listNodes(ids.SiteA, memberCount)
		var ballots []ballot
		for _, node := range members {
			ballots = append(ballots, ballot{Voter: node, Vote: vote{Reason: nodehealth.ReasonSlowSync}})
		}
		require.Len(t, computeVerdicts(members, ballots), expectedCount)
	}
}

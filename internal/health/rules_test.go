package health

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func listNodes(site ids.Site, count int) (nodes []ids.NodeID) {
	for index := range count {
		nodes = append(nodes, ids.NewNodeID(site, uint16(index+1)))
	}
	return nodes
}

// newBallot votes against suspects in that order of time.
func newBallot(voter ids.NodeID, reason Reason, suspects ...ids.NodeID) ballot {
	result := ballot{Voter: voter, Votes: map[ids.NodeID]vote{}}
	for index, node := range suspects {
		result.Votes[node] = vote{Reason: reason, StartTime: int64(index)}
	}
	return result
}

func TestComputeVerdicts(t *testing.T) {
	const slow, cut = ReasonSlowDisk, ReasonPeerUnreachable
	type verdicts = map[ids.NodeID]Reason
	for name, test := range map[string]struct {
		nodeCount int
		ballots   []ballot
		expected  verdicts
	}{
		"one vote":                   {3, []ballot{newBallot(2, slow, 1)}, verdicts{}},
		"two votes":                  {3, []ballot{newBallot(2, slow, 1), newBallot(3, slow, 1)}, verdicts{1: slow}},
		"votes of self and stranger": {3, []ballot{newBallot(1, slow, 1), newBallot(2, slow, 1), newBallot(9, slow, 1)}, verdicts{}},
		"route of another node":      {3, []ballot{newBallot(2, cut, 1), newBallot(3, cut, 1)}, verdicts{}},
		"one of a small site":        {9, []ballot{newBallot(8, slow, 2, 1), newBallot(9, slow, 2, 1)}, verdicts{2: slow}},
		"a tenth":                    {20, []ballot{newBallot(8, slow, 3, 2, 1), newBallot(9, slow, 3, 2, 1)}, verdicts{2: slow, 3: slow}},
		"routes of half":             {4, []ballot{newBallot(1, cut, 1), newBallot(2, cut, 2), newBallot(3, cut, 3)}, verdicts{1: cut, 2: cut}},
		"witness last":               {3, []ballot{newBallot(1, ReasonWitnessUnreachable, 1), newBallot(2, cut, 2)}, verdicts{2: cut}},
	} {
		members := listNodes(ids.SiteA, test.nodeCount)
		require.Equal(t, test.expected, computeVerdicts(members, test.ballots), name)
		slices.Reverse(test.ballots)
		require.Equal(t, test.expected, computeVerdicts(members, test.ballots), name)
	}
}

func FuzzBallotsDegradeOnlyAMinority(f *testing.F) {
	f.Add(`[{"voter":"a1","votes":{"a1":{"reason":"peer_unreachable"},"a3":{"reason":"slow_disk"}}},{"voter":"a2","votes":{"a3":{"reason":"slow_disk"}}}]`)
	f.Fuzz(func(t *testing.T, text string) {
		var ballots []ballot
		if json.Unmarshal([]byte(text), &ballots) == nil {
			require.LessOrEqual(t, len(computeVerdicts(listNodes(ids.SiteA, 3), ballots)), 1)
		}
	})
}

// newRound takes the milliseconds of the disk probes.
func newRound(suspect int, controls ...int) round {
	result := round{suspect: measurement{latencies: latencies{probeDisk: time.Duration(suspect) * time.Millisecond}}}
	for _, control := range controls {
		result.controls = append(result.controls, measurement{latencies: latencies{probeDisk: time.Duration(control) * time.Millisecond}})
	}
	return result
}

func TestFindSlowness(t *testing.T) {
	require.Equal(t, ReasonSlowDisk, findSlowness(slowFactor, newRound(90, 5, 6, 7), newRound(70, 5, 180, 7)), "one slow control")
	require.Empty(t, findSlowness(slowFactor, newRound(90, 5), newRound(6, 5)), "a short stall")
	require.Empty(t, findSlowness(slowFactor, newRound(90, 5), newRound(180, 40)), "erratic controls")
	require.Empty(t, findSlowness(slowFactor, newRound(180, 60)), "overload")
	require.Empty(t, findSlowness(slowFactor, newRound(20, 1)), "a harmless difference")
	overloaded := newRound(180, 5)
	overloaded.controls[0].latencies[probeResponse] = 2 * maxBaselineResponse
	require.Empty(t, findSlowness(slowFactor, overloaded))
}

func TestBusySuspectIsExempt(t *testing.T) {
	isBusy := func(suspect, control float64) bool {
		return isSuspectBusy([]round{{suspect: measurement{utilization: suspect}, controls: []measurement{{utilization: control}}}})
	}
	require.True(t, isBusy(0.9, 0.3))
	require.False(t, isBusy(0.5, 0.4))
	require.False(t, isBusy(0.05, 0.01))
}

// countExaminations runs 100 calls a second from each of 39 nodes against the suspicion of one observer of node 40.
func countExaminations(scorers []scorer, pooled *suspicion, start, end time.Duration, getLatency func(ids.NodeID) time.Duration) (count int) {
	random := rand.New(rand.NewPCG(1, uint64(start)))
	for now := start; now < end; now += time.Second / 3900 {
		callee := ids.NodeID(1 + random.IntN(40))
		if scorers[random.IntN(len(scorers))].recordCall(now, callee, getLatency(callee), minLargeCallSize) && callee == 40 && pooled.recordReport(now) {
			pooled.recordFalseAlarm(now)
			count++
		}
	}
	return count
}

func TestSparseCallsArePooledAndNoiseIsNot(t *testing.T) {
	random, scorers, pooled := rand.New(rand.NewPCG(1, 2)), make([]scorer, 39), new(suspicion)
	getNoisyLatency := func(ids.NodeID) time.Duration {
		return time.Duration(random.ExpFloat64() * float64(15*time.Millisecond))
	}
	countExaminations(scorers, pooled, 0, time.Minute, getNoisyLatency)
	require.LessOrEqual(t, countExaminations(scorers, pooled, time.Minute, 2*time.Minute, getNoisyLatency), 7)
	require.Positive(t, countExaminations(scorers, pooled, 2*time.Minute, 2*time.Minute+400*time.Millisecond, func(node ids.NodeID) time.Duration {
		if node == 40 {
			return 50*time.Millisecond + getNoisyLatency(node)
		}
		return getNoisyLatency(node)
	}))
}

func TestVoteBackoffDoublesAndIsForgotten(t *testing.T) {
	var backoff voteBackoff
	require.Equal(t, minVoteDuration, backoff.startVote(time.Hour))
	backoff.endVote(time.Hour)
	require.Equal(t, 2*minVoteDuration, backoff.startVote(time.Hour))
	for range 10 {
		require.LessOrEqual(t, backoff.startVote(time.Hour), maxVoteDuration)
	}
	require.Equal(t, minVoteDuration, backoff.startVote(time.Hour+2*voteMemory))
}

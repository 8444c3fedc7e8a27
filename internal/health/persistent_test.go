package health

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
)

// simulateLateCalls runs seven calls a second between each pair of nodes, with log-normal latencies. After a
// warm-up they are multiplied by getFactor. It returns the delay after which each node is first examined.
func simulateLateCalls(nodeCount int, getFactor func(caller, callee ids.NodeID) float64) map[ids.NodeID]time.Duration {
	const onsetTime = 20 * time.Second
	random, delays := rand.New(rand.NewPCG(1, 2)), map[ids.NodeID]time.Duration{}
	scorers, lateScorers, reporters := make([]scorer, nodeCount+1), make([]lateCallScorer, nodeCount+1), map[ids.NodeID]*reporterSet{}
	for _, node := range listNodes(ids.SiteA, nodeCount) {
		reporters[node] = new(reporterSet)
	}
	for now := time.Duration(0); now < 2*onsetTime; now += time.Second / time.Duration(7*nodeCount*nodeCount) {
		caller, callee := ids.NodeID(1+random.IntN(nodeCount)), ids.NodeID(1+random.IntN(nodeCount))
		if caller == callee {
			continue
		}
		factor := math.Exp(random.NormFloat64() / 2)
		if now >= onsetTime {
			factor *= getFactor(caller, callee)
		}
		latency := time.Duration(factor * float64(15*time.Millisecond))
		scorers[caller].recordCall(now, callee, latency, 0)
		if lateScorers[caller].recordCall(now, callee, latency, scorers[caller].smallCallMedian) &&
			reporters[callee].addReport(now, caller, nodeCount) && delays[callee] == 0 {
			delays[callee] = now - onsetTime
		}
	}
	return delays
}

func TestLateCallsSelectOnlyThePersistentlySlowNode(t *testing.T) {
	for _, nodeCount := range []int{3, 10, 40} {
		for _, factor := range []float64{1, 1.5, 2.5, 3} {
			delays := simulateLateCalls(nodeCount, func(caller, callee ids.NodeID) float64 {
				if caller == a1 || callee == a1 {
					return factor
				}
				return 1
			})
			t.Logf("%d nodes, factor %.1f: %v", nodeCount, factor, delays)
			if nodeCount > minReporterCount && factor > lateCallFactor {
				require.Positive(t, delays[a1])
				require.Less(t, delays[a1], 5*time.Second)
				delete(delays, a1)
			}
			require.Empty(t, delays)
		}
		require.Empty(t, simulateLateCalls(nodeCount, func(_, _ ids.NodeID) float64 { return 10 }), "overload of %d nodes", nodeCount)
	}
}

func TestConfirmsLateCalls(t *testing.T) {
	require.True(t, confirmsLateCalls(newRound(20, 9, 10, 30), maxBaselineResponse))
	require.False(t, confirmsLateCalls(newRound(15, 9, 10, 30), maxBaselineResponse))
	overloaded := newRound(100, 10)
	overloaded.controls[0].latencies[probeResponse] = 2 * maxBaselineResponse
	require.False(t, confirmsLateCalls(overloaded, maxBaselineResponse))
}

func TestSevereVerdictReplacesModerateOne(t *testing.T) {
	members, ballots := listNodes(ids.SiteA, 10), []ballot{newBallot(7, ReasonSlowCalls, 1), newBallot(8, ReasonSlowCalls, 1)}
	require.Equal(t, map[ids.NodeID]Reason{1: ReasonSlowCalls}, computeVerdicts(members, ballots))
	ballots = append(ballots, newBallot(9, ReasonSlowDisk, 2), newBallot(10, ReasonSlowDisk, 2))
	require.Equal(t, map[ids.NodeID]Reason{2: ReasonSlowDisk}, computeVerdicts(members, ballots))
}

func TestLaterModerateVerdictsExceedQuota(t *testing.T) {
	ballots := []ballot{newBallot(7, ReasonSlowCalls, 3, 2, 1), newBallot(8, ReasonSlowCalls, 3, 2, 1)}
	require.Equal(t, map[ids.NodeID]Reason{2: ReasonSlowCalls, 3: ReasonSlowCalls}, computeVerdicts(listNodes(ids.SiteA, 40), ballots))
}

func TestShortAgreementsStartNoExamination(t *testing.T) {
	var reporters reporterSet
	for now := time.Hour; now < time.Hour+time.Minute; now += lateReportInterval {
		for _, reporter := range listNodes(ids.SiteA, 10) {
			require.False(t, now%(2*minAgreementDuration) < minAgreementDuration && reporters.addReport(now, reporter, 10))
		}
	}
}

func TestHoldDurationGrowsAndIsForgotten(t *testing.T) {
	var backoff holdBackoff
	for _, expected := range []time.Duration{minHoldDuration, 4 * time.Minute, maxHoldDuration, maxHoldDuration} {
		backoff = holdBackoff{backoff.getNextDuration(time.Hour), time.Hour}
		require.Equal(t, expected, backoff.duration)
	}
	require.Equal(t, minHoldDuration, backoff.getNextDuration(2*time.Hour))
}

func TestComputeStealShare(t *testing.T) {
	before := procfs.CPUStat{User: 10, Steal: 1}
	require.InDelta(t, 0.5, computeStealShare(before, procfs.CPUStat{User: 11, System: 1, Idle: 9, Steal: 3}), 1e-9)
	require.Zero(t, computeStealShare(before, before))
}

func TestVotesForLateCallsReachBothSites(t *testing.T) {
	c := startCluster(t, func(int) {})
	// A single vote gives no verdict, so holdVote returns without a backoff.
	var backoff holdBackoff
	(&persistentExaminer{examiner: c.monitors[a2].examiner}).holdVote(t.Context(), a1, &backoff)
	require.Zero(t, backoff)
	for _, observer := range []ids.NodeID{a2, a3} {
		c.monitors[observer].examiner.votes.castVote(a1, ReasonSlowCalls)
	}
	c.waitForReason(ReasonSlowCalls, func() {})
}

// Under the race detector on a busy machine, the pings of healthy nodes exceed maxBaselineResponse.
// The test is not parallel and has only voteQuorum observers, because all probes share the cores of one process.
func TestReportsOfLateCallsDegradeNode(t *testing.T) {
	c := startClusterOfSize(t, minReporterCount+1, testTimeout, func(int) { time.Sleep(2 * roundDuration) })
	c.waitForReason(ReasonSlowCalls, func() {
		for _, reporter := range listNodes(ids.SiteA, minReporterCount+1)[1:] {
			for _, observer := range [voteQuorum]ids.NodeID{a2, a3} {
				_ = c.monitors[reporter].shared.Transport.Send(observer, transport.ChannelControl, methodReportLateCalls, encodeUint32(uint32(a1))) // Further reports follow.
			}
		}
	})
}

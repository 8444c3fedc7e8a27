package liveness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

const siteA, siteB = ids.SiteA, ids.SiteB

// runSeeds runs a scenario for several site sizes and seeds. The subtest's name replays a failure.
func runSeeds(t *testing.T, create func(*testing.T, uint64, int, int) *simulation, scenario func(*simulation)) {
	t.Parallel()
	for _, shape := range []struct{ sizeA, sizeB, seedCount int }{{3, 3, 12}, {4, 4, 4}, {7, 5, 4}, {12, 12, 2}} {
		for seed := range shape.seedCount {
			t.Run(fmt.Sprintf("%d+%d/seed=%d", shape.sizeA, shape.sizeB, seed), func(t *testing.T) {
				scenario(create(t, uint64(seed), shape.sizeA, shape.sizeB))
			})
		}
	}
}

// getHeartbeatLag returns how much later than in a small site the first heartbeat of a kind may leave.
func getHeartbeatLag(used *prober, small proberConfig) time.Duration {
	return time.Duration(used.config.heartbeatTicks-small.heartbeatTicks) * tickInterval
}

func (s *simulation) getSiteLag() time.Duration {
	return getHeartbeatLag(s.nodes[s.sites[siteA][0]].site, smallSiteTiming.site)
}

func (s *simulation) getPeerLag() time.Duration {
	return getHeartbeatLag(s.nodes[s.sites[siteA][0]].peer, smallSiteTiming.peer)
}

func isCrossSite(r route) bool { return r.from.GetSite() != r.to.GetSite() }

func TestKilledNodeIsDownAtOnceAndUpAfterRestart(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		killed := s.drawMinority(siteA)
		s.killNodes(killed...)
		s.requireWithin(20*ms, siteA, findsDown(killed...))
		s.requireThroughout(3*time.Second, siteA, findsDown(killed...))
		s.startNodes(killed...)
		s.requireWithin(300*ms, siteA, findsUp(s.sites[siteA]...))
		s.requireThroughout(time.Second, siteA, findsUp(s.sites[siteA]...))
	})
}

func TestPausedNodeIsDownEverywhereAndUpAfterResume(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		paused := s.drawNodes(siteA, 1)
		s.setPaused(true, paused...)
		s.requireWithin(420*ms+s.getSiteLag(), siteA, findsDown(paused...))
		s.requireThroughout(s.drawDuration(6*time.Second), siteA, findsDown(paused...))
		s.setPaused(false, paused...)
		s.runFor(2 * simulationStep)
		s.requireWithin(200*ms, siteA, findsUp(s.sites[siteA]...))
	})
}

func TestReportOfOneCallerFindsSilentNodeForAll(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		nodes := s.drawNodes(siteA, 2)
		s.setPaused(true, nodes[0])
		s.runFor(150 * ms)
		caller := s.nodes[nodes[1]]
		s.applyEvent(caller, func() { caller.reportFailure(nodes[0]) })
		s.requireWithin(320*ms, siteA, findsDown(nodes[0]))
	})
}

func TestAdjacentSilentNodesAreFoundTogether(t *testing.T) {
	s := startSimulation(t, 0, 40, 3)
	s.setPaused(true, s.sites[siteA][5:15]...)
	s.requireWithin(650*ms+s.getSiteLag(), siteA, findsDown(s.sites[siteA][5:15]...))
}

func TestLostRouteOfWatcherIsRefuted(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		watcher, watched := s.sites[siteA][0], s.sites[siteA][1]
		s.isCut = func(r route) bool { return r == route{watcher, watched} || r == route{watched, watcher} }
		s.runFor(700*ms + 2*s.getSiteLag())
		s.requireThroughout(8*time.Second, siteA, func(node *simulatedNode) bool {
			return node.self == watched || node.isUp(watched) == (node.self != watcher)
		})
		s.healCuts()
		s.requireWithin(3*time.Second, siteA, findsUp(s.sites[siteA]...))
	})
}

func TestOnlyNodeCutFromItsSiteIsIsolated(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		cutNode := s.drawNodes(ids.SiteA, 1)[0]
		s.isCut = func(r route) bool { return !isCrossSite(r) && (r.from == cutNode || r.to == cutNode) }
		s.requireWithin(2*time.Second, ids.SiteA, func(node *simulatedNode) bool { return node.isIsolated() == (node.self == cutNode) })
		s.healCuts()
		s.requireWithin(5*time.Second, ids.SiteA, func(node *simulatedNode) bool { return !node.isIsolated() })
	})
}

func TestIsolationResetsTheDataConnectionsOnce(t *testing.T) {
	siteNodes := newSimulation(t, 0, 3, 3).sites[siteA]
	d := newDetector(siteNodes[0], siteNodes, nil, 0)
	for clockTick := 1; clockTick < 10*isolationTicks; clockTick++ {
		d.advanceTick(clockTick)
	}
	require.ElementsMatch(t, siteNodes[1:], d.takeEffects().staleDataNodes)
}

func TestSiteConvergesAfterPartitionAndLostBroadcasts(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.broadcastLossRate = 0.5
		minority := s.drawMinority(siteA)
		s.isCut = func(r route) bool { return slices.Contains(minority, r.from) != slices.Contains(minority, r.to) }
		s.requireThroughout(time.Second+s.drawDuration(5*time.Second), siteA, hasNoVerdict)
		s.healCuts()
		s.runFor(6 * time.Second)
		s.requireThroughout(time.Second, siteA, findsUp(s.listNodes()...))
	})
}

func TestReportedPeerNodeIsDownUntilItAnswers(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		killed := s.drawNodes(siteB, 1)
		s.killNodes(killed...)
		for _, node := range s.listRunning(siteA) {
			s.applyEvent(node, func() { node.reportFailure(killed[0]) })
		}
		s.requireWithin(300*ms, siteA, findsDown(killed...))
		s.requireThroughout(s.drawDuration(8*time.Second), siteA, findsDown(killed...))
		s.startNodes(killed...)
		s.requireWithin(2600*ms, siteA, findsUp(killed...))
	})
}

func TestVerdictFollowsOutageOfPeerSite(t *testing.T) {
	outages := map[string]struct{ begin, end func(*simulation) }{
		"kill":  {func(s *simulation) { s.killNodes(s.sites[siteB]...) }, func(s *simulation) { s.startNodes(s.sites[siteB]...) }},
		"pause": {func(s *simulation) { s.setPaused(true, s.sites[siteB]...) }, func(s *simulation) { s.setPaused(false, s.sites[siteB]...) }},
		"cut":   {func(s *simulation) { s.isCut = isCrossSite }, (*simulation).healCuts},
		"cut of requests": {func(s *simulation) {
			s.isCut = func(r route) bool { return isCrossSite(r) && r.from.GetSite() == siteA }
		}, (*simulation).healCuts},
		"cut of replies": {func(s *simulation) {
			s.isCut = func(r route) bool { return isCrossSite(r) && r.from.GetSite() == siteB }
		}, (*simulation).healCuts},
	}
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, startSimulation, func(s *simulation) {
				if s.random.IntN(2) == 0 {
					s.killNodes(s.drawMinority(siteA)...)
					s.runFor(time.Second)
				}
				for range 2 {
					outage.begin(s)
					s.requireThroughout(750*ms+voteDelay, siteA, hasNoVerdict)
					s.requireWithin(280*ms+s.getPeerLag(), siteA, hasVerdict)
					s.requireThroughout(s.drawDuration(6*time.Second), siteA, hasVerdict)
					outage.end(s)
					// The simulated network never completes a dial that began during the outage.
					s.requireWithin(2600*ms, siteA, hasNoVerdict)
					s.requireThroughout(3*time.Second, siteA, hasNoVerdict)
				}
			})
		})
	}
}

func TestVerdictEndsSoonAfterAFence(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		setFenced := func(isFenced bool) {
			for _, node := range s.listRunning(siteB) {
				node.isFenced = isFenced
			}
		}
		setFenced(true)
		s.runFor(4*time.Second + s.drawDuration(3*time.Second))
		require.True(s.t, s.holdsForAll(siteA, hasVerdict))
		setFenced(false)
		s.requireWithin(3*time.Second, siteB, hasNoVerdict)
		s.requireWithin(1000*ms, siteA, hasNoVerdict)
	})
}

func TestStallsExtendTheTimeoutOnlyForAWhile(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		stalled := s.drawNodes(siteA, 1)
		for _, stall := range []time.Duration{500 * ms, 300 * ms, 300 * ms, 300 * ms} {
			s.setPaused(true, stalled...)
			if stall > 300*ms {
				s.runFor(stall)
			} else {
				s.requireThroughout(stall, siteA, findsUp(stalled...))
			}
			s.setPaused(false, stalled...)
			s.runFor(500 * ms)
		}
		s.runFor(maxTimeoutExtensionTicks * timeoutExtensionDecayTicks * tickInterval)
		s.setPaused(true, stalled...)
		s.requireWithin(270*ms+2*s.getSiteLag(), siteA, findsDown(stalled...))
	})
}

// stallRepeatedly pauses nodes for each of durations, and checks condition at the running nodes of site a.
func (s *simulation) stallRepeatedly(nodes []ids.NodeID, condition func(*simulatedNode) bool, durations ...time.Duration) {
	s.t.Helper()
	for _, duration := range durations {
		s.setPaused(true, nodes...)
		s.requireThroughout(duration, siteA, condition)
		s.setPaused(false, nodes...)
		s.requireThroughout(600*ms, siteA, condition)
	}
}

var growingStalls = []time.Duration{500 * ms, 600 * ms, 700 * ms, 700 * ms, 700 * ms, 700 * ms, 1200 * ms, 700 * ms, 1500 * ms}

func TestStarvedPeerSiteGivesNoVerdictUntilItDies(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.stallRepeatedly(s.sites[siteB], hasNoVerdict, growingStalls...)
		s.killNodes(s.sites[siteB]...)
		s.requireWithin(3*time.Second, siteA, hasVerdict)
	})
}

func TestStarvedSiteIsolatesNoNode(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		isConnected := func(node *simulatedNode) bool { return !node.isIsolated() }
		s.stallRepeatedly(s.sites[siteA][1:], isConnected, append([]time.Duration{500 * ms, 500 * ms}, growingStalls...)...)
	})
}

func TestVerdictIsPromptAfterOneStallAndAfterStarvationHasEnded(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.stallRepeatedly(s.sites[siteB], hasNoVerdict, growingStalls...)
		s.runFor(25 * time.Second)
		s.stallRepeatedly(s.drawNodes(siteA, 1), hasNoVerdict, 300*ms, 2*time.Second)
		s.killNodes(s.sites[siteB]...)
		s.requireWithin(1030*ms+voteDelay+s.getPeerLag(), siteA, hasVerdict)
	})
}

func TestVerdictAtFortyNodes(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, 0, 40, 40)
	s.probeCount = 0
	s.runFor(3 * time.Second)
	require.Equal(t, 80*(10+10), s.probeCount, "idle heartbeats in 3 s")
	s.killNodes(s.sites[siteB]...)
	s.requireWithin(1030*ms+voteDelay+s.getPeerLag(), siteA, hasVerdict)
	s.runFor(5 * time.Second)
	s.probeCount = 0
	s.runFor(6 * time.Second)
	require.Equal(t, 40*(20+3), s.probeCount, "heartbeats in 6 s alone")
	s.startNodes(s.sites[siteB]...)
	s.requireWithin(300*ms, siteA, hasNoVerdict)
}

func TestVerdictNeedsOnlyMostOfPeerSiteToFail(t *testing.T) {
	for _, gap := range []time.Duration{0, 2 * time.Second} {
		t.Run("gap="+gap.String(), func(t *testing.T) {
			runSeeds(t, startSimulation, func(s *simulation) {
				s.killNodes(s.drawMinority(siteA)...)
				for _, id := range s.drawNodes(siteB, len(s.sites[siteB])/2+1) {
					s.requireThroughout(gap, siteA, hasNoVerdict)
					s.killNodes(id)
				}
				s.requireWithin(4*time.Second, siteA, hasVerdict)
				s.requireThroughout(5*time.Second, siteA, hasVerdict)
			})
		})
	}
}

func TestMinorityFaultsAndSlowLinkGiveNoVerdict(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		faulty := slices.Concat(s.drawMinority(siteA), s.drawMinority(siteB))
		s.broadcastLossRate = 0.1
		for range 30 {
			id := faulty[s.random.IntN(len(faulty))]
			switch node := s.nodes[id]; s.random.IntN(6) {
			case 0:
				s.killNodes(id)
			case 1:
				if node.isDead {
					s.startNodes(id)
				}
			case 2:
				node.isPaused = !node.isPaused
			case 3:
				isOutbound := s.random.IntN(2) == 0
				s.isCut = func(r route) bool { return isCrossSite(r) && (isOutbound && r.from == id || !isOutbound && r.to == id) }
			case 4:
				s.healCuts()
			case 5:
				s.oneWayDelay, s.jitter = s.drawDuration(150*ms), s.drawDuration(100*ms)
			}
			s.requireThroughout(s.drawDuration(1500*ms), siteA, hasNoVerdict)
		}
	})
}

func TestSuddenDelayGivesNoVerdict(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.killNodes(s.drawMinority(siteB)...)
		s.runFor(s.drawDuration(time.Second))
		s.oneWayDelay = 250 * ms // A round trip of 300 ms and a full queue in each direction.
		s.requireThroughout(5*time.Second, siteA, hasNoVerdict)
	})
}

func TestStartOnSlowLinkGivesNoVerdict(t *testing.T) {
	runSeeds(t, newSimulation, func(s *simulation) {
		s.oneWayDelay, s.jitter = 150*ms, 100*ms
		s.startNodes(s.listNodes()...)
		s.requireThroughout(8*time.Second, siteA, hasNoVerdict)
		s.requireThroughout(2*time.Second, siteA, findsUp(s.sites[siteB]...))
	})
}

func TestOwnPauseIsNoEvidence(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		for range 20 {
			s.setPaused(true, s.sites[siteA]...)
			s.runFor(s.drawDuration(2 * time.Second))
			s.setPaused(false, s.sites[siteA]...)
			s.requireThroughout(simulationStep+s.drawDuration(300*ms), siteA, hasNoVerdict)
		}
	})
}

func TestFirstContactHasGracePeriod(t *testing.T) {
	runSeeds(t, newSimulation, func(s *simulation) {
		s.startNodes(s.sites[siteA]...)
		s.requireThroughout(4800*ms, siteA, hasNoVerdict)
		s.requireWithin(time.Second, siteA, hasVerdict)
		for _, restarted := range s.sites[siteA] {
			s.killNodes(restarted)
			s.runFor(200 * ms)
			s.startNodes(restarted)
			s.requireWithin(200*ms, siteA, hasVerdict)
			s.requireWithin(2500*ms, siteA, func(node *simulatedNode) bool { return node.isVoting })
		}
	})
}

func TestVoteOfDeadNodeExpires(t *testing.T) {
	s := startSimulation(t, 0, 3, 3)
	first, second := s.sites[siteA][0], s.sites[siteA][1]
	s.isCut = func(r route) bool { return isCrossSite(r) && r.from == first }
	s.requireThroughout(3*time.Second, siteA, hasNoVerdict)
	require.True(t, s.nodes[first].isVoting)
	s.setPaused(true, first)
	s.isCut = func(r route) bool { return isCrossSite(r) && r.from == second }
	s.requireThroughout(3*time.Second, siteA, hasNoVerdict)
	require.True(t, s.nodes[second].isVoting)
}

func TestNodeThatReachesHalfOfItsSiteSharesTheVerdict(t *testing.T) {
	for _, size := range []int{4, 6, 12} {
		s := startSimulation(t, 0, size, size)
		first, unreachable := s.sites[siteA][0], s.sites[siteA][1:1+size/2]
		s.isCut = func(r route) bool {
			return r.from == first && slices.Contains(unreachable, r.to) || r.to == first && slices.Contains(unreachable, r.from)
		}
		s.requireThroughout(4*time.Second, siteA, hasNoVerdict)
		s.killNodes(s.sites[siteB]...)
		s.requireWithin(3*time.Second, siteA, hasVerdict)
		s.requireThroughout(8*time.Second, siteA, hasVerdict)
		s.startNodes(s.sites[siteB]...)
		s.requireWithin(3*time.Second, siteA, hasNoVerdict)
	}
}

func TestLateTicksStillSendHeartbeats(t *testing.T) {
	s := newSimulation(t, 0, 12, 12)
	d := newDetector(s.sites[siteA][0], s.sites[siteA], s.sites[siteB], 0)
	for clockTick := 1; clockTick < 100; {
		for _, sent := range d.takeEffects().probes {
			d.recordReply(sent, 0)
		}
		clockTick = d.planNextTick(clockTick) + 1
		d.advanceTick(clockTick)
		require.Len(t, d.output.probes, 1)
	}
}

func TestCutGivesVerdictAtBothSites(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		s.isCut = isCrossSite
		s.requireWithin(1030*ms+voteDelay+s.getPeerLag(), siteB, hasVerdict)
		s.requireWithin(280*ms+s.getPeerLag(), siteA, hasVerdict)
	})
}

func TestFlappingLinkSettles(t *testing.T) {
	runSeeds(t, startSimulation, func(s *simulation) {
		for range 10 {
			s.isCut = isCrossSite
			s.runFor(s.drawDuration(2 * time.Second))
			s.healCuts()
			s.runFor(s.drawDuration(2 * time.Second))
		}
		s.runFor(4 * time.Second)
		s.requireThroughout(time.Second, siteA, hasNoVerdict)
		s.requireThroughout(time.Second, siteB, hasNoVerdict)
	})
}

func FuzzDecodeTable(f *testing.F) {
	f.Add(table{{ids.NewNodeID(siteA, 1), versionUnit | flagVote}}.encode())
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeTable(encoded); err == nil {
			require.Equal(t, string(encoded), string(decoded.encode()))
			newDetector(ids.NewNodeID(siteA, 1), nil, nil, 0).mergeTable(decoded)
		}
	})
}

func TestOneSlowCallPerNodeSetsTheTimeOfTheVerdict(t *testing.T) {
	for seed := range uint64(20) {
		s := startSimulation(t, seed, 3, 3)
		s.runFor(s.drawDuration(200 * ms))
		s.killNodes(s.sites[siteB]...)
		s.runFor(100 * ms)
		for index, caller := range s.listRunning(siteA) {
			s.applyEvent(caller, func() { caller.reportFailure(s.sites[siteB][index]) })
		}
		s.requireWithin(670*ms+voteDelay, siteA, hasVerdict)
	}
}

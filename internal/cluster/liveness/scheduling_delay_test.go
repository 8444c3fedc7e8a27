package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runNodesInTurn resumes each node of site a alone for 700 ms, and checks condition at it.
func (s *simulation) runNodesInTurn(roundCount int, condition func(*simulatedNode) bool) {
	s.t.Helper()
	s.setPaused(true, s.sites[siteA]...)
	for range roundCount {
		for _, node := range s.sites[siteA] {
			s.setPaused(false, node)
			s.requireThroughout(700*ms, siteA, condition)
			s.setPaused(true, node)
		}
	}
	s.setPaused(false, s.sites[siteA]...)
}

func startStarvedSimulation(t *testing.T) *simulation {
	s := startSimulation(t, 0, 3, 3)
	s.runNodesInTurn(4, hasNoVerdict)
	return s
}

func TestNodesWithASchedulingDelayFindEachOtherUp(t *testing.T) {
	s := startStarvedSimulation(t)
	s.runNodesInTurn(10, findsUp(s.listNodes()...))
}

func TestFailuresAreDetectedDespiteASchedulingDelay(t *testing.T) {
	s := startStarvedSimulation(t)
	s.setPaused(true, s.sites[siteA][0])
	s.requireWithin(2200*ms, siteA, findsDown(s.sites[siteA][0]))

	// Without a slow call, the probes of the other nodes wait for the extension too.
	for hasSlowCall, limit := range map[bool]time.Duration{true: 3 * time.Second, false: 4500 * ms} {
		s = startStarvedSimulation(t)
		s.runFor(100 * ms)
		s.killNodes(s.sites[siteB]...)
		for _, caller := range s.listRunning(siteA) {
			if hasSlowCall {
				s.applyEvent(caller, func() { caller.reportFailure(s.sites[siteB][0]) })
			}
		}
		s.requireWithin(limit, siteA, hasVerdict)
	}
}

func TestOnePauseAndAnEndedSchedulingDelayExtendNoTimeout(t *testing.T) {
	s := startStarvedSimulation(t)
	s.runFor(maxSchedulingDelayTicks * schedulingDelayDecayTicks * tickInterval)
	s.setPaused(true, s.sites[siteA]...)
	s.runFor(10 * time.Second)
	s.setPaused(false, s.sites[siteA]...)
	s.runFor(time.Second)
	s.setPaused(true, s.sites[siteA][0])
	s.requireWithin(420*ms, siteA, findsDown(s.sites[siteA][0]))
}

func TestOnePauseOfAnyLengthIsNoRepeatedDelay(t *testing.T) {
	for delayTicks := range 100 {
		var delay schedulingDelay
		delay.recordLateTick(delayTicks)
		delay.recordLateTick(2 * minSchedulingDelayTicks)
		require.False(t, delay.isRepeated(), "a pause of %d ticks", delayTicks)
		for range outageTicks {
			delay.recordLateTick(minSchedulingDelayTicks)
		}
		require.True(t, delay.isRepeated())
	}
}

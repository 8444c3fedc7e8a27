package liveness

import "testing"

func TestStallsOfAFewNodesDoNotDelayTheVerdict(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, 0, 20, 20)
	slowNodes := append(s.drawNodes(siteA, 1), s.drawNodes(siteB, 2)...)
	for range 10 {
		s.setPaused(true, slowNodes...)
		for _, caller := range s.listRunning(siteA) {
			for _, node := range slowNodes {
				s.applyEvent(caller, func() { caller.reportFailure(node) })
			}
		}
		s.runFor(400 * ms)
		s.setPaused(false, slowNodes...)
		s.runFor(600 * ms)
	}
	s.killNodes(s.sites[siteB]...)
	s.requireWithin(1030*ms+voteDelay+s.getPeerLag(), siteA, hasVerdict)
}

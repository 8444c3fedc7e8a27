package faults

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
)

const handoffLimit, siteFailureLimit = 1500 * time.Millisecond, 3 * time.Second

// awaitHandoff waits until the peer of site has begun to take over. A shard with an empty log never counts as taken over.
func (s *scenario) awaitHandoff(site string) {
	s.t.Helper()
	s.WaitForStatus(history.GetPeerSite(site), "has taken over", func(status client.SiteStatus) bool {
		return status.State == client.StateAlone && status.ShardsTakenOver > 0
	})
}

func (s *scenario) killAndAwaitHandoff(site string) {
	s.t.Helper()
	s.injectFaults("kill " + site)
	s.awaitHandoff(site)
}

func (s *scenario) getHomeSite(site, envelopeID string) string {
	s.t.Helper()
	return s.waitForSuccess(site, s.newRead(envelopeID)).Result.HomeSite
}

func TestSiteDiesAndReturns(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	stopSigner := s.startSigner()
	s.waitForActions(client.TwoSite, "a", "b")
	s.injectFaults("kill a")
	killTime := s.recorder.GetTime()
	viewed := s.viewEnvelope("b", id)
	require.Equal(t, client.SingleSite, viewed.Durability)
	s.reportTiming("handoff", viewed.End-killTime, handoffLimit)
	s.waitForActions(client.SingleSite, "b")
	s.injectFaults("start a")
	s.waitForRecovery()
	s.WaitForStatus("a", "has its homes back", func(status client.SiteStatus) bool { return status.ShardsHandedOff == 0 })
	require.Equal(t, "a", s.getHomeSite("b", id))
	s.reportTiming("longest wait", stopSigner(), siteFailureLimit)
	s.finishScenario()
}

// The audit of one site skips uploads that may expire, which with the default grace period of a scenario is all of them.
func TestSurvivorServesEveryEnvelopeAndUpload(t *testing.T) {
	const uploadCount = 50
	s := startScenario(t, withoutCleanup)
	s.sendConcurrently("a", uploadCount, func() attemptFunc { return s.newUpload(history.NewFile(smallFileSize)) })
	s.waitForSuccess("a", s.newUpload(history.NewFile(largeFileSize)))
	s.killAndAwaitHandoff("a")
	s.auditSite("b")
}

// https://github.com/patroni/patroni/issues/3194
func TestPausedSiteWakesAfterHandoff(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	s.injectFaults("pause a")
	s.waitForSuccess("b", s.newAction(id, client.StepSign))
	s.waitForActions(client.SingleSite, "b")
	// The site wakes isolated, with requests in its sockets and a lease that looks recent.
	s.injectFaults("cut a b", "cut a witness", "resume a")
	s.requireUnavailable("a", id)
	s.injectFaults("heal")
	s.waitForRecovery()

	s.injectFaults("pause b")
	s.awaitHandoff("b")
	s.waitForActions(client.SingleSite, "a")
	s.injectFaults("resume b")
	s.finishScenario()
}

func TestEachSiteKeepsItsEnvelopesDuringCut(t *testing.T) {
	s := startScenario(t)
	ids := map[string]string{"a": s.createEnvelope("a"), "b": s.createEnvelope("b")}
	s.injectFaults("cut a b")
	// The first attempts precede the detach. With the witness's grant, a repeat with the same key must succeed.
	var senders sync.WaitGroup
	creates := map[string]attemptFunc{}
	for site := range ids {
		create := s.newCreate(history.NewFile(smallFileSize))
		creates[site] = create
		senders.Go(func() { s.sendOnce(site, create) })
	}
	senders.Wait()
	for site, id := range ids {
		s.waitForSuccess(site, creates[site])
		require.Equal(t, client.SingleSite, s.viewEnvelope(site, id).Durability)
		s.viewEnvelope(site, s.createEnvelope(site))
	}
	for site, id := range ids {
		s.requireUnavailable(history.GetPeerSite(site), id)
	}
	s.injectFaults("heal")
	s.finishScenario()
}

func TestIsolatedSiteAcceptsNewEnvelopes(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	s.injectFaults("cut a witness", "cut a b")
	s.viewEnvelope("a", s.createEnvelope("a"))
	s.viewEnvelope("b", id)
	s.requireUnavailable("a", id)
	s.injectFaults("heal")
	s.finishScenario()
}

func TestOneWayCuts(t *testing.T) {
	s := startScenario(t)
	for _, cuts := range [][]string{{"cut a b --one-way"}, {"cut b a --one-way", "cut witness a --one-way"}} {
		s.injectFaults(cuts...)
		s.waitForActions(client.SingleSite, "a", "b")
		s.injectFaults("heal")
		s.waitForRecovery()
	}
	s.finishScenario()
}

// https://github.com/ceph/ceph/pull/57906
func TestFlappingLink(t *testing.T) {
	s := startScenario(t)
	// The cuts end before, around and after the failure detector's verdict.
	for _, milliseconds := range []int{300, 900, 1100, 1300, 1000, 1600} {
		cutDuration := time.Duration(milliseconds) * time.Millisecond
		s.injectFaults("cut a b")
		time.Sleep(cutDuration)
		s.injectFaults("heal")
		time.Sleep(cutDuration / 4)
	}
	s.injectFaults("cut a b")
	s.createEnvelope("a")
	s.createEnvelope("b")
	s.injectFaults("heal")
	s.finishScenario()
}

func TestSiteThatDiesDuringCutIsNotHandedOff(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	s.injectFaults("cut a b")
	s.viewEnvelope("a", id)
	s.injectFaults("kill a", "heal")
	s.requireUnavailable("b", id)
	s.createEnvelope("b")
	s.injectFaults("start a")
	s.finishScenario()
}

// https://github.com/cloudnative-pg/cloudnative-pg/issues/1688
func TestStaleSiteIsNotPromoted(t *testing.T) {
	s := startScenario(t)
	ids := []string{s.createEnvelope("a"), s.createEnvelope("b")}
	s.injectFaults("kill b")
	for _, id := range ids {
		s.viewEnvelope("a", id)
	}
	s.injectFaults("kill a", "start b")
	s.createEnvelope("b")
	s.requireUnavailable("b", ids...)
	s.injectFaults("start a")
	s.finishScenario()
}

func TestHandoffWaitsForWitness(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	lossTime := s.recorder.GetTime()
	s.injectFaults("kill witness")
	s.WaitForStatus("b", "has lost the witness", func(status client.SiteStatus) bool { return !status.WitnessReachable })
	s.waitForActions(client.TwoSite, "a", "b")
	s.reportFailures(lossTime)

	s.injectFaults("kill a")
	s.createEnvelope("b")
	s.requireUnavailable("b", id)
	s.injectFaults("start witness")
	s.viewEnvelope("b", id)
	s.injectFaults("start a")
	s.finishScenario()
}

func TestWipedWitnessRecoversAndHandsOff(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	lossTime := s.recorder.GetTime()
	s.injectFaults("wipe witness")
	s.WaitForStatus("b", "has lost the witness", func(status client.SiteStatus) bool { return !status.WitnessReachable })
	s.injectFaults("start witness")
	s.WaitForStatus("b", "reaches the witness", func(status client.SiteStatus) bool { return status.WitnessReachable })
	s.waitForRecovery()
	s.reportFailures(lossTime)
	s.injectFaults("kill a")
	s.viewEnvelope("b", id)
	s.injectFaults("start a")
	s.finishScenario()
}

func TestWipedWitnessDoesNotPromoteStaleSite(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	s.injectFaults("cut a b")
	s.viewEnvelope("a", id)
	s.injectFaults("kill a", "wipe witness", "start witness", "heal")
	s.requireUnavailable("b", id)
	s.injectFaults("start a")
	s.finishScenario()
}

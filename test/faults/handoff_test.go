package faults

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

const handoffLimit, siteFailureLimit = 1500 * time.Millisecond, 3 * time.Second

// awaitHandoff waits until the peer of site has begun to take over. A shard with an empty log never counts as taken over.
func (s *fixture) awaitHandoff(site string) {
	s.t.Helper()
	s.WaitForStatus(history.GetPeerSite(site), "has taken over", func(status client.SiteStatus) bool {
		return status.State == client.StateAlone && status.ShardsTakenOver > 0
	})
}

func (s *fixture) killAndAwaitHandoff(site string) {
	s.t.Helper()
	s.InjectFaults("kill " + site)
	s.awaitHandoff(site)
}

func (s *fixture) getHomeSite(site, envelopeID string) string {
	s.t.Helper()
	return s.WaitForSuccess(site, s.NewRead(envelopeID)).Result.HomeSite
}

func TestSiteDiesAndReturns(t *testing.T) {
	s := startScenario(t)
	id := s.CreateEnvelope("a")
	stopSigner := s.StartSigner()
	s.WaitForActions(client.TwoSite, "a", "b")
	s.InjectFaults("kill a")
	killTime := s.Recorder.GetTime()
	viewed := s.ViewEnvelope("b", id)
	require.Equal(t, client.SingleSite, viewed.Durability)
	s.ReportTiming("handoff", viewed.End-killTime, handoffLimit)
	s.WaitForActions(client.SingleSite, "b")
	s.InjectFaults("start a")
	s.WaitForRecovery()
	s.WaitForStatus("a", "has its homes back", func(status client.SiteStatus) bool { return status.ShardsHandedOff == 0 })
	require.Equal(t, "a", s.getHomeSite("b", id))
	s.ReportTiming("longest wait", stopSigner(), siteFailureLimit)
	s.FinishScenario()
}

// The audit of one site skips uploads that may expire, which with the default grace period of a scenario is all of them.
func TestSurvivorServesEveryEnvelopeAndUpload(t *testing.T) {
	const uploadCount = 50
	s := startScenario(t, scenario.WithoutCleanup)
	s.SendConcurrently("a", uploadCount, func(int) scenario.AttemptFunc { return s.NewUpload(history.NewFile(scenario.SmallFileSize)) })
	s.WaitForSuccess("a", s.NewUpload(history.NewFile(scenario.LargeFileSize)))
	s.killAndAwaitHandoff("a")
	s.AuditSite("b")
}

// https://github.com/patroni/patroni/issues/3194
func TestPausedSiteWakesAfterHandoff(t *testing.T) {
	s := startScenario(t)
	id := s.CreateEnvelope("a")
	s.InjectFaults("pause a")
	s.WaitForSuccess("b", s.NewAction(id, client.StepSign))
	s.WaitForActions(client.SingleSite, "b")
	// The site wakes isolated, with requests in its sockets and a lease that looks recent.
	s.InjectFaults("cut a b", "cut a witness", "resume a")
	s.RequireUnavailable("a", id)
	s.InjectFaults("heal")
	s.WaitForRecovery()

	s.InjectFaults("pause b")
	s.awaitHandoff("b")
	s.WaitForActions(client.SingleSite, "a")
	s.InjectFaults("resume b")
	s.FinishScenario()
}

func TestEachSiteKeepsItsEnvelopesDuringCut(t *testing.T) {
	s := startScenario(t)
	ids := map[string]string{"a": s.CreateEnvelope("a"), "b": s.CreateEnvelope("b")}
	s.InjectFaults("cut a b")
	// The first attempts precede the detach. With the witness's grant, a repeat with the same key must succeed.
	var senders sync.WaitGroup
	creates := map[string]scenario.AttemptFunc{}
	for site := range ids {
		create := s.NewCreate(history.NewFile(scenario.SmallFileSize))
		creates[site] = create
		senders.Go(func() { s.SendOnce(site, create) })
	}
	senders.Wait()
	for site, id := range ids {
		s.WaitForSuccess(site, creates[site])
		require.Equal(t, client.SingleSite, s.ViewEnvelope(site, id).Durability)
		s.ViewEnvelope(site, s.CreateEnvelope(site))
	}
	for site, id := range ids {
		s.RequireUnavailable(history.GetPeerSite(site), id)
	}
	s.InjectFaults("heal")
	s.FinishScenario()
}

func TestIsolatedSiteAcceptsNewEnvelopes(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("cut a witness", "cut a b")
		// Site b may have received this create and taken its envelope over, so site a can accept it but order no further step.
		inFlightID := s.CreateEnvelope("a")
		s.WaitForActions(client.SingleSite, "a")
		s.ViewEnvelope("a", s.CreateEnvelope("a"))
		s.ViewEnvelope("b", id)
		s.RequireUnavailable("a", id)
		s.InjectFaults("heal")
		s.ViewEnvelope("a", inFlightID)
		s.FinishScenario()
	})
}

func TestOneWayCuts(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		for _, cuts := range [][]string{{"cut a b --one-way"}, {"cut b a --one-way", "cut witness a --one-way"}} {
			s.InjectFaults(cuts...)
			s.WaitForActions(client.SingleSite, "a", "b")
			s.InjectFaults("heal")
			s.WaitForRecovery()
		}
		s.FinishScenario()
	})
}

// https://github.com/ceph/ceph/pull/57906
func TestFlappingLink(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		// The cuts end before, around and after the failure detector's verdict.
		for _, milliseconds := range []int{300, 900, 1100, 1300, 1000, 1600, 2300, 3000} {
			cutDuration := time.Duration(milliseconds) * time.Millisecond
			s.InjectFaults("cut a b")
			time.Sleep(cutDuration)
			s.InjectFaults("heal")
			time.Sleep(cutDuration / 4)
		}
		s.InjectFaults("cut a b")
		s.CreateEnvelope("a")
		s.CreateEnvelope("b")
		s.InjectFaults("heal")
		s.FinishScenario()
	})
}

func TestSiteThatDiesDuringCutIsNotHandedOff(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("cut a b")
		s.ViewEnvelope("a", id)
		s.InjectFaults("kill a", "heal")
		s.RequireUnavailable("b", id)
		s.CreateEnvelope("b")
		s.InjectFaults("start a")
		s.FinishScenario()
	})
}

// https://github.com/cloudnative-pg/cloudnative-pg/issues/1688
func TestStaleSiteIsNotPromoted(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		ids := []string{s.CreateEnvelope("a"), s.CreateEnvelope("b")}
		s.InjectFaults("kill b")
		for _, id := range ids {
			s.ViewEnvelope("a", id)
		}
		s.InjectFaults("kill a", "start b")
		s.CreateEnvelope("b")
		s.RequireUnavailable("b", ids...)
		s.InjectFaults("start a")
		s.FinishScenario()
	})
}

func TestHandoffWaitsForWitness(t *testing.T) {
	s := startScenario(t)
	id := s.CreateEnvelope("a")
	lossTime := s.Recorder.GetTime()
	s.InjectFaults("kill witness")
	s.WaitForStatus("b", "has lost the witness", func(status client.SiteStatus) bool { return !status.WitnessReachable })
	s.WaitForActions(client.TwoSite, "a", "b")
	s.ReportFailures(lossTime)

	s.InjectFaults("kill a")
	s.CreateEnvelope("b")
	s.RequireUnavailable("b", id)
	s.InjectFaults("start witness")
	require.NoError(t, s.GetOperator().ConfirmWitnessDisk(t.Context()))
	s.ViewEnvelope("b", id)
	s.InjectFaults("start a")
	s.FinishScenario()
}

func TestWipedWitnessRecoversAndHandsOff(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		id := s.CreateEnvelope("a")
		lossTime := s.Recorder.GetTime()
		s.InjectFaults("wipe witness")
		s.WaitForStatus("b", "has lost the witness", func(status client.SiteStatus) bool { return !status.WitnessReachable })
		s.InjectFaults("start witness")
		s.WaitForStatus("b", "reaches the witness", func(status client.SiteStatus) bool { return status.WitnessReachable })
		s.WaitForRecovery()
		s.ReportFailures(lossTime)
		s.InjectFaults("kill a")
		s.ViewEnvelope("b", id)
		s.InjectFaults("start a")
		s.FinishScenario()
	})
}

func TestWipedWitnessDoesNotPromoteStaleSite(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("cut a b")
		s.ViewEnvelope("a", id)
		s.InjectFaults("kill a", "wipe witness", "start witness", "heal")
		s.RequireUnavailable("b", id)
		s.InjectFaults("start a")
		s.FinishScenario()
	})
}

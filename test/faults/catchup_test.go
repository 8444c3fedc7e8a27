package faults

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// The backlog needs about 5 s of the capped link.
const catchUpBandwidthMbit, backlogCount, backlogFileSize = 40, 200, 128 << 10

// killIdleSiteB kills site b while no step is in flight. Such a step would later wait for its file, and
// hold back the records behind it for as long as files are held back.
func (s *fixture) killIdleSiteB() {
	s.t.Helper()
	s.StopLoad()
	s.killAndAwaitHandoff("b")
	s.StartLoad()
}

// startSiteBWithoutFiles returns once site b holds every record, while files are held back. The load
// pauses for the same reason as in killIdleSiteB.
func (s *fixture) startSiteBWithoutFiles() {
	s.t.Helper()
	s.startIdleSiteBWithoutFiles()
	s.StartLoad()
}

func (s *fixture) startIdleSiteBWithoutFiles() {
	s.t.Helper()
	s.StopLoad()
	s.InjectFaults("hold bulk", "start b")
	s.WaitForStatus("b", "lacks only files", func(status client.SiteStatus) bool {
		return status.State == client.StateCatchingUp && status.ShardsUnavailable == 0 && status.RecordsOwed == 0 && status.FilesOwed > 0
	})
}

// startCatchUp returns when site b, which was down, has drained a part of a backlog.
func startCatchUp(t *testing.T) *fixture {
	s := startScenario(t, scenario.WithBandwidthMbit(catchUpBandwidthMbit))
	s.killAndAwaitHandoff("b")
	s.CreateBacklog("a", backlogCount, backlogFileSize)
	s.InjectFaults("start b")
	s.WaitForStatus("b", "has drained a third of the backlog", func(status client.SiteStatus) bool {
		return status.State != client.StateAlone && status.ShardsUnavailable == 0 && status.BytesOwed < backlogCount*backlogFileSize*2/3
	})
	return s
}

// finishCatchUp requires that site b, once in sync, holds everything by itself.
func (s *fixture) finishCatchUp() {
	s.t.Helper()
	s.WaitForRecovery()
	s.InjectFaults("kill a")
	s.AuditSite("b")
}

// https://github.com/seaweedfs/seaweedfs/issues/2117
func TestCatchUpResumesAfterCrash(t *testing.T) {
	t.Parallel()
	for name, target := range map[string]string{"receiver": "b", "sender": "a"} {
		t.Run(name, func(t *testing.T) {
			s := startCatchUp(t)
			s.StopLoad()
			owedBefore := s.WaitForStatus("b", "reports all shards", func(status client.SiteStatus) bool { return status.ShardsUnavailable == 0 }).BytesOwed
			s.InjectFaults("kill "+target, "hold bulk", "start "+target)
			owedAfter := s.WaitForStatus("b", "reaches site a", func(status client.SiteStatus) bool {
				return status.State != client.StateAlone && status.ShardsUnavailable == 0
			}).BytesOwed
			t.Logf("bytes owed: %d before the crash, %d after it", owedBefore, owedAfter)
			require.LessOrEqual(t, owedAfter, owedBefore)
			s.InjectFaults("heal")
			s.finishCatchUp()
		})
	}
}

func TestSecondFailuresDuringCatchUp(t *testing.T) {
	s := startCatchUp(t)
	s.InjectFaults("kill a1", "wipe b2", "start b2", "cut a b")
	s.WaitForActions(client.SingleSite, "a")
	s.InjectFaults("heal", "start a1", "kill a")
	s.CreateEnvelope("b")
	s.InjectFaults("start a")
	s.finishCatchUp()
}

// https://github.com/cockroachdb/cockroach/issues/98710
func TestLiveWritesAreTwoSiteDuringCatchUp(t *testing.T) {
	// latencyLimit is twice the time of an action behind a full queue of the link.
	const latencyLimit = 300 * time.Millisecond
	s := startCatchUp(t)
	startTime := s.Recorder.GetTime()
	s.WaitForRecovery()
	var latencies []time.Duration
	for _, action := range s.ListOperations(startTime, func(o *history.Operation) bool { return o.Kind == history.Action && o.IsSuccess() }) {
		latencies = append(latencies, action.End-action.Start)
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		s.ReportTiming("p90 of actions during catch-up", latencies[len(latencies)*9/10], latencyLimit)
	}
	s.FinishScenario()
}

// https://github.com/ceph/ceph/pull/29094
func TestOwedFiguresMatchIndependentCount(t *testing.T) {
	const createCount, uploadCount = 120, 30
	s := startScenario(t, scenario.WithoutCleanup)
	replicated := s.WaitForSuccess("a", s.NewCreate(history.NewFile(scenario.SmallFileSize))).Request
	s.StopLoad()
	s.WaitForRecovery()
	s.killAndAwaitHandoff("b")
	s.CreateBacklog("a", createCount, scenario.SmallFileSize)
	s.SendConcurrently("a", uploadCount, func(int) scenario.AttemptFunc { return s.NewUpload(history.NewFile(2 * scenario.SmallFileSize)) })
	// Site b holds this document already.
	s.SendConcurrently("a", createCount, func(int) scenario.AttemptFunc { return s.NewCreate(replicated.Files[0]) })
	s.InjectFaults("hold bulk", "start b")

	const expectedFiles, expectedBytes = createCount + uploadCount, (createCount + 2*uploadCount) * scenario.SmallFileSize
	s.WaitForStatus("b", "owes what site a accepted alone", func(status client.SiteStatus) bool {
		require.NotEqual(t, client.StateInSync, status.State)
		return status.RecordsOwed == 0 && status.FilesOwed == expectedFiles && status.BytesOwed == expectedBytes
	})
	s.WaitForStatus("a", "is catching up and owes nothing", func(status client.SiteStatus) bool {
		require.NotEqual(t, client.StateInSync, status.State)
		return status.State == client.StateCatchingUp && status.RecordsOwed == 0 && status.FilesOwed == 0
	})
	s.InjectFaults("heal")
	status := s.WaitForStatus("b", "is in sync", func(status client.SiteStatus) bool { return status.State == client.StateInSync })
	require.Zero(t, status.RecordsOwed+status.FilesOwed+status.BytesOwed)
	s.finishCatchUp()
}

func TestCreateAcknowledgedAheadOfBacklogIsNotAcceptedTwice(t *testing.T) {
	runVirtualScenario(t, func(t *testing.T, s *fixture) {
		request := s.Recorder.NewRequest(client.StepCreate)
		replicated := s.WaitForSuccess("a", s.NewCreate(history.NewFile(scenario.SmallFileSize))).Request
		request.Parties, request.Files = replicated.Parties, replicated.Files
		create := s.NewWrite("", request)
		// A step whose file is held back keeps site b from ingesting the rest of the log.
		s.InjectFaults("hold bulk")
		s.RequireRefusals("a", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
		s.killAndAwaitHandoff("b")
		s.InjectFaults("start b")
		s.WaitUntil("the create is two_site", func() error {
			if attempt := s.SendOnce("a", create); attempt.Durability != client.TwoSite {
				return errors.New(attempt.String())
			}
			return nil
		})
		s.InjectFaults("kill a")
		s.CreateEnvelope("b")
		// The idempotency check allows the first receipt or 503.
		t.Log(s.SendOnce("b", create))
		s.InjectFaults("heal", "start a")
		s.WaitForSuccess("b", create)
		s.FinishScenario()
	}, func(options *testcluster.Options) { options.ShardCount = 1 })
}

// https://github.com/minio/minio/issues/16339
func TestReplicationResumesAfterLongCut(t *testing.T) {
	// cutDuration exceeds the timeouts of calls, connections and the client's retries.
	const cutDuration = 35 * time.Second
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		s.InjectFaults("cut a b")
		s.WaitForActions(client.SingleSite, "a", "b")
		s.StopLoad()
		time.Sleep(cutDuration)
		s.InjectFaults("heal")
		s.finishCatchUp()
	})
}

// createVoidedEnvelope reads the envelope, so that the history holds its steps before a purge.
func (s *fixture) createVoidedEnvelope(site string) string {
	s.t.Helper()
	id := s.CreateEnvelope(site)
	s.WaitForSuccess(site, s.NewAction(id, client.StepVoid))
	s.WaitForSuccess(site, s.NewRead(id))
	return id
}

func (s *fixture) requirePurged(site string, envelopeIDs ...string) {
	s.t.Helper()
	for _, id := range envelopeIDs {
		for _, node := range s.Recorder.ListNodes(site) {
			require.Equal(s.t, http.StatusGone, s.WaitForAnswer(node.Name, s.NewRead(id)).Status)
		}
	}
}

// https://github.com/minio/minio/issues/18167 and https://github.com/minio/minio/issues/18506
func TestPurgeNeedsBothSitesAndHoldsAtEach(t *testing.T) {
	s := startScenario(t)
	ids := []string{s.createVoidedEnvelope("a"), s.createVoidedEnvelope("b")}
	s.InjectFaults("kill b")
	s.RequireRefusals("a", s.NewPurge(ids[0]), s.NewPurge(ids[1]))
	s.InjectFaults("start b")
	for _, id := range ids {
		s.WaitForSuccess("a", s.NewPurge(id))
	}
	s.InjectFaults("cut a b")
	s.requirePurged("a", ids...)
	s.requirePurged("b", ids...)
	s.InjectFaults("heal")
	s.FinishScenario()
}

// https://github.com/ceph/ceph/pull/51715
func TestRebuildRevivesNoPurgedEnvelope(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		ids := []string{s.createVoidedEnvelope("b"), s.createVoidedEnvelope("a"), s.createVoidedEnvelope("b")}
		s.WaitForSuccess("a", s.NewPurge(ids[0]))
		s.InjectFaults("wipe b", "start b")
		for _, id := range ids[1:] {
			s.WaitForSuccess("a", s.NewPurge(id))
		}
		s.finishCatchUp()
		s.requirePurged("b", ids...)
	})
}

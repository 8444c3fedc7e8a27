package faults

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
	"serafin.example/store/test/testcluster"
)

// The backlog needs about 5 s of the capped link.
const catchUpBandwidthMbit, backlogCount, backlogFileSize = 40, 200, 128 << 10

// killIdleSiteB kills site b while no step is in flight. Such a step would later wait for its file, and
// hold back the records behind it for as long as files are held back.
func (s *scenario) killIdleSiteB() {
	s.t.Helper()
	s.stopLoad()
	s.killAndAwaitHandoff("b")
	s.startLoad()
}

// startSiteBWithoutFiles returns once site b holds every record, while files are held back. The load
// pauses for the same reason as in killIdleSiteB.
func (s *scenario) startSiteBWithoutFiles() {
	s.t.Helper()
	s.stopLoad()
	s.injectFaults("hold bulk", "start b")
	s.WaitForStatus("b", "lacks only files", func(status client.SiteStatus) bool {
		return status.State == client.StateCatchingUp && status.ShardsUnavailable == 0 && status.RecordsOwed == 0 && status.FilesOwed > 0
	})
	s.startLoad()
}

// startCatchUp returns when site b, which was down, has drained a part of a backlog.
func startCatchUp(t *testing.T) *scenario {
	s := startScenario(t, withBandwidthMbit(catchUpBandwidthMbit))
	s.killAndAwaitHandoff("b")
	s.createBacklog("a", backlogCount, backlogFileSize)
	s.injectFaults("start b")
	s.WaitForStatus("b", "has drained a third of the backlog", func(status client.SiteStatus) bool {
		return status.State != client.StateAlone && status.ShardsUnavailable == 0 && status.BytesOwed < backlogCount*backlogFileSize*2/3
	})
	return s
}

// finishCatchUp requires that site b, once in sync, holds everything by itself.
func (s *scenario) finishCatchUp() {
	s.t.Helper()
	s.waitForRecovery()
	s.injectFaults("kill a")
	s.auditSite("b")
}

// https://github.com/seaweedfs/seaweedfs/issues/2117
func TestCatchUpResumesAfterCrash(t *testing.T) {
	t.Parallel()
	for name, target := range map[string]string{"receiver": "b", "sender": "a"} {
		t.Run(name, func(t *testing.T) {
			s := startCatchUp(t)
			s.stopLoad()
			owedBefore := s.WaitForStatus("b", "reports all shards", func(status client.SiteStatus) bool { return status.ShardsUnavailable == 0 }).BytesOwed
			s.injectFaults("kill "+target, "hold bulk", "start "+target)
			owedAfter := s.WaitForStatus("b", "reaches site a", func(status client.SiteStatus) bool {
				return status.State != client.StateAlone && status.ShardsUnavailable == 0
			}).BytesOwed
			t.Logf("bytes owed: %d before the crash, %d after it", owedBefore, owedAfter)
			require.LessOrEqual(t, owedAfter, owedBefore)
			s.injectFaults("heal")
			s.finishCatchUp()
		})
	}
}

func TestSecondFailuresDuringCatchUp(t *testing.T) {
	s := startCatchUp(t)
	s.injectFaults("kill a1", "wipe b2", "start b2", "cut a b")
	s.waitForActions(client.SingleSite, "a")
	s.injectFaults("heal", "start a1", "kill a")
	s.createEnvelope("b")
	s.injectFaults("start a")
	s.finishCatchUp()
}

// https://github.com/cockroachdb/cockroach/issues/98710
func TestLiveWritesAreTwoSiteDuringCatchUp(t *testing.T) {
	// latencyLimit is twice the time of an action behind a full queue of the link.
	const latencyLimit = 300 * time.Millisecond
	s := startCatchUp(t)
	startTime := s.recorder.GetTime()
	s.waitForRecovery()
	var latencies []time.Duration
	for _, action := range s.listOperations(startTime, func(o *history.Operation) bool { return o.Kind == history.Action && o.IsSuccess() }) {
		latencies = append(latencies, action.End-action.Start)
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		s.reportTiming("p90 of actions during catch-up", latencies[len(latencies)*9/10], latencyLimit)
	}
	s.finishScenario()
}

// https://github.com/ceph/ceph/pull/29094
func TestOwedFiguresMatchIndependentCount(t *testing.T) {
	const createCount, uploadCount = 120, 30
	s := startScenario(t, withoutCleanup)
	replicated := s.waitForSuccess("a", s.newCreate(history.NewFile(smallFileSize))).Request
	s.stopLoad()
	s.waitForRecovery()
	s.killAndAwaitHandoff("b")
	s.createBacklog("a", createCount, smallFileSize)
	s.sendConcurrently("a", uploadCount, func() attemptFunc { return s.newUpload(history.NewFile(2 * smallFileSize)) })
	// Site b holds this document already.
	s.sendConcurrently("a", createCount, func() attemptFunc { return s.newCreate(replicated.Files[0]) })
	s.injectFaults("hold bulk", "start b")

	const expectedFiles, expectedBytes = createCount + uploadCount, (createCount + 2*uploadCount) * smallFileSize
	s.WaitForStatus("b", "owes what site a accepted alone", func(status client.SiteStatus) bool {
		require.NotEqual(t, client.StateInSync, status.State)
		return status.RecordsOwed == 0 && status.FilesOwed == expectedFiles && status.BytesOwed == expectedBytes
	})
	s.WaitForStatus("a", "is catching up and owes nothing", func(status client.SiteStatus) bool {
		require.NotEqual(t, client.StateInSync, status.State)
		return status.State == client.StateCatchingUp && status.RecordsOwed == 0 && status.FilesOwed == 0
	})
	s.injectFaults("heal")
	status := s.WaitForStatus("b", "is in sync", func(status client.SiteStatus) bool { return status.State == client.StateInSync })
	require.Zero(t, status.RecordsOwed+status.FilesOwed+status.BytesOwed)
	s.finishCatchUp()
}

func TestCreateAcknowledgedAheadOfBacklogIsNotAcceptedTwice(t *testing.T) {
	s := startScenario(t, func(options *testcluster.Options) { options.ShardCount = 1 })
	request := s.recorder.NewRequest(client.StepCreate)
	replicated := s.waitForSuccess("a", s.newCreate(history.NewFile(smallFileSize))).Request
	request.Parties, request.Files = replicated.Parties, replicated.Files
	create := s.newWrite("", request)
	// A step whose file is held back keeps site b from ingesting the rest of the log.
	s.injectFaults("hold bulk")
	s.requireRefusals("a", s.newCreate(history.NewFile(smallFileSize)))
	s.killAndAwaitHandoff("b")
	s.injectFaults("start b")
	s.WaitUntil("the create is two_site", func() error {
		if attempt := s.sendOnce("a", create); attempt.Durability != client.TwoSite {
			return errors.New(attempt.String())
		}
		return nil
	})
	s.injectFaults("kill a")
	s.createEnvelope("b")
	// The idempotency check allows the first receipt or 503.
	t.Log(s.sendOnce("b", create))
	s.injectFaults("heal", "start a")
	s.waitForSuccess("b", create)
	s.finishScenario()
}

// https://github.com/minio/minio/issues/16339
func TestReplicationResumesAfterLongCut(t *testing.T) {
	// cutDuration exceeds the timeouts of calls, connections and the client's retries.
	const cutDuration = 35 * time.Second
	s := startScenario(t)
	s.injectFaults("cut a b")
	s.waitForActions(client.SingleSite, "a", "b")
	s.stopLoad()
	time.Sleep(cutDuration)
	s.injectFaults("heal")
	s.finishCatchUp()
}

// createVoidedEnvelope reads the envelope, so that the history holds its steps before a purge.
func (s *scenario) createVoidedEnvelope(site string) string {
	s.t.Helper()
	id := s.createEnvelope(site)
	s.waitForSuccess(site, s.newAction(id, client.StepVoid))
	s.waitForSuccess(site, s.newRead(id))
	return id
}

func (s *scenario) requirePurged(site string, envelopeIDs ...string) {
	s.t.Helper()
	for _, id := range envelopeIDs {
		for _, node := range s.recorder.ListNodes(site) {
			require.Equal(s.t, http.StatusGone, s.waitForAnswer(node.Name, s.newRead(id)).Status)
		}
	}
}

// https://github.com/minio/minio/issues/18167 and https://github.com/minio/minio/issues/18506
func TestPurgeNeedsBothSitesAndHoldsAtEach(t *testing.T) {
	s := startScenario(t)
	ids := []string{s.createVoidedEnvelope("a"), s.createVoidedEnvelope("b")}
	s.injectFaults("kill b")
	s.requireRefusals("a", s.newPurge(ids[0]), s.newPurge(ids[1]))
	s.injectFaults("start b")
	for _, id := range ids {
		s.waitForSuccess("a", s.newPurge(id))
	}
	s.injectFaults("cut a b")
	s.requirePurged("a", ids...)
	s.requirePurged("b", ids...)
	s.injectFaults("heal")
	s.finishScenario()
}

// https://github.com/ceph/ceph/pull/51715
func TestRebuildRevivesNoPurgedEnvelope(t *testing.T) {
	s := startScenario(t)
	ids := []string{s.createVoidedEnvelope("b"), s.createVoidedEnvelope("a"), s.createVoidedEnvelope("b")}
	s.waitForSuccess("a", s.newPurge(ids[0]))
	s.injectFaults("wipe b", "start b")
	for _, id := range ids[1:] {
		s.waitForSuccess("a", s.newPurge(id))
	}
	s.finishCatchUp()
	s.requirePurged("b", ids...)
}

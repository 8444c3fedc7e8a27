package virtual

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// measureLongestCreate starts a create with a new file of fileSize bytes at siteOrNode every interval, for duration.
func measureLongestCreate(s *scenario.Scenario, siteOrNode string, fileSize int, interval, duration time.Duration) (longestWait time.Duration) {
	var creates []<-chan *history.Operation
	for range duration / interval {
		creates = append(creates, startAttempt(s, siteOrNode, s.NewCreate(history.NewFile(fileSize))))
		time.Sleep(interval)
	}
	for _, result := range creates {
		create := <-result
		longestWait = max(longestWait, create.End-create.Start)
	}
	return longestWait
}

func sendBulkRows(t *testing.T, api *client.Client, rowCount int, document []byte, expiryTime time.Time) {
	bulk := client.BulkRequest{
		Documents: []client.File{client.NewFile("policy.pdf", document)}, ExpiresAt: expiryTime,
		Rows: slices.Repeat([]client.BulkRow{{Parties: workload.NewParties(1)}}, rowCount),
	}
	require.NoError(t, api.SendBulk(t.Context(), bulk, func(result client.BulkResult) error {
		require.Nil(t, result.Problem)
		return nil
	}))
}

func TestNodeWithASaturatedNetworkDelaysNoRequestForASecond(t *testing.T) {
	knownbug.ExpectFailure(t, "SN1", "a request waits for the slow node")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateEnvelope("a")
		s.InjectFaults("slow a1 --bandwidth-mbit 50")
		longestWait := measureLongestCreate(s, "a1", 400_000, 50*time.Millisecond, time.Second)
		require.Less(t, longestWait, slowNodeWaitLimit, "a request waits for the slow node")
	}, useFourShards)
}

func TestUploadsToASlowSiteGetNo429ForTheLink(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("slow b 300ms")
		for range 3 {
			var uploads []<-chan *history.Operation
			for range 16 {
				uploads = append(uploads, startAttempt(s, "a1", s.NewUpload(history.NewFile(100_000))))
			}
			var operations []*history.Operation
			for _, upload := range uploads {
				operations = append(operations, <-upload)
			}
			for _, upload := range operations {
				require.NotEqual(t, http.StatusTooManyRequests, upload.Status, "the idle link counts as full: %s", upload)
			}
		}
	}, useOneShard, scenario.WithoutCleanup)
}

// GT10 and SR1 are two reports of this bug.
func TestCatchUpDoesNotStarveLiveRequests(t *testing.T) {
	knownbug.AllowFailure(t, "SR1", "a request waits for the catch-up")
	knownbug.AllowFailure(t, "GT10", "a request waits for the catch-up")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const fileSize, interval, capSiteB = 400_000, 70 * time.Millisecond, "slow b --bandwidth-mbit 100"
		s.InjectFaults(capSiteB)
		usualWait := measureLongestCreate(s, "a", fileSize, interval, 2*time.Second)
		s.InjectFaults("kill b")
		s.CreateBacklog("a", 80, fileSize)
		s.InjectFaults("start b", capSiteB)
		require.Less(t, measureLongestCreate(s, "a", fileSize, interval, 5*time.Second), usualWait+500*time.Millisecond, "a request waits for the catch-up")
	}, useFourShards)
}

func TestRebuiltSiteIsReadyOnlyOnceItCanServeItsRecords(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("b")
		// The held channel stands for a backlog of files that takes long to cross.
		s.InjectFaults("wipe a", "hold bulk", "start a")
		time.Sleep(unaidedRecoveryTimeout)
		s.WaitForSuccess("b", s.NewRead(id))
		readiness, _, err := fetchLink(newBrowser(s), s.GetNode("a1").URL+"/readyz")
		require.NoError(t, err)
		read := s.SendOnce("a1", s.NewRead(id))
		require.True(t, readiness != http.StatusOK || read.IsSuccess(), "a ready node refuses the read: %s", read)
	}, useOneShard)
}

func TestDocumentOfABulkSendCrossesTheLinkOnceInACatchUp(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const documentSize = 4 << 20
		s.InjectFaults("kill b")
		s.CreateEnvelope("a")
		sendBulkRows(t, s.NewSiteClient("a"), 100, newRandomContent(documentSize), time.Time{})
		earlierBytes := s.Virtual.GetLinkBytes()
		s.InjectFaults("start b")
		s.WaitForRecovery()
		require.Less(t, s.Virtual.GetLinkBytes()-earlierBytes, 2*documentSize, "the document crosses several times")
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}

// Work takes no virtual time, so a capped network stands for the cores.
func TestSimultaneousExpiriesArePacedLikeTheirBulkSend(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("slow a --bandwidth-mbit 10")
		expiryTime := time.Now().Add(20 * time.Second).Truncate(time.Second)
		duringSend := make(chan time.Duration, 1)
		go func() { duringSend <- measureLongestCreate(s, "a", 100, 100*time.Millisecond, 5*time.Second) }()
		sendBulkRows(t, s.NewUnrecordedClient("a"), 3000, newRandomContent(1000), expiryTime)
		usualWait := <-duringSend
		time.Sleep(time.Until(expiryTime))
		require.Less(t, measureLongestCreate(s, "a", 100, 100*time.Millisecond, 5*time.Second), 2*usualWait, "the expiries are not paced")
	}, func(options *testcluster.Options) { options.ShardCount = 32 })
}

// The archiver holds each envelope's steps until its bundle is stored.
func TestRecordsThatAreArchivedAtOnceAreChargedToTheMemoryBudget(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		const envelopeCount, viewCount, metadataSize = 6, 10, 50_000
		api, view := f.NewUnrecordedClient("a"), client.ActionRequest{Type: client.StepView, PartyID: "p1", Metadata: map[string]string{}}
		for index := range metadataSize / 1000 {
			view.Metadata[strconv.Itoa(index)] = strings.Repeat("n", 1000)
		}
		for range envelopeCount {
			create, err := api.CreateEnvelope(t.Context(), client.CreateRequest{Parties: workload.NewParties(1), Documents: []client.File{client.NewFile("lease.pdf", newRandomContent(100))}})
			require.NoError(t, err)
			for _, action := range append(slices.Repeat([]client.ActionRequest{view}, viewCount), client.ActionRequest{Type: client.StepVoid}) {
				_, err = api.ApplyAction(t.Context(), create.EnvelopeID, action)
				require.NoError(t, err)
			}
		}
		var blockedCount atomic.Int64
		f.Virtual.GetArchiveStore("a").SetFault(func(ctx context.Context, operation, key string) error {
			if operation != "put" || !strings.HasPrefix(key, sitearchive.GetShardPrefix(0)) {
				return nil
			}
			blockedCount.Add(1)
			defer blockedCount.Add(-1)
			return blockStoreOperation(ctx, operation, key)
		})
		f.attachOwnArchives("a")
		time.Sleep(10 * time.Second)
		require.Positive(t, blockedCount.Load())
		var chargedBytes float64
		for _, node := range f.File.Nodes {
			chargedBytes += readNodeMetric(t, f.Scenario, node, `serafin_admission_used_bytes{node="`+node.Name+`",resource="memory"`)
		}
		// One envelope must be archived whatever its size.
		require.LessOrEqual(t, float64((blockedCount.Load()-1)*viewCount*metadataSize), chargedBytes, "the archiver holds uncharged records")
	}, useOneShard)
}

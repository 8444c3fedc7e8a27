package cleanup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

var rowCount = flag.Int("rows", 2000, "rows of each bulk send; the full scale is 50000")

// requestConcurrency bounds the requests that a test sends at once for the rows of a bulk send.
const requestConcurrency = 64

func newBulkRequest(key string, rowCount int, files ...testFile) client.BulkRequest {
	request := client.BulkRequest{IdempotencyKey: key, Title: "Policy update"}
	for _, file := range files {
		request.Documents = append(request.Documents, file.GetReference())
	}
	for rowIndex := range rowCount {
		request.Rows = append(request.Rows, client.BulkRow{Parties: newParties(rowIndex)})
	}
	return request
}

// sendBulk returns the envelope id of each row. onRow runs after each result.
func sendBulk(ctx context.Context, c *client.Client, request client.BulkRequest, onRow func() error) ([]string, error) {
	envelopeIDs := make([]string, len(request.Rows))
	err := c.SendBulk(ctx, request, func(result client.BulkResult) error {
		if result.Problem != nil {
			return fmt.Errorf("row %d: %w", result.RowIndex, result.Problem)
		}
		envelopeIDs[result.RowIndex] = result.Receipt.EnvelopeID
		return onRow()
	})
	return envelopeIDs, err
}

func forEachEnvelope(ctx context.Context, envelopeIDs []string, visit func(ctx context.Context, envelopeID string) error) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(requestConcurrency)
	for _, envelopeID := range envelopeIDs {
		requests.Go(func() error { return visit(ctx, envelopeID) })
	}
	return requests.Wait()
}

// runChurn sends small bulk sends from files and purges them, until isStopped is set. Each cycle takes
// the references of the files from none to many and back. Every envelope must be readable until its purge.
func runChurn(ctx context.Context, c *client.Client, name string, files []testFile, isStopped *atomic.Bool, cycleCount *atomic.Int64) error {
	for cycle := 0; !isStopped.Load(); cycle++ {
		for _, file := range files {
			if _, err := c.UploadFile(ctx, file.File); err != nil {
				return err
			}
		}
		// The longer delays let the grace period expire, so that the bulk send races the delete.
		time.Sleep(time.Duration(cycle%4) * 400 * time.Millisecond)
		envelopeIDs, err := sendBulk(ctx, c, newBulkRequest(fmt.Sprint(name, cycle), 20, files...), func() error { return nil })
		if client.HasCode(err, client.CodeFileNotFound) && envelopeIDs[0] == "" {
			continue
		}
		if err != nil {
			return err
		}
		err = forEachEnvelope(ctx, envelopeIDs, func(ctx context.Context, envelopeID string) error {
			_, err := c.GetEnvelope(ctx, envelopeID)
			return errors.Join(err, checkDownload(ctx, c, files[0]), voidAndPurge(ctx, c, envelopeID))
		})
		if err != nil {
			return err
		}
		cycleCount.Add(1)
	}
	return nil
}

// TestBulkSendsRacePurgesAndCleanup keeps some files referenced only by bulk sends that begin while the
// envelope which held them is purged, and has other files lose and gain all references repeatedly.
func TestBulkSendsRacePurgesAndCleanup(t *testing.T) {
	f := startFixture(t, time.Second)
	documents, churned := []testFile{newTestFile(4 << 10), newTestFile(1<<20 + 1)}, []testFile{newTestFile(4 << 10), newTestFile(40 << 10)}
	holderID := f.mustCreateEnvelope("a", documents...)
	time.Sleep(time.Second)

	var isStopped atomic.Bool
	var cycleCount atomic.Int64
	load, ctx := errgroup.WithContext(t.Context())
	results := make([][]string, len(testcluster.Sites))
	for index, site := range testcluster.Sites {
		c, err := f.NewClient().PreferSite(site)
		require.NoError(t, err)
		load.Go(func() error { return runChurn(ctx, c, "churn-"+site, churned, &isStopped, &cycleCount) })
		load.Go(func() (err error) {
			isHolderPurged := site != "a"
			results[index], err = sendBulk(ctx, c, newBulkRequest("bulk-"+site, *rowCount, documents...), func() error {
				if isHolderPurged {
					return nil
				}
				isHolderPurged = true
				load.Go(func() error { return voidAndPurge(ctx, c, holderID) })
				return nil
			})
			return err
		})
	}
	waitForCycles := func() {
		expected := cycleCount.Load() + 2
		f.WaitUntil("the load has progressed", func() error {
			if cycleCount.Load() < expected && ctx.Err() == nil {
				return fmt.Errorf("%d cycles are complete", cycleCount.Load())
			}
			return nil
		})
	}
	time.Sleep(100 * time.Millisecond)
	for _, faults := range [][2]string{{"cut a b", "heal"}, {"kill b", "start b"}} {
		f.ApplyFaults(faults[0])
		f.WaitForState("a", client.StateAlone)
		time.Sleep(time.Second)
		f.ApplyFaults(faults[1])
		f.WaitUntilHealthy()
		f.waitForRounds()
		waitForCycles()
	}
	isStopped.Store(true)
	require.NoError(t, load.Wait())
	f.waitForFileCount(len(documents))
	f.requireServedAlone(documents...)
	f.WaitUntilHealthy()

	// All envelopes but one are purged, while rounds keep finding the files released and still referenced.
	startTime, lastID := time.Now(), results[1][0]
	require.NoError(t, forEachEnvelope(t.Context(), append(results[0], results[1][1:]...), func(ctx context.Context, envelopeID string) error {
		return voidAndPurge(ctx, f.clients[envelopeID[:1]], envelopeID)
	}))
	t.Logf("voided and purged %d envelopes in %s, after %d cycles of churn", 2**rowCount-1, time.Since(startTime), cycleCount.Load())
	f.waitForRounds()
	f.waitForCopies(true, documents...)
	require.NoError(t, voidAndPurge(t.Context(), f.clients["a"], lastID))
	f.waitForFileCount(0)
	f.waitForCopies(false, append(documents, churned...)...)
}

func TestBulkSendRepeatedAfterSiteDeathMakesOneEnvelopePerRow(t *testing.T) {
	f := startFixture(t, time.Hour)
	document := newTestFile(4 << 10)
	_, err := f.clients["a"].UploadFile(t.Context(), document.File)
	require.NoError(t, err)
	// The server keeps several thousand rows in flight, so a smaller request would finish before the kill.
	request := newBulkRequest("interrupted", max(*rowCount, 20_000), document)
	errKilled, answeredCount := errors.New("site a was killed"), 0
	firstIDs, err := sendBulk(t.Context(), f.clients["a"], request, func() error {
		if answeredCount++; answeredCount < 500 {
			return nil
		}
		f.ApplyFaults("kill a")
		return errKilled
	})
	require.ErrorIs(t, err, errKilled)
	secondIDs, err := sendBulk(t.Context(), f.clients["b"], request, func() error { return nil })
	require.NoError(t, err)

	f.ApplyFaults("start a")
	f.WaitUntilHealthy()
	thirdIDs, err := sendBulk(t.Context(), f.clients["a"], request, func() error { return nil })
	require.NoError(t, err)
	var otherOriginIDs []string
	countsByOrigin := map[string]int{}
	for rowIndex, envelopeID := range secondIDs {
		require.Contains(t, []string{"", envelopeID}, firstIDs[rowIndex], "row %d", rowIndex)
		require.Equal(t, envelopeID, thirdIDs[rowIndex], "row %d", rowIndex)
		otherOriginIDs = append(otherOriginIDs, map[byte]string{'a': "b", 'b': "a"}[envelopeID[0]]+envelopeID[1:])
		countsByOrigin[envelopeID[:1]]++
	}
	t.Logf("rows by origin site: %v", countsByOrigin)
	require.NoError(t, forEachEnvelope(t.Context(), otherOriginIDs, func(ctx context.Context, envelopeID string) error {
		if _, err := f.clients[envelopeID[:1]].GetEnvelope(ctx, envelopeID); !client.HasCode(err, client.CodeNotFound) {
			return errors.Join(fmt.Errorf("envelope id %s was never issued, expected 404", envelopeID), err)
		}
		return nil
	}))
	// The id of a duplicate depends on its origin's id epoch, so only a list finds it.
	for _, site := range testcluster.Sites {
		var listedCount int
		f.WaitUntil("the list is complete", func() error {
			listedCount = 0
			for _, err := range f.clients[site].IterateEnvelopes(t.Context(), client.ListQuery{Limit: 1000}) {
				if errors.Is(err, client.ErrIncompleteList) {
					return err
				}
				require.NoError(t, err)
				listedCount++
			}
			return nil
		})
		require.Equal(t, len(request.Rows), listedCount, "envelopes listed at site %s", site)
	}
}

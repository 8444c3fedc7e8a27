package virtual

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// purgeDuringRequest purges an evicted envelope while the request at a1 waits for the store, and returns the answer to that request.
// With isDelivered, the store has read the bundle before the purge.
func purgeDuringRequest(f evictionFixture, document history.File, envelopeID string, request scenario.AttemptFunc, isDelivered bool) *history.Operation {
	f.envelopeIDs = []string{envelopeID}
	f.waitForEviction()
	for _, site := range history.Sites {
		if store := f.Virtual.GetArchiveStore(site); isDelivered {
			store.SetReadRate(int64(len(document.GetContent())))
		} else {
			store.SetFault(func(_ context.Context, operation, _ string) error {
				if operation == "get" {
					time.Sleep(time.Second)
					return objectstore.ErrNotFound // The purge has deleted the bundle.
				}
				return nil
			})
		}
	}
	answers := make(chan *history.Operation, 1)
	go func() { answers <- f.SendOnce("a1", request) }()
	time.Sleep(200 * time.Millisecond)
	f.WaitForSuccess("a2", f.NewPurge(envelopeID))
	f.requireStatusCode(http.StatusNotFound, "a3", f.NewDownload(document))
	return <-answers
}

func TestPromotionDuringAPurgeDoesNotReviveTheFile(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, archiver *archiverFixture) {
		f, document := evictionFixture{archiver}, history.NewFile(scenario.SmallFileSize)
		create := purgeDuringRequest(f, document, f.finishEnvelope(document), f.newReference(document), true)
		require.False(t, create.IsSuccess(), "a create has named the file after its 404: %s", create)
		for range 5 {
			for _, site := range history.Sites {
				require.Equal(t, http.StatusNotFound, f.SendOnce(site, f.NewDownload(document)).Status, "site %s", site)
			}
			time.Sleep(500 * time.Millisecond)
		}
	}, withArchiveAfter(0), withOneShard)
}

func TestReadDuringAPurgeReportsNoLostFile(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, archiver *archiverFixture) {
		f, document := evictionFixture{archiver}, history.NewFile(scenario.SmallFileSize)
		envelopeID := f.finishEnvelope(document)
		read := purgeDuringRequest(f, document, envelopeID, f.NewRead(envelopeID), false)
		require.Equal(t, http.StatusGone, read.Status, "%s", read)
	}, withArchiveAfter(0), withOneShard)
}

// Each query of a2 takes 0.4 s, and the create makes more than ten in series.
func TestCreateAtADelayedNodeOutlastsThePromotionOfItsFile(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, archiver *archiverFixture) {
		f, document := evictionFixture{archiver}, history.NewFile(scenario.SmallFileSize)
		f.envelopeIDs = []string{f.finishEnvelope(document)}
		f.waitForEviction()
		f.InjectFaults("delay a1 a2 200ms", "delay a3 a2 200ms")
		time.Sleep(3 * time.Second)
		create := f.SendOnce("a2", f.newReference(document))
		require.True(t, create.IsSuccess(), "%s", create)
		require.Less(t, create.Silence, 4*time.Second)
		f.InjectFaults("heal")
	}, withArchiveAfter(0), withOneShard)
}

func TestCreateOverHTTP10IsNotSilentDuringThePromotionOfItsFile(t *testing.T) {
	knownbug.ExpectFailure(t, "QI3", "the node was silent for too long")
	runArchiverTest(t, func(t *testing.T, archiver *archiverFixture) {
		f, document := evictionFixture{archiver}, history.NewFile(scenario.SmallFileSize)
		f.envelopeIDs = []string{f.finishEnvelope(document)}
		f.waitForEviction()
		f.InjectFaults("delay a1 a2 200ms", "delay a3 a2 200ms")
		time.Sleep(3 * time.Second)
		connection, err := f.File.DialContext(t.Context(), "tcp", strings.TrimPrefix(f.File.GetURLs("a")[1], "http://"))
		require.NoError(t, err)
		defer connection.Close()
		body := fmt.Sprintf(`{"parties": [{"id": "p1", "role": "signer"}], "documents": [{"name": "lease.pdf", "sha256": "%s"}]}`, document.Hash)
		startTime := time.Now()
		_, err = fmt.Fprintf(connection, "POST /v1/envelopes HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", f.File.Tokens[testcluster.Tenant], len(body), body)
		require.NoError(t, err)
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		require.Regexp(t, " (201|503) ", statusLine)
		require.Less(t, time.Since(startTime), 4*time.Second, "the node was silent for too long")
		f.InjectFaults("heal")
	}, withArchiveAfter(0), withOneShard)
}

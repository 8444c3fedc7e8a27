package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithFakeClock runs test with a client of the nodes a1 and b1, which handle serves without a network. A
// panic of handle with http.ErrAbortHandler is a network error.
func runWithFakeClock(t *testing.T, isReady bool, handle http.HandlerFunc, test func(*testing.T, *Client)) {
	synctest.Test(t, func(t *testing.T) {
		transport := transportFunc(func(request *http.Request) (response *http.Response, err error) {
			defer func() { err, _ = recover().(error) }()
			recorder := httptest.NewRecorder()
			if request.URL.Path != "/readyz" {
				handle(recorder, request)
			} else if !isReady {
				recorder.WriteHeader(http.StatusServiceUnavailable)
			}
			return recorder.Result(), nil
		})
		test(t, newFakeClockClient(t, transport))
	})
}

func newFakeClockClient(t *testing.T, transport http.RoundTripper) *Client {
	api := newTestClient(t, Options{Transport: transport}, []string{"http://a1"}, []string{"http://b1"})
	for _, site := range api.sites {
		site.nodes[0].recordResponse(http.StatusOK) // The fake clock precedes clockOrigin.
	}
	return api
}

func writeFileReceipt(writer io.Writer, content []byte) {
	fmt.Fprintf(writer, `{"sha256":"%s","size":%d}`, NewFile("", content).SHA256, len(content))
}

// slowReader counts the reads in progress.
type slowReader struct{ activeCount atomic.Int64 }

func (r *slowReader) Read(buffer []byte) (int, error) {
	r.activeCount.Add(1)
	defer r.activeCount.Add(-1)
	time.Sleep(time.Second)
	return len(buffer), nil
}

func TestUploadStreamDoesNotReadAfterItReturns(t *testing.T) {
	runWithFakeClock(t, true, func(writer http.ResponseWriter, request *http.Request) {
		go func() { _, _ = io.CopyN(io.Discard, request.Body, 1<<20) }()
		time.Sleep(time.Millisecond)
		writeProblem(writer, http.StatusUnauthorized, CodeUnauthenticated)
	}, func(t *testing.T, api *Client) {
		content := &slowReader{}
		_, err := api.UploadStream(t.Context(), content)
		require.True(t, HasCode(err, CodeUnauthenticated), err)
		synctest.Wait()
		activeCount := content.activeCount.Load()
		time.Sleep(time.Hour)
		require.Zero(t, activeCount)
	})
}

func TestUploadWaitsForARelayThatHasBufferedIt(t *testing.T) {
	runWithFakeClock(t, true, func(writer http.ResponseWriter, request *http.Request) {
		content, _ := io.ReadAll(request.Body)
		select {
		case <-time.After(17 * time.Second):
			writeFileReceipt(writer, content)
		case <-request.Context().Done():
			panic(http.ErrAbortHandler)
		}
	}, func(t *testing.T, api *Client) {
		_, err := api.UploadFile(t.Context(), NewFile("", make([]byte, 2<<20)))
		require.NoError(t, err)
	})
}

// The node reads slowly from the socket buffers, which take the whole body at once, and no probe gets through.
func TestUploadThatDrainsFromSocketBuffersIsNotAbandoned(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs TCP_INFO")
	}
	t.Parallel()
	content := make([]byte, 2<<20)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			<-request.Context().Done()
			return
		}
		for range 100 {
			_, _ = io.CopyN(io.Discard, request.Body, 16<<10)
			time.Sleep(25 * time.Millisecond)
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writeFileReceipt(writer, content)
	}))
	defer server.Close()
	defer server.CloseClientConnections()
	_, err := newTestClient(t, Options{DisableRetries: true}, []string{server.URL}).UploadFile(t.Context(), NewFile("", content))
	require.NoError(t, err)
}

func TestMovingUploadDoesNotUseUpTheRetryTimeout(t *testing.T) {
	attemptCount := 0
	runWithFakeClock(t, true, func(writer http.ResponseWriter, request *http.Request) {
		var content bytes.Buffer
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			_, err = io.CopyN(&content, request.Body, 4<<10)
		}
		if attemptCount++; attemptCount < 4 {
			writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
			return
		}
		writeFileReceipt(writer, content.Bytes())
	}, func(t *testing.T, api *Client) {
		_, err := api.UploadFile(t.Context(), NewFile("", make([]byte, 200<<10)))
		require.NoError(t, err)
	})
}

func TestOnlyALongPollThatWaitedRestartsTheRetryTimeout(t *testing.T) {
	for _, pollDuration := range []time.Duration{17 * time.Second, 100 * time.Millisecond} {
		attemptCount := 0
		runWithFakeClock(t, true, func(writer http.ResponseWriter, _ *http.Request) {
			if attemptCount++; attemptCount < 200 {
				time.Sleep(pollDuration)
				panic(http.ErrAbortHandler)
			}
			fmt.Fprint(writer, `{"cursor":"next"}`)
		}, func(t *testing.T, api *Client) {
			_, err := api.ReadEvents(t.Context(), EventQuery{Wait: followWait})
			require.Equal(t, pollDuration > minLongPollWait, err == nil, "polls of %v: %v", pollDuration, err)
		})
	}
}

// Site b is draining, so it is not ready either.
func TestCallsLeaveAFencedSite(t *testing.T) {
	runWithFakeClock(t, false, func(writer http.ResponseWriter, request *http.Request) {
		content, _ := io.ReadAll(request.Body)
		if request.Host == "a1" {
			newUnavailableHandler(reasonFenced, true)(0, writer, request)
			return
		}
		writeFileReceipt(writer, content)
	}, func(t *testing.T, api *Client) {
		for callIndex := range 20 {
			_, err := api.UploadStream(t.Context(), bytes.NewReader([]byte("content")))
			require.Equal(t, callIndex > 0, err == nil, "call %d: %v", callIndex, err)
			time.Sleep(time.Second)
		}
	})
}

func TestSilentNodeHasAtMostOneProbeConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			<-t.Context().Done()
			return nil, t.Context().Err()
		}}
		site := newFakeClockClient(t, transport).sites[0]
		for range 50 {
			<-site.startProbe()
			time.Sleep(probeInterval)
		}
		require.True(t, site.nodes[0].isSilent.Load())
		require.EqualValues(t, 1, dialCount.Load())
	})
}

func TestSlowGatewayErrorsDoNotRestartTheRetryTimeout(t *testing.T) {
	runWithFakeClock(t, false, func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(3 * time.Second)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}, func(t *testing.T, api *Client) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		_, err := api.ReadEvents(ctx, EventQuery{Wait: followWait})
		require.ErrorContains(t, err, "retry timeout")
	})
}

// blockedReader calls onRead, and then blocks until released is closed.
type blockedReader struct {
	onRead   func()
	released <-chan struct{}
}

func (r blockedReader) Read([]byte) (int, error) {
	r.onRead()
	<-r.released
	return 0, io.ErrClosedPipe
}

func TestCanceledUploadStreamReturnsWhileReadBlocks(t *testing.T) {
	t.Parallel()
	readContext, releaseRead := context.WithTimeout(t.Context(), 30*time.Second)
	defer releaseRead()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := newTestClient(t, Options{}, []string{startNode(t, serveReceipt).URL}).UploadStream(ctx, blockedReader{cancel, readContext.Done()})
	require.NoError(t, readContext.Err(), "UploadStream waited for Read")
	require.ErrorIs(t, err, context.Canceled)
}

func TestSlowCallbackIsNoStallOfTheNode(t *testing.T) {
	t.Parallel()
	callbackEnd := make(chan struct{})
	node := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		fmt.Fprintf(writer, "{\"row\":0,%s}\n", formatReceipt("e1", 1))
		_ = http.NewResponseController(writer).Flush()
		select {
		case <-callbackEnd:
			fmt.Fprintf(writer, "{\"row\":1,%s}\n", formatReceipt("e2", 1))
		case <-request.Context().Done():
		}
	})
	client := newTestClient(t, Options{DisableRetries: true}, []string{node.URL})
	require.NoError(t, client.SendBulk(t.Context(), BulkRequest{Rows: make([]BulkRow, 2)}, func(result BulkResult) error {
		if result.RowIndex == 0 {
			time.Sleep(baseIdleTimeout + 3*maxCheckInterval)
			close(callbackEnd)
		}
		return nil
	}))
}

func TestInterimResponsesAreProgressOverHTTP2(t *testing.T) {
	t.Parallel()
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodDelete {
			return
		}
		for startTime := time.Now(); time.Since(startTime) < baseIdleTimeout+3*maxCheckInterval; time.Sleep(time.Second) {
			writer.WriteHeader(http.StatusContinue)
		}
		writer.WriteHeader(http.StatusNoContent)
	}))
	node.EnableHTTP2 = true
	node.StartTLS()
	t.Cleanup(node.Close)
	client := newTestClient(t, Options{DisableRetries: true, Transport: node.Client().Transport}, []string{node.URL})
	require.NoError(t, client.PurgeEnvelope(t.Context(), "e1"))
}

package httpserver

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPermanentRefusalReachesAClientWithASlowBody(t *testing.T) {
	const bodyTimeout = 3 * time.Second
	for _, status := range []int{http.StatusForbidden, http.StatusNotFound, http.StatusConflict, http.StatusGone} {
		t.Run(strconv.Itoa(status), func(t *testing.T) {
			t.Parallel()
			options := newOptions(func(exchange Exchange) { exchange.WriteHeader(status, 0) })
			options.BodyTimeout = bodyTimeout
			_, address := startServer(t, options)
			client := openClient(t, address)
			client.sendText("PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 70\r\n\r\n")
			for range 70 {
				time.Sleep(bodyTimeout / 30)
				client.sendText("x")
			}
			require.Equal(t, strconv.Itoa(status)+" ", client.receiveResponse("PUT"))
		})
	}
}

type countingReader struct {
	reader    io.Reader
	byteCount atomic.Int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	length, err := r.reader.Read(buffer)
	r.byteCount.Add(int64(length))
	return length, err
}

// Go's client continues its body only after a success, as Java's does after any status.
func TestHTTP2StreamIsNotResetWhileItsBodyArrives(t *testing.T) {
	const bodyLength = 8 * streamWindowSize
	options := newOptions(func(exchange Exchange) { exchange.WriteHeader(http.StatusOK, UnknownLength) })
	options.BodyTimeout = time.Hour
	client, baseURL := startHTTP2Server(t, options)
	body := &countingReader{reader: bytes.NewReader(make([]byte, bodyLength))}
	response, err := client.Post(baseURL, "", body)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	require.EqualValues(t, bodyLength, body.byteCount.Load())
}

func TestHTTP2RefusalEndsIfTheClientStopsItsBody(t *testing.T) {
	options := newOptions(func(exchange Exchange) {
		exchange.WriteHeader(http.StatusForbidden, UnknownLength)
		_ = exchange.WriteBody([]byte("refused")) // The client checks it.
	})
	options.BodyTimeout = time.Second
	client, baseURL := startHTTP2Server(t, options)
	client.Timeout = testDeadline
	response, err := client.Post(baseURL, "", bytes.NewReader(make([]byte, 8*streamWindowSize)))
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "refused", string(text))
}

// pacedReader delivers chunkLength bytes per interval.
type pacedReader struct {
	reader      io.Reader
	chunkLength int
	interval    time.Duration
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.interval)
	return r.reader.Read(buffer[:min(len(buffer), r.chunkLength)])
}

func TestHTTP2DiscardsASteadyBodyButNoTrickle(t *testing.T) {
	t.Parallel()
	const bodyTimeout, chunkCount = 16 * time.Second, 1800
	for chunkLength, isDiscarded := range map[int]bool{1: false, 8 << 10: true} {
		t.Run(strconv.Itoa(chunkLength), func(t *testing.T) {
			t.Parallel()
			options := newOptions(func(exchange Exchange) { exchange.WriteHeader(http.StatusOK, UnknownLength) })
			options.BodyTimeout = bodyTimeout
			client, baseURL := startHTTP2Server(t, options)
			body := &countingReader{reader: pacedReader{bytes.NewReader(make([]byte, chunkCount*chunkLength)), chunkLength, 10 * time.Millisecond}}
			response, err := client.Post(baseURL, "", body)
			require.NoError(t, err)
			defer response.Body.Close()
			_, err = io.ReadAll(response.Body)
			require.NoError(t, err)
			require.Equal(t, isDiscarded, body.byteCount.Load() == int64(chunkCount*chunkLength))
		})
	}
}

package httpserver

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIncompleteHTTP2HeadersEndTheConnection(t *testing.T) {
	const preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	options := newOptions(func(exchange Exchange) { exchange.WriteHeader(http.StatusNoContent, 0) })
	options.HeaderTimeout = time.Second
	client, baseURL := startHTTP2Server(t, options)
	for name, test := range map[string]struct {
		input    string
		isClosed bool
	}{
		"no preface":      {"", true},
		"no END_HEADERS":  {preface + "\x00\x00\x01\x01\x01\x00\x00\x00\x01\x82", true},
		"partial payload": {preface + "\x00\x00\x03\x01\x05\x00\x00\x00\x01\x82", true},
		"continuation":    {preface + "\x00\x00\x01\x01\x01\x00\x00\x00\x01\x82" + "\x00\x00\x02\x09\x04\x00\x00\x00\x01\x87\x84", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			configuration := client.Transport.(*http.Transport).TLSClientConfig.Clone()
			configuration.NextProtos = []string{http2Protocol}
			connection, err := tls.Dial("tcp", strings.TrimPrefix(baseURL, "https://"), configuration)
			require.NoError(t, err)
			defer connection.Close()
			_, err = io.WriteString(connection, test.input)
			require.NoError(t, err)
			wait := map[bool]time.Duration{true: 8 * options.HeaderTimeout, false: 2 * options.HeaderTimeout}[test.isClosed]
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(wait)))
			_, err = io.Copy(io.Discard, connection)
			require.Equal(t, test.isClosed, !os.IsTimeout(err), err)
		})
	}
}

func TestBodyBehindAProxyMayPauseLonger(t *testing.T) {
	t.Parallel()
	options := newOptions(func(exchange Exchange) {
		if length, _ := exchange.ReadBody(make([]byte, 1)); length == 1 {
			exchange.WriteHeader(http.StatusNoContent, 0)
		} else {
			exchange.WriteHeader(http.StatusServiceUnavailable, 0)
		}
	})
	options.BodyTimeout = 400 * time.Millisecond
	_, address := startServer(t, options)
	http2Client, http2URL := startHTTP2Server(t, options)
	for url, client := range map[string]*http.Client{"http://" + address: {Transport: &http.Transport{}}, http2URL: http2Client} {
		reader, writer := io.Pipe()
		time.AfterFunc(3*options.BodyTimeout, func() {
			_, err := writer.Write([]byte("x"))
			writer.CloseWithError(err)
		})
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, reader)
		require.NoError(t, err)
		request.Header.Set("X-Forwarded-For", "192.0.2.1")
		response, err := client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusNoContent, response.StatusCode, url)
	}
}

package bench

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func parseResponse(method, text string) (response http.Response, body, unread string, err error) {
	source := bufio.NewReader(strings.NewReader(strings.ReplaceAll(text, "\n", "\r\n")))
	isChunked, err := readResponseHead(source, &response)
	if err != nil {
		return response, "", "", err
	}
	reader := newBodyReader(source, method, &response, isChunked)
	data, err := io.ReadAll(&reader)
	rest, _ := io.ReadAll(source)
	return response, string(data), string(rest), err
}

func TestResponseEndsAtItsFraming(t *testing.T) {
	for name, test := range map[string]struct{ method, text, expectedBody string }{
		"length":     {http.MethodGet, "HTTP/1.1 200 OK\ncontent-length: 4\n\nbody", "body"},
		"chunked":    {http.MethodGet, "HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n2\nbo\n2\ndy\n0\nTrailer: 1\n\n", "body"},
		"head":       {http.MethodHead, "HTTP/1.1 200 OK\nContent-Length: 4\n\n", ""},
		"no content": {http.MethodDelete, "HTTP/1.1 204 No Content\n\n", ""},
	} {
		t.Run(name, func(t *testing.T) {
			_, body, unread, err := parseResponse(test.method, test.text+"next")
			require.NoError(t, err)
			require.Equal(t, test.expectedBody, body)
			require.Equal(t, "next", unread)
			for size := range len(test.text) - 1 {
				_, _, _, err := parseResponse(test.method, test.text[:size])
				require.Error(t, err, "response truncated to %d bytes", size)
			}
		})
	}
}

func TestResponseRetainsTheFieldsThatTheClientReads(t *testing.T) {
	response, body, _, err := parseResponse(http.MethodGet, "HTTP/1.1 503 Unavailable\nretry-after: 2\nContent-Range: bytes 1-2/3\nDate: today\nConnection: close\n\nbody")
	require.NoError(t, err)
	require.Equal(t, http.Response{
		StatusCode: http.StatusServiceUnavailable, ContentLength: -1, Close: true,
		Header: http.Header{"Retry-After": {"2"}, "Content-Range": {"bytes 1-2/3"}},
	}, response)
	require.Equal(t, "body", body)
}

func TestMalformedResponseIsAnError(t *testing.T) {
	for _, text := range []string{"SSH-2.0\n\n", "HTTP/1.1 OK\n\n", "HTTP/1.1 200 OK\nContent-Length: -1\n\n"} {
		_, _, _, err := parseResponse(http.MethodGet, text)
		require.Error(t, err, text)
	}
}

package bench

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParseResponse compares the status and the body with those of net/http, for a response that both accept.
func FuzzParseResponse(f *testing.F) {
	f.Add(uint16(200), "Content-Length: 4", "bodynext")
	f.Add(uint16(503), "Transfer-Encoding: chunked", "2\nbo\n0\nTrailer-Name: 1\n\nnext")
	f.Fuzz(func(t *testing.T, status uint16, header, rest string) {
		text := "HTTP/1.1 " + []string{"200", "204", "206", "503"}[status%4] + " Text\n" + header + "\n\n" + rest
		actual, actualBody, _, actualErr := parseResponse(http.MethodGet, text)
		expected, err := http.ReadResponse(bufio.NewReader(strings.NewReader(strings.ReplaceAll(text, "\n", "\r\n"))), nil)
		if err != nil {
			return
		}
		defer expected.Body.Close()
		// The server never folds a header or sends a bare carriage return.
		isPlain := !strings.ContainsAny(header, "\r\n")
		if expectedBody, err := io.ReadAll(expected.Body); err == nil && actualErr == nil && isPlain {
			require.Equal(t, expected.StatusCode, actual.StatusCode)
			require.Equal(t, string(expectedBody), actualBody)
		}
	})
}

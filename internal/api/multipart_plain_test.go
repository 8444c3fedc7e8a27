package api

import (
	"io"
	"mime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const curlStyleBody = "--test-boundary\r\nContent-Disposition: form-data; name=\"request\"\r\n\r\n{}\r\n" +
	"--test-boundary\r\nContent-Disposition: form-data; name=\"a\"; filename=\"a b.png\"\r\nContent-Type: image/png\r\n\r\n\r\n--\r\n--test-boundary--\r\n"

func collectParts(t *testing.T, source partSource) (parts []testPart) {
	for {
		name, found, err := source.openNextPart()
		require.NoError(t, err)
		if !found {
			return parts
		}
		content, err := io.ReadAll(source)
		require.NoError(t, err)
		parts = append(parts, testPart{name, string(content)})
	}
}

func TestCommonClientsSendPlainParts(t *testing.T) {
	for _, body := range []string{curlStyleBody, encodeMultipart(testPart{"request", "{}"}, testPart{content: "a"})} {
		require.True(t, new(plainParts).splitBody([]byte(body), []byte(testBoundary)))
	}
}

func FuzzPlainParts(f *testing.F) {
	f.Add(curlStyleBody, testBoundary)
	for _, content := range []string{"", "a", "--" + testBoundary + "\r\n", "a\r\n--" + testBoundary + "x", "a\n--" + testBoundary + "\r\n", "\r\n"} {
		f.Add(encodeMultipart(testPart{"request", content}, testPart{`a"b`, content}), testBoundary)
		f.Add(encodeMultipart(testPart{"request", content}, testPart{"a", content}), testBoundary)
	}
	f.Fuzz(func(t *testing.T, body, parameter string) {
		boundary, ok := parsePlainBoundary([]byte(plainMediaTypePrefix + parameter))
		if !ok {
			return
		}
		_, parameters, err := mime.ParseMediaType(plainMediaTypePrefix + parameter)
		require.NoError(t, err)
		require.Equal(t, parameters["boundary"], string(boundary))
		var plain plainParts
		if plain.splitBody([]byte(body), []byte(parameter)) {
			require.Equal(t, collectParts(t, newPartReader(strings.NewReader(body), parameter)), collectParts(t, &plain))
		}
	})
}

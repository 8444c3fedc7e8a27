package api

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

func TestFileRoundTrip(t *testing.T) {
	f := newFixture(t).startServer()
	for _, content := range []string{"", "<html>", strings.Repeat("0123456789", transferBufferSize/4)} {
		hash := computeHash(content)
		path := "/v1/files/" + strings.ToUpper(hash)
		f.sendRequest("GET", path, "", nil).requireProblem(404, problem.NotFound)
		f.sendRequest("PUT", path, content+"x", nil).requireProblem(400, problem.HashMismatch)
		expected := map[string]any{"sha256": hash, "size": float64(len(content)), "durability": "two_site"}
		require.Equal(t, expected, f.sendRequest("PUT", path, content, nil).requireStatus(201).decodeObject())
		require.Equal(t, expected, f.sendRequest("POST", "/v1/files", content, nil).requireStatus(200).decodeObject())

		get, head := f.sendRequest("GET", path, "", nil).requireStatus(200), f.sendRequest("HEAD", path, "", nil).requireStatus(200)
		require.Equal(t, content, get.body)
		require.Equal(t, `"`+hash+`"`, get.header.Get("ETag"))
		require.Equal(t, "application/octet-stream", get.header.Get("Content-Type"))
		require.Equal(t, "nosniff", get.header.Get("X-Content-Type-Options"))
		for _, name := range []string{"Date", "Server-Timing", "X-Request-Id"} {
			head.header[name] = get.header[name]
		}
		require.Equal(t, get.header, head.header)
		f.sendRequest("GET", path, "", withToken(f.otherToken)).requireProblem(404, problem.NotFound)
	}
}

func TestRangeRequests(t *testing.T) {
	f := newFixture(t).startServer()
	path := f.sendRequest("POST", "/v1/files", "0123456789", nil).header.Get("Location")
	for header, expected := range map[string][2]string{
		"bytes=0-0":                      {"0", "bytes 0-0/10"},
		"bytes=2-4":                      {"234", "bytes 2-4/10"},
		"bytes=8-":                       {"89", "bytes 8-9/10"},
		"bytes=-3":                       {"789", "bytes 7-9/10"},
		"bytes=-30":                      {"0123456789", "bytes 0-9/10"},
		"bytes=9-9999999999999999999999": {"9", "bytes 9-9/10"},
	} {
		response := f.sendRequest("GET", path, "", headers{"Range": header}).requireStatus(206)
		require.Equal(t, expected, [2]string{response.body, response.header.Get("Content-Range")})
	}
	for _, header := range []string{"bytes=10-", "bytes=10-20", "bytes=-0"} {
		response := f.sendRequest("GET", path, "", headers{"Range": header})
		response.requireProblem(416, codeRangeNotSatisfiable)
		require.Equal(t, "bytes */10", response.header.Get("Content-Range"))
	}
	for _, header := range []string{"bytes=4-2", "bytes=0-1,3-4", "pages=0-1", "bytes=-", "bytes=+1-2"} {
		require.Equal(t, "0123456789", f.sendRequest("GET", path, "", headers{"Range": header}).requireStatus(200).body)
	}
	f.sendRequest("GET", path, "", headers{"Range": "bytes=0-0", "If-Range": `"other"`}).requireStatus(200)
	f.sendRequest("GET", path, "", headers{"Range": "bytes=0-0", "If-Range": `"` + computeHash("0123456789") + `"`}).requireStatus(206)
}

func TestSuffixRangeOfEmptyFileIsSatisfiable(t *testing.T) {
	f := newFixture(t).startServer()
	path := f.sendRequest("POST", "/v1/files", "", nil).header.Get("Location")
	f.sendRequest("GET", path, "", headers{"Range": "bytes=-5"}).requireStatus(200)
	f.sendRequest("GET", path, "", headers{"Range": "bytes=0-"}).requireProblem(416, codeRangeNotSatisfiable)
}

// syntheticFileStore serves a file of any size that fails after readableSize bytes.
type syntheticFileStore struct {
	*fakeStore
	size, readableSize int64
}

type syntheticFile struct {
	ctx          context.Context
	readableSize int64
}

func (s syntheticFileStore) OpenFile(ctx context.Context, _ ids.FileKey, _ ids.EnvelopeKey) (storeapi.FileReader, int64, error) {
	return fakeFile{io.NewSectionReader(syntheticFile{ctx, s.readableSize}, 0, s.size)}, s.size, nil
}

func (f syntheticFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= f.readableSize {
		return 0, errors.New("private cause")
	}
	return len(buffer), f.ctx.Err()
}

func TestReadErrorBeforeFirstByteIsProblem(t *testing.T) {
	f := newFixture(t)
	f.options.Store = syntheticFileStore{f.store, 10, 0}
	response := f.startServer().sendRequest("GET", documentPath, "", nil)
	require.Equal(t, problem.ReasonFileUnavailable, response.requireProblem(503, problem.Unavailable).Reason)
	require.NotContains(t, response.body, "private")
	require.Empty(t, response.header.Get("ETag"))
}

func TestReadErrorAfterFirstByteAbortsConnection(t *testing.T) {
	f := newFixture(t)
	f.options.Store = syntheticFileStore{f.store, 2 * transferBufferSize, transferBufferSize}
	response, err := f.startServer().client.Do(f.buildRequest(testRequest{method: "GET", path: documentPath}))
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestDeclaredLengthOverLimitIsRefusedBeforeBody(t *testing.T) {
	f := newFixture(t).startServer()
	for path, limit := range map[string]int{"/v1/files": storeapi.MaxFileSize, "/v1/envelopes": maxJSONLength, "/v1/bulk-sends": maxBulkLength} {
		for _, extraLines := range [][]string{nil, {"Expect: 100-continue"}} {
			connection := f.openConnection()
			connection.sendHeader("POST", path, limit+1, extraLines...)
			connection.receiveResponse().requireProblem(413, problem.TooLarge)
		}
	}
}

func TestFileReaderLimitsUndeclaredLength(t *testing.T) {
	source := syntheticFile{t.Context(), 2 * storeapi.MaxFileSize}
	_, err := io.Copy(io.Discard, &fileReader{source: io.NewSectionReader(source, 0, storeapi.MaxFileSize)})
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, &fileReader{source: io.NewSectionReader(source, 0, storeapi.MaxFileSize+1)})
	require.True(t, problem.HasCode(err, problem.TooLarge))
}

func TestTruncatedUploadStoresNothing(t *testing.T) {
	f := newFixture(t).startServer()
	connection := f.openConnection()
	connection.sendHeader("POST", "/v1/files", 10)
	connection.sendText("short")
	require.NoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
	connection.receiveResponse().requireProblem(400, problem.InvalidRequest)
	fileCount, _ := f.store.getCounts()
	require.Equal(t, 1, fileCount)
}

package client

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func serveFileReceipt(_ int, writer http.ResponseWriter, request *http.Request) {
	data, _ := io.ReadAll(request.Body)
	fmt.Fprintf(writer, `{"sha256":"%x","size":%d,"durability":"two_site"}`, sha256.Sum256(data), len(data))
}

func TestUploadIsRepeatedFromTheStart(t *testing.T) {
	for _, size := range []int{0, 100, 3 << 20} {
		node := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
			if index == 0 {
				_, _ = io.CopyN(io.Discard, request.Body, 50)
				panic(http.ErrAbortHandler)
			}
			serveFileReceipt(index, writer, request)
		})
		file, err := NewFileFromReader("f", bytes.NewReader(generateBytes(size)), int64(size))
		require.NoError(t, err)
		receipt, err := newTestClient(t, Options{}, []string{node.URL}).UploadFile(t.Context(), file)
		require.NoError(t, err)
		require.Equal(t, FileReceipt{SHA256: file.SHA256, Size: int64(size), Durability: TwoSite}, receipt)
	}
}

func TestUploadReportsContentErrorsWithoutRetry(t *testing.T) {
	api := newTestClient(t, Options{}, []string{startNode(t, serveFileReceipt).URL})
	for _, size := range []int64{100, 1 << 20} {
		_, err := api.UploadFile(t.Context(), File{Content: strings.NewReader("short"), Size: size})
		require.ErrorContains(t, err, "content ends after 5 of")
		require.False(t, isRetryable(err))
	}
	readError := errors.New("disk failure")
	_, err := api.UploadStream(t.Context(), iotest.ErrReader(readError))
	require.ErrorIs(t, err, readError)
}

func TestUploadStream(t *testing.T) {
	node := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		switch index {
		case 1:
			_, _ = io.CopyN(io.Discard, request.Body, 1) // The receipt is then for other bytes.
		case 2:
			_, _ = io.Copy(io.Discard, request.Body)
			writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
			return
		}
		serveFileReceipt(index, writer, request)
	})
	api := newTestClient(t, Options{}, []string{node.URL})

	receipt, err := api.UploadStream(t.Context(), strings.NewReader("content"))
	require.NoError(t, err)
	require.Equal(t, Hash(sha256.Sum256([]byte("content"))), receipt.SHA256)
	_, err = api.UploadStream(t.Context(), strings.NewReader("content"))
	require.ErrorIs(t, err, ErrVerification)
	_, err = api.UploadStream(t.Context(), strings.NewReader("content"))
	require.True(t, HasCode(err, CodeUnavailable), "a consumed stream must not be sent again: %v", err)
}

func TestDownloadResumesAtItsOffset(t *testing.T) {
	content := generateBytes(200_000)
	node := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		if index == 0 {
			_, _ = writer.Write(content[:70_000])
			abortResponse(writer)
		}
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
	})
	api, hash := newTestClient(t, Options{}, []string{node.URL}), NewFile("", content).SHA256

	var downloaded bytes.Buffer
	byteCount, err := api.DownloadFile(t.Context(), hash, &downloaded)
	require.NoError(t, err)
	require.EqualValues(t, len(content), byteCount)
	require.Equal(t, content, downloaded.Bytes())
	require.Equal(t, "bytes=70000-", node.getRequests()[1].Header.Get("Range"))

	downloaded.Reset()
	_, err = api.DownloadRange(t.Context(), hash, 199_990, 100, &downloaded)
	require.NoError(t, err)
	require.Equal(t, content[199_990:], downloaded.Bytes())

	size, err := api.GetFileSize(t.Context(), hash)
	require.NoError(t, err)
	require.EqualValues(t, len(content), size)
}

func TestDownloadRefusesWrongBytes(t *testing.T) {
	node := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead {
			writer.WriteHeader(http.StatusNotFound)
		}
		_, _ = io.WriteString(writer, "other bytes")
	})
	api, hash := newTestClient(t, Options{}, []string{node.URL}), NewFile("", []byte("content")).SHA256

	_, err := api.DownloadFile(t.Context(), hash, io.Discard)
	require.ErrorIs(t, err, ErrVerification)
	_, err = api.DownloadRange(t.Context(), hash, 2, 20, io.Discard)
	require.ErrorIs(t, err, ErrVerification, "the server ignored the Range header")
	_, err = api.GetFileSize(t.Context(), hash)
	require.True(t, HasCode(err, CodeNotFound), err)
}

func TestDownloadThatBreaksAfterItsLastByteSucceeds(t *testing.T) {
	const content = "lease"
	node := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.Header.Get("Range")+"bytes=0-", "bytes=0-") {
			writeProblem(writer, http.StatusRequestedRangeNotSatisfiable, CodeRangeNotSatisfiable)
			return
		}
		writer.Header().Set("Content-Range", "bytes 0-4/5")
		_, _ = io.WriteString(writer, content)
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	})
	api, fileHash := newTestClient(t, Options{}, []string{node.URL}), NewFile("lease", []byte(content)).SHA256
	var whole strings.Builder
	_, err := api.DownloadFile(t.Context(), fileHash, &whole)
	require.NoError(t, err)
	require.Equal(t, content, whole.String())
	for _, length := range []int64{5, 6} {
		var part strings.Builder
		_, err = api.DownloadRange(t.Context(), fileHash, 0, length, &part)
		require.NoError(t, err)
		require.Equal(t, content, part.String())
	}
}

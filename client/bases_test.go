package client

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// newVersions returns files of which each is a prefix of the next, and the content of the last.
func newVersions(sizes ...int) (versions []File, content []byte) {
	content = make([]byte, slices.Max(sizes))
	_, _ = rand.Read(content) // Never fails.
	for _, size := range sizes {
		versions = append(versions, NewFile("lease.pdf", content[:size]))
	}
	return versions, content
}

type receivedPart struct {
	name string
	size int64
}

func getExpectedPart(file, base File) receivedPart {
	if base.Size == 0 {
		return receivedPart{file.SHA256.String(), file.Size}
	}
	return receivedPart{file.SHA256.String() + "+" + base.SHA256.String(), file.Size - base.Size}
}

func readLastPart(request *http.Request) (last receivedPart) {
	reader, _ := request.MultipartReader()
	for part, err := reader.NextPart(); err == nil; part, err = reader.NextPart() {
		last.name = part.FormName()
		last.size, _ = io.Copy(io.Discard, part)
	}
	return last
}

func TestActionOmitsKnownBase(t *testing.T) {
	versions, content := newVersions(200<<10, 220<<10, 300<<10)
	unrelated, _ := newVersions(310 << 10)
	parts := make(chan receivedPart, 1)
	node := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			writer.Header().Set("Content-Length", strconv.FormatInt(versions[0].Size, 10))
			_, _ = writer.Write(content[:versions[0].Size])
			return
		}
		parts <- readLastPart(request)
		serveReceipt(index, writer, request)
	})
	requireBase := func(client *Client, file, expectedBase File) {
		t.Helper()
		_, err := client.ApplyAction(t.Context(), "e1", ActionRequest{Type: StepSign, Files: []File{file}})
		require.NoError(t, err)
		require.Equal(t, getExpectedPart(file, expectedBase), <-parts)
	}
	newClient := func(options Options) *Client { return newTestClient(t, options, []string{node.URL}) }

	sender := newClient(Options{})
	requireBase(sender, versions[0], File{})
	requireBase(sender.WithToken("other"), versions[1], File{})
	requireBase(sender, versions[1], versions[0])
	requireBase(sender, versions[2], versions[1])
	requireBase(sender, versions[2], File{})
	requireBase(sender, NewFile("same head", slices.Concat(content[:100<<10], content)), File{})

	downloader := newClient(Options{})
	_, err := downloader.DownloadFile(t.Context(), versions[0].SHA256, io.Discard)
	require.NoError(t, err)
	requireBase(downloader, versions[2], versions[0])

	versions[1].Replaces, unrelated[0].Replaces = versions[0].SHA256, versions[0].SHA256
	requireBase(newClient(Options{}), versions[1], versions[0])
	requireBase(newClient(Options{}), unrelated[0], File{})
	requireBase(newClient(Options{BaseCacheSize: -1}), versions[1], File{})
	requireBase(newClient(Options{BaseCacheSize: -1}), versions[2].WithBase(versions[1]), versions[1])
}

func TestUploadFallsBackToWholeFile(t *testing.T) {
	versions, _ := newVersions(100, 130)
	for refusal, status := range map[string]int{
		`"code":"file_not_found"`: 422, `"code":"hash_mismatch"`: 400, `"code":"unavailable","reason":"file_unavailable"`: 503,
	} {
		node := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("base") {
				writer.WriteHeader(status)
				fmt.Fprintf(writer, "{%s}", refusal)
				return
			}
			fmt.Fprintf(writer, `{"sha256":%q,"size":%d}`, versions[1].SHA256, request.ContentLength)
		})
		_, err := newTestClient(t, Options{}, []string{node.URL}).UploadFile(t.Context(), versions[1].WithBase(versions[0]))
		require.NoError(t, err, refusal)
		requests := node.getRequests()
		require.Len(t, requests, 2)
		require.Equal(t, "base="+versions[0].SHA256.String(), requests[0].URL.RawQuery)
		require.EqualValues(t, 30, requests[0].ContentLength)
	}
}

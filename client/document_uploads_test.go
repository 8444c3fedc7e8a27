package client

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkSendRepeatsASingleSiteUploadAfterAFailover(t *testing.T) {
	for durability, expectedUploadCount := range map[Durability]int32{SingleSite: 1, TwoSite: 0} {
		document := NewFile("policy.txt", []byte("policy"))
		serveUpload := func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			fmt.Fprintf(writer, `{"sha256":%q,"size":%d,"durability":%q}`, document.SHA256, document.Size, durability)
		}
		first := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut {
				serveUpload(writer, request)
			} else {
				writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
			}
		})
		var uploadCount atomic.Int32
		second := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodPut:
				uploadCount.Add(1)
				serveUpload(writer, request)
			case uploadCount.Load() < expectedUploadCount:
				writeProblem(writer, http.StatusUnprocessableEntity, CodeFileNotFound)
			default:
				fmt.Fprintf(writer, "{\"row\":0,%s}\n", formatReceipt("e1", 1))
			}
		})
		client := newTestClient(t, Options{}, []string{first.URL}, []string{second.URL})
		var results []BulkResult
		require.NoError(t, client.SendBulk(t.Context(), BulkRequest{Documents: []File{document}, Rows: make([]BulkRow, 1)}, func(result BulkResult) error {
			results = append(results, result)
			return nil
		}), durability)
		require.Len(t, results, 1)
		require.Equal(t, expectedUploadCount, uploadCount.Load(), durability)
	}
}

// The load balancer passes the first two uploads to site a, and all other requests to site b.
func TestBulkSendRepeatsASingleSiteUploadBehindOneLoadBalancer(t *testing.T) {
	document := NewFile("policy.txt", []byte("policy"))
	var uploadCount atomic.Int32
	balancer := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(nodeHeaderName, "b1")
		switch {
		case request.Method == http.MethodPut:
			if uploadCount.Add(1) <= 2 {
				writer.Header().Set(nodeHeaderName, "a1")
			}
			_, _ = io.Copy(io.Discard, request.Body)
			fmt.Fprintf(writer, `{"sha256":%q,"size":%d,"durability":"single_site"}`, document.SHA256, document.Size)
		case uploadCount.Load() <= 2:
			writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
		default:
			fmt.Fprintf(writer, "{\"row\":0,%s}\n", formatReceipt("e1", 1))
		}
	})
	client := newTestClient(t, Options{RetryTimeout: 5 * time.Second}, []string{balancer.URL})
	require.NoError(t, client.SendBulk(t.Context(), BulkRequest{Documents: []File{document}, Rows: make([]BulkRow, 1)}, func(BulkResult) error { return nil }))
	require.EqualValues(t, 3, uploadCount.Load())
}

package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// fakeNode is a ready node that records the API requests that it receives.
type fakeNode struct {
	*httptest.Server
	mutex    sync.Mutex
	requests []*http.Request
}

// startNode serves handle, which gets the index of the request at this node.
func startNode(t *testing.T, handle func(requestIndex int, writer http.ResponseWriter, request *http.Request)) *fakeNode {
	node := &fakeNode{}
	node.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			return
		}
		node.mutex.Lock()
		requestIndex := len(node.requests)
		node.requests = append(node.requests, request)
		node.mutex.Unlock()
		handle(requestIndex, writer, request)
	}))
	t.Cleanup(node.Close)
	return node
}

func (n *fakeNode) getRequests() []*http.Request {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.requests
}

// newTestClient names the sites a and b.
func newTestClient(t *testing.T, options Options, urlsBySite ...[]string) *Client {
	for index, urls := range urlsBySite {
		options.Sites = append(options.Sites, Site{Name: string(rune('a' + index)), URLs: urls})
	}
	client, err := New(options)
	require.NoError(t, err)
	t.Cleanup(client.CloseIdleConnections)
	return client
}

func formatReceipt(envelopeID string, version int) string {
	return fmt.Sprintf(`"envelope_id":%q,"version":%d,"status":"sent","step_hash":%q,"durability":"two_site"`, envelopeID, version, strings.Repeat("ab", 32))
}

func serveReceipt(_ int, writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	fmt.Fprintf(writer, "{%s}", formatReceipt("e1", 2))
}

func writeProblem(writer http.ResponseWriter, status int, code Code) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, `{"code":%q,"detail":"planted","retryable":%t}`, code, status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable)
}

func abortResponse(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).Flush()
	panic(http.ErrAbortHandler)
}

var viewRequest = ActionRequest{Type: StepView, PartyID: "p1"}

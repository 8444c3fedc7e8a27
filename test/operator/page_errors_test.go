package operator_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/server/diagnostics"
)

// openStubbedPage signs in to a page whose status endpoint is the handler that serveStatus holds.
func openStubbedPage(t *testing.T, serveStatus *atomic.Pointer[http.HandlerFunc]) browser {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == diagnostics.StatusPath {
			(*serveStatus.Load())(writer, request)
		} else {
			_ = diagnostics.NewStatusPageRoute().Handlers[http.MethodGet](writer, request)
		}
	}))
	t.Cleanup(server.Close)
	b := startBrowser(t)
	b.openPage(server.URL)
	b.typeKeys("token" + kb.Enter)
	return b
}

func newProblemHandler(status int, detail string) *http.HandlerFunc {
	return new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, `{"detail":"`+detail+`"}`)
	}))
}

func newDegradedReportHandler() *http.HandlerFunc {
	node := diagnostics.NodeReport{
		Name: ids.NewNodeID(ids.SiteA, 1), State: diagnostics.NodeNotReady, Version: "1", DiskFreeBytes: 123_400_000_000, UptimeSeconds: 6000,
		NotReadyReason: "node a1 is degraded: witness_unreachable",
	}
	site := diagnostics.SiteReport{Site: "a", State: storeapi.InSync, Witness: diagnostics.WitnessReachable, Nodes: []diagnostics.NodeReport{node}}
	return new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = api.WriteJSON(writer, diagnostics.Report{ReportedBy: node.Name, Sites: [2]diagnostics.SiteReport{site, site}, Findings: []diagnostics.Finding{}})
	}))
}

func TestPageShowsTheDetailOfARefusal(t *testing.T) {
	t.Parallel()
	const detail = "the node waits for the key changes"
	var serveStatus atomic.Pointer[http.HandlerFunc]
	serveStatus.Store(newProblemHandler(http.StatusServiceUnavailable, detail))
	b := openStubbedPage(t, &serveStatus)
	b.waitForText(detail)
	serveStatus.Store(newDegradedReportHandler())
	b.typeKeys("token" + kb.Enter)
	b.waitForText("Healthy")
	serveStatus.Store(newProblemHandler(http.StatusServiceUnavailable, detail))
	require.NotContains(t, b.waitForText(detail), "does not answer")
}

func TestNewSignInClearsTheRefusalOfAToken(t *testing.T) {
	t.Parallel()
	var serveStatus atomic.Pointer[http.HandlerFunc]
	serveStatus.Store(newProblemHandler(http.StatusUnauthorized, "expired"))
	b := openStubbedPage(t, &serveStatus)
	b.waitForText("The token was refused")
	serveStatus.Store(new(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })))
	b.typeKeys("token" + kb.Enter)
	require.NotContains(t, b.evaluateText("document.body.innerText"), "The token was refused")
}

func TestRowOfADegradedNodeFitsANarrowScreen(t *testing.T) {
	t.Parallel()
	var serveStatus atomic.Pointer[http.HandlerFunc]
	serveStatus.Store(newDegradedReportHandler())
	b := openStubbedPage(t, &serveStatus)
	b.waitForText("witness_unreachable")
	b.runActions(chromedp.EmulateViewport(320, 700))
	require.Equal(t, "true", b.evaluateText(`document.querySelector("table").offsetWidth <= document.querySelector("h3").offsetWidth`))
}

package operator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/prerequisite"
	"serafin.example/store/test/testcluster"
)

// screenshotDirectoryVariable names a directory that receives screenshots of the page.
const screenshotDirectoryVariable = "SERAFIN_TEST_SCREENSHOT_DIR"

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(prerequisite.FindTool(t, "chromium", "chromium-browser", "google-chrome")), chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(testcluster.Timeout),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		// Chromium's sandbox does not work for root.
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopAllocator := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	t.Cleanup(stopAllocator)
	ctx, closeBrowser := chromedp.NewContext(ctx)
	t.Cleanup(closeBrowser)
	return browser{t, ctx}
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func (b browser) evaluateText(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return text
}

func (b browser) waitForText(expected string) string {
	b.t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(100 * time.Millisecond) {
		text := b.evaluateText("document.body.innerText")
		if strings.Contains(text, expected) {
			return text
		}
		require.True(b.t, time.Now().Before(deadline), "the page lacks %q:\n%s", expected, text)
	}
}

// openPage waits for the autofocus, so that the test needs only the keyboard.
func (b browser) openPage(baseURL string) {
	b.runActions(chromedp.Navigate(baseURL + "/status"))
	_, err := chromedp.Run(b.ctx, chromedp.Poll[bool](`document.activeElement.id === "token"`))
	require.NoError(b.t, err)
}

func (b browser) typeKeys(keys string) { b.runActions(chromedp.KeyEvent(keys)) }

// checkLayout requires that the page needs no horizontal scrolling, on a phone and on a desktop.
func (b browser) checkLayout(name string) {
	b.t.Helper()
	for _, width := range []int64{360, 1200} {
		b.runActions(chromedp.EmulateViewport(width, 700))
		require.Equal(b.t, "0", b.evaluateText("document.documentElement.scrollWidth - document.documentElement.clientWidth"), "overflow at width %d", width)
		if directory := os.Getenv(screenshotDirectoryVariable); directory != "" {
			image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
			require.NoError(b.t, err)
			require.NoError(b.t, os.WriteFile(filepath.Join(directory, fmt.Sprint(name, "-", width, ".png")), image, 0o644))
		}
	}
}

func TestPageFollowsFailoverAndCatchUp(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	f := startFixture(t, testcluster.Options{WANBandwidthMbit: 8})
	baseURL := f.GetNode("b1").URL
	page := f.sendRequest("b1", http.MethodGet, "/status", "", "")
	require.Contains(t, page.header.Get("Content-Security-Policy"), "default-src 'none'")
	require.NotContains(t, page.header.Get("Content-Security-Policy"), "unsafe")
	require.Equal(t, page.body, f.sendRequest("a2", http.MethodGet, "/status", "", "").body, "the page itself has no cluster data")

	b.openPage(baseURL)
	b.typeKeys(f.File.Tokens[testcluster.Tenant] + kb.Enter)
	require.NotContains(t, b.waitForText("requires an operator's token"), "Site a")
	b.checkLayout("sign-in")
	b.typeKeys(f.File.OperatorToken + kb.Enter)
	b.waitForText("Healthy")
	b.checkLayout("healthy")
	require.Equal(t, baseURL+"/status", b.evaluateText("location.href"))
	require.Equal(t, baseURL+diagnostics.StatusPath, b.evaluateText(`[...new Set(performance.getEntriesByType("resource").map((entry) => entry.name))]`))
	require.Equal(t, "0", b.evaluateText("localStorage.length + sessionStorage.length + document.cookie.length"))

	createEnvelope(t, f.NewSiteClient("a"))
	f.ApplyFaults("kill a")
	b.waitForText("moved to site b in ")
	// The link needs over a minute for these files, and the test does not wait for the end.
	f.runSerafin("bench", "backlog", "--cluster", f.clusterPath, "--sites", "b", "--retries", "--concurrency", "8", "--files", "4000", "--file-size", "16384", "--changes", "1000")
	require.Contains(t, b.waitForText("Only at this site"), "Site a does not answer")
	b.checkLayout("alone")
	f.ApplyFaults("start a")
	require.Regexp(t, `Catch-up rate\s+.*files/s`, b.waitForText("Time left\nabout "))
	b.checkLayout("catching-up")

	f.ApplyFaults("kill b1")
	b.waitForText("Node b1 does not answer")
	b.checkLayout("stale")
	require.Contains(t, b.evaluateText(`[...document.querySelectorAll("nav a")].map((link) => link.href)`), f.GetNode("b2").URL+"/status")
	b.typeKeys(kb.Tab + kb.Enter)
	b.waitForText("Resume updates")
	b.typeKeys(kb.Tab + kb.Enter)
	require.NotContains(t, b.waitForText("Operator token"), "Site a")
}

func TestPageShowsMarkupAsText(t *testing.T) {
	t.Parallel()
	const markup = `<img src=x onerror="document.title=1"><b>bold</b>`
	node := diagnostics.NodeReport{Name: ids.NewNodeID(ids.SiteA, 1), State: diagnostics.NodeNotReady, NotReadyReason: markup, Version: markup}
	site := diagnostics.SiteReport{Site: markup, State: storeapi.InSync, Witness: markup, Nodes: []diagnostics.NodeReport{node}}
	report := diagnostics.Report{
		ReportedBy: node.Name, Sites: [2]diagnostics.SiteReport{site, site},
		Findings: []diagnostics.Finding{{Severity: diagnostics.SeverityCritical, Summary: markup, Action: markup}},
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == diagnostics.StatusPath {
			_ = api.WriteJSON(writer, report)
		} else {
			_ = diagnostics.NewStatusPageRoute().Handlers[http.MethodGet](writer, request)
		}
	}))
	defer server.Close()
	b := startBrowser(t)
	b.openPage(server.URL)
	b.typeKeys("token" + kb.Enter)
	b.waitForText("Action: " + markup)
	require.Equal(t, "0", b.evaluateText(`document.querySelectorAll("img, b").length`))
	encoded, err := json.Marshal(markup)
	require.NoError(t, err)
	_, err = chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerHTML = "+string(encoded)))
	require.ErrorContains(t, err, "TrustedHTML", "the policy must refuse markup")
}

package operator_test

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/testcluster"
)

// trustCertificate makes the browser accept the public key of certificate.
func trustCertificate(certificate *x509.Certificate) chromedp.ExecAllocatorOption {
	hash := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(hash[:]))
}

func (b browser) waitForStaleReport(headline string) {
	b.t.Helper()
	require.NotContains(b.t, b.waitForText(headline), "Healthy")
	require.NotContains(b.t, b.evaluateText("document.title"), "Healthy")
	require.Equal(b.t, "stale", b.evaluateText(`document.getElementById("report").className`))
}

// TestPageOverHTTPS uses the API's own TLS server, which a local cluster leaves off.
func TestPageOverHTTPS(t *testing.T) {
	t.Parallel()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	serveReport := func(writer http.ResponseWriter, _ *http.Request) error {
		site := diagnostics.SiteReport{State: diagnostics.StateUnreachable, Nodes: []diagnostics.NodeReport{}}
		return api.WriteJSON(writer, diagnostics.Report{Sites: [2]diagnostics.SiteReport{site, site}, Findings: []diagnostics.Finding{{Severity: diagnostics.SeverityCritical}}})
	}
	server := api.NewStartupServer(api.Options{
		TLSConfig: &tls.Config{Certificates: certificateSource.TLS.Certificates, MinVersion: tls.VersionTLS12},
		Routes:    []api.Route{diagnostics.NewStatusPageRoute(), {Pattern: diagnostics.StatusPath, Access: api.AccessPublic, Handlers: map[string]api.Handler{http.MethodGet: serveReport}}},
	}, func() error { return errors.ErrUnsupported })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }() // It ends with Close.
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	b := startBrowser(t, trustCertificate(certificateSource.Certificate()))
	b.openPage("https://" + listener.Addr().String())
	b.typeKeys("token" + kb.Enter)
	b.waitForText("Some requests fail")
}

func TestPageBehindHTTPSProxy(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	nodeURL, err := url.Parse(f.GetNode("a1").URL)
	require.NoError(t, err)
	var isHanging atomic.Bool
	forwarder := http.StripPrefix("/serafin", httputil.NewSingleHostReverseProxy(nodeURL))
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isHanging.Load() {
			<-request.Context().Done()
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	b := startBrowser(t, trustCertificate(proxy.Certificate()))
	b.openPage(proxy.URL + "/serafin")
	b.typeKeys(f.File.OperatorToken + kb.Enter)
	b.waitForText("Healthy")

	t.Log("Space does not pause the page, and an update keeps the selection.")
	b.typeKeys(" ")
	b.evaluateText(`getSelection().selectAllChildren(document.querySelector("h3"))`)
	createEnvelope(t, f.NewSiteClient("a"))
	b.waitForText("Files stored\n1")
	require.Equal(t, "Replication", b.evaluateText("getSelection()"))
	f.ApplyFaults("kill b3")
	b.waitForText("Down at site b: b3")
	require.Equal(t, "Replication", b.evaluateText("getSelection()"))
	f.ApplyFaults("start b3")
	b.waitForText("Healthy")

	b.evaluateText(`document.getElementById("pause").click()`)
	b.waitForStaleReport("Paused")
	b.evaluateText(`document.getElementById("pause").click()`)
	b.waitForText("Healthy")
	isHanging.Store(true)
	b.waitForStaleReport("out of date")
	isHanging.Store(false)
	b.waitForText("Healthy")

	t.Log("The proxy answers 502 for a dead node.")
	f.ApplyFaults("kill a1")
	b.waitForStaleReport("No answer")
}

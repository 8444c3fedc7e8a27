package recovery

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/commanddeadline"
	"serafin.example/store/test/testcluster"
)

func TestFenceNamesTheNodesThatMayStillAcknowledge(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = 4 })
	// Half of a site is not isolated, and a1 cannot tell a kill from a cut.
	f.InjectFaults("kill a3", "kill a4")
	f.WaitUntil("the fence names a3 and a4", func() error {
		output, err := f.runCommand("site", "fence", "a", "--url", f.GetNode("a1").URL, "--retry-timeout", "0")
		require.Error(t, err, output)
		if !strings.Contains(output, "nodes [a3 a4] have not confirmed") {
			return errors.New(output)
		}
		require.Contains(t, output, "outcome_unknown")
		return nil
	})
	f.InjectFaults("start a3")
	f.requireCommand("site", "fence", "a")
	f.WaitForState("b", client.StateAlone)
}

func TestAbandonedFenceWithoutDeadlineDoesNotApplyLater(t *testing.T) {
	f := startFixture(t)
	f.InjectFaults("pause a1")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, f.GetNode("a1").URL+"/v1/admin/site/mode", strings.NewReader(`{"mode":"fenced"}`))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + f.File.OperatorToken}, "Content-Type": {"application/json"}}
	_, err = (&http.Client{Timeout: 100 * time.Millisecond}).Do(request) //nolint:bodyclose // The paused node sends no response.
	require.Error(t, err)
	f.InjectFaults("resume a1")
	require.Never(t, func() bool {
		status, err := f.GetOperator().GetStatus(t.Context(), "a")
		return err == nil && status.Mode == client.ModeFenced
	}, 5*time.Second, probeInterval)
}

func TestAbandonedFenceDoesNotApplyLater(t *testing.T) {
	f := startFixture(t)
	nodeURL, err := url.Parse(f.GetNode("a1").URL)
	require.NoError(t, err)
	relay, heldRequests := httputil.NewSingleHostReverseProxy(nodeURL), make(chan *http.Request, 1)
	// The proxy holds the request that would take effect, as the socket of a paused node does.
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet || request.Header.Get(commanddeadline.HeaderName) == commanddeadline.RequestValue {
			relay.ServeHTTP(writer, request)
			return
		}
		held := httptest.NewRequestWithContext(t.Context(), request.Method, request.URL.Path, strings.NewReader(`{"mode":"fenced"}`))
		held.Header = request.Header.Clone()
		heldRequests <- held
		writer.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	f.WaitUntil("the proxy holds a fence", func() error {
		output, err := f.runCommand("site", "fence", "a", "--url", proxy.URL, "--retry-timeout", "0")
		require.Error(t, err, output)
		if len(heldRequests) == 0 {
			return errors.New(output)
		}
		return nil
	})
	response := httptest.NewRecorder()
	relay.ServeHTTP(response, <-heldRequests)
	require.Contains(t, response.Body.String(), "has passed")
	status, err := f.GetOperator().GetStatus(t.Context(), "a")
	require.NoError(t, err)
	require.Equal(t, client.ModeActive, status.Mode)
}

func TestSecondSiteIsNotFencedWithoutAVerdict(t *testing.T) {
	f := startFixture(t)
	f.requireCommand("site", "fence", "b")
	f.InjectFaults("kill witness", "cut a b")
	f.requireRefusedCommand("503", "site", "fence", "a", "--retry-timeout", "5s")
	status, err := f.GetOperator().GetStatus(t.Context(), "a")
	require.NoError(t, err)
	require.Equal(t, client.ModeActive, status.Mode)
}

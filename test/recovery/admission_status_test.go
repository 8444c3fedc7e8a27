package recovery

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

func (f *fixture) requireMissingDisksAdvice(expectedText string, nodeNames ...string) {
	f.t.Helper()
	for _, name := range nodeNames {
		var output string
		f.WaitUntil(name+" reports "+expectedText, func() error {
			if output, _ = f.runCommand("status", "--url", f.GetNode(name).URL); !strings.Contains(output, expectedText) {
				return fmt.Errorf("the status is %s", output)
			}
			return nil
		})
		require.Contains(f.t, output, `"Missing disks"`)
		require.NotContains(f.t, output, "site fence")
		require.NotContains(f.t, output, "declare-destroyed a")
		require.NotRegexp(f.t, `State +catching_up`, output)
	}
}

func TestStatusNamesWaitingNodesAndMissingDisks(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.signWhileAlone()
	f.InjectFaults("stop a", "unmount a", "start a", "start b")
	f.requireMissingDisksAdvice("CRITICAL node_not_admitted: Running, but not admitted to site a: a1, a2, a3.", "a1", "a2", "b1")
	explanation, _ := f.runCommand("explain", envelopeIDs[0], "--tenant", testcluster.Tenant, "--url", f.GetNode("b1").URL)
	require.Contains(t, explanation, "not admitted to site a: a1, a2, a3.")
	require.NotContains(t, explanation, "declare-destroyed")
	for path, expectedStatus := range map[string]int{"/healthz": http.StatusOK, "/status": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.GetNode("a2").URL+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode, path)
	}

	f.InjectFaults("remount a1", "start a1")
	f.requireMissingDisksAdvice("a2, a3.\n  Action: If this lasts", "a1", "a2", "b1")
	f.InjectFaults("kill a", "kill b", "kill witness", "remount a2", "start a1", "start a2")
	f.requireMissingDisksAdvice("wait for the disks of a3", "a1")
	f.InjectFaults("remount a3", "start a", "start b", "start witness")
	f.requireRecovery()
}

func TestNodeIsNotReadyWhileMostOfItsSiteIsNotAdmitted(t *testing.T) {
	f := startFixture(t)
	f.InjectFaults("kill b", "wipe a1", "wipe a2", "start a1", "start a2")
	f.WaitUntil("a3 fails /readyz", func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.GetNode("a3").URL+"/readyz", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		// The isolation before the start of a1 and a2 has another detail.
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(body), "not admitted") {
			return fmt.Errorf("the answer is %d %s", response.StatusCode, body)
		}
		return nil
	})
}

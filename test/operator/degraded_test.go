package operator_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

// waitForText repeats getText until its result contains expected.
func (f *fixture) waitForText(expected string, getText func() string) {
	f.t.Helper()
	f.WaitUntil("the output contains "+expected, func() error {
		if text := getText(); !strings.Contains(text, expected) {
			return fmt.Errorf("it is %.2000s", text)
		}
		return nil
	})
}

func TestDegradedNodeIsReported(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	f.ApplyFaults("cut a1 b")
	f.WaitForStatus("a", "a1 is degraded", func(status client.SiteStatus) bool {
		return status.NodesDegraded == 1 && slices.Equal(status.DegradedNodes, []string{"a1"})
	})
	f.waitForText("peer_unreachable", func() string {
		return f.sendRequest("a1", http.MethodGet, "/readyz", "", "").body
	})
	f.waitForText(`serafin_degraded{node="a1",site="a"} 1`, func() string {
		return f.sendRequest("a1", http.MethodGet, "/metrics", f.File.OperatorToken, "").body
	})
	f.waitForText("node_degraded: Degraded at site a: a1 (peer_unreachable)", func() string {
		return f.runSerafin("status", "--url", f.GetNode("b1").URL, "--token", f.File.OperatorToken)
	})

	f.ApplyFaults("heal")
	f.WaitForStatus("a", "no node is degraded", func(status client.SiteStatus) bool { return status.NodesDegraded == 0 })
}

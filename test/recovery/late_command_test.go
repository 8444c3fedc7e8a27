package recovery

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/test/testcluster"
)

// requireModeUnavailable sends one request for mode to node.
func (f *fixture) requireModeUnavailable(t *testing.T, node string, mode client.SiteMode) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, f.GetNode(node).URL+"/v1/admin/site/mode", strings.NewReader(`{"mode":"`+string(mode)+`"}`))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + f.File.OperatorToken}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

// requireStableMode first commits a change of the site map, which earlier proposals precede or cannot follow.
func (f *fixture) requireStableMode(t *testing.T, expected client.SiteMode) {
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(t, err)
	require.NoError(t, nodeClient.CancelDecommission(t.Context(), ids.NewNodeID(ids.SiteA, 1)))
	f.WaitForStatus("a", "answers", func(status client.SiteStatus) bool {
		require.Equal(t, expected, status.Mode)
		return true
	})
}

func TestDrainThatGot503DoesNotApplyWhenTheQuorumReturns(t *testing.T) {
	f := startFixture(t)
	f.InjectFaults("pause a2", "pause a3")
	f.requireModeUnavailable(t, "a1", client.ModeDraining)
	f.InjectFaults("resume a2", "resume a3")
	f.requireStableMode(t, client.ModeActive)
}

func TestResumeThatGot503DoesNotEndALaterFence(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = 5 })
	f.InjectFaults("pause a2", "pause a3")
	f.requireModeUnavailable(t, "a1", client.ModeActive)
	f.requireCommand("site", "fence", "a", "--url", f.GetNode("a1").URL)
	f.InjectFaults("resume a2", "resume a3")
	f.requireStableMode(t, client.ModeFenced)
}

// Node a2 alone is no majority, and its call waits in the socket of a1 until the authority of the request has ended.
func TestEndedRecoveryDoesNotApplyAtAResumedNode(t *testing.T) {
	// pauseDuration exceeds the lifetime of a request for recovery.
	const pauseDuration = 3500 * time.Millisecond
	f := startFixture(t)
	envelopeIDs := f.signWhileAlone()
	f.InjectFaults("kill a", "unmount a", "start a1", "start a2", "start b")
	requestRecovery := func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.GetNode("a2").URL+"/v1/admin/site/recover?site=a&confirm_data_loss=true", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+f.File.OperatorToken)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	}
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a2")
	f.InjectFaults("pause a1")
	f.WaitUntil("a2 takes the request", requestRecovery)
	time.Sleep(pauseDuration)
	f.InjectFaults("resume a1", "start a3")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a", "b")
	f.waitForStatusText("nodes [a1 a2 a3] have no usable disk")
}

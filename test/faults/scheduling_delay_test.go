package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// A pause simulates the time for which a node on saturated cores is not scheduled.
func TestSchedulingDelayAtRequestTimeoutCausesNoLongSilence(t *testing.T) {
	knownbug.AllowFailure(t, "K37", `is not less than or equal to "4.25s"`)
	knownbug.AllowFailure(t, "GT8", `is not less than or equal to "4.25s"`)
	// maxSilence is the API's 4 s, plus the allowance of the no_hang check.
	const pauseOffset, schedulingDelay, maxSilence = 3 * time.Second, 1500 * time.Millisecond, 4250 * time.Millisecond
	s := scenario.Start(t)
	s.InjectFaults("hold bulk")
	results := make(chan *history.Operation, 1)
	go func() { results <- s.SendOnce("a1", s.NewUpload(history.NewFile(scenario.SmallFileSize))) }()
	time.Sleep(pauseOffset)
	s.InjectFaults("pause a1")
	time.Sleep(schedulingDelay)
	s.InjectFaults("resume a1")
	upload := <-results
	require.LessOrEqual(t, upload.End-upload.Start, maxSilence, "%s", upload)
	require.Equal(t, http.StatusServiceUnavailable, upload.Status, "%s", upload)
}

// Overload may cause 429 and timeouts, but no answer that reports a failure of nodes.
func TestSaturatedCoreCausesNoLossOfQuorumOrPeer(t *testing.T) {
	knownbug.AllowFailure(t, "K38", "overload was reported as a failure of nodes")
	const clientCount, loadDuration = 2000, 15 * time.Second
	c := testcluster.Start(t, testcluster.Options{Executable: testcluster.GetSingleCoreExecutable(t)})
	options, err := clusterclient.NewOptions(c.File)
	require.NoError(t, err)
	options.Token, options.DisableRetries = c.File.Tokens[testcluster.Tenant], true
	api, err := client.New(options)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), loadDuration)
	defer cancel()
	clients, ctx := errgroup.WithContext(ctx)
	for range clientCount {
		clients.Go(func() error {
			for ctx.Err() == nil {
				receipt, err := api.CreateEnvelope(ctx, client.CreateRequest{
					Parties: workload.NewParties(1), Documents: []client.File{client.NewFile("document", []byte(rand.Text()))},
				})
				if failure, isProblem := errors.AsType[*client.Problem](err); isProblem && failure.Reason == "no_quorum" {
					return err
				}
				if err == nil && receipt.Durability != client.TwoSite {
					return errors.New("a receipt is single_site")
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait(), "overload was reported as a failure of nodes")
}

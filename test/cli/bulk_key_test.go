package cli_test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

// headerTransport sets headers in each request.
type headerTransport struct {
	http.RoundTripper
	headers http.Header
}

func (r headerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	maps.Copy(request.Header, r.headers)
	return r.RoundTripper.RoundTrip(request)
}

func TestBulkSendWithoutItsFirstRowWaitsAfterATakeover(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.Start(t, testcluster.Options{ShardCount: 1}))
	siteA, siteB := w.cluster.NewSiteClient("a"), w.cluster.NewSiteClient("b")
	earlier, err := siteA.CreateEnvelope(t.Context(), newCreateRequest("earlier"))
	require.NoError(t, err)
	w.cluster.WaitUntilHealthy()
	w.cluster.ApplyFaults("cut a witness", "cut a b")
	w.cluster.WaitUntil("site b takes over", func() error {
		_, err := siteB.GetEnvelope(t.Context(), earlier.EnvelopeID)
		return err
	})
	request, ignoreResult := newBulkRequest("bulk", 2), func(client.BulkResult) error { return nil }
	require.NoError(t, siteA.SendBulk(t.Context(), request, ignoreResult))

	resumingClient, err := w.newClient(func(options *client.Options) {
		options.Transport, options.DisableRetries = headerTransport{options.Transport, http.Header{"Serafin-Rows": {"1"}, "Serafin-Tried-Other-Site": {"true"}}}, true
	}).RestrictToSite("b")
	require.NoError(t, err)
	otherRequest := newBulkRequest("bulk", 2)
	otherRequest.Title = "another body"
	waitForProblem := func(description string, isExpected func(*client.Problem) bool) {
		w.cluster.WaitUntil(description, func() error {
			err := resumingClient.SendBulk(t.Context(), otherRequest, func(result client.BulkResult) error {
				require.NotNil(t, result.Problem, "site b has created row %d of another body", result.RowIndex)
				return nil
			})
			require.Error(t, err)
			if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && isExpected(problem) {
				return nil
			}
			return err
		})
	}
	waitForProblem("503 key_in_doubt", func(problem *client.Problem) bool { return problem.Reason == "key_in_doubt" })
	w.cluster.ApplyFaults("heal")
	waitForProblem("422", func(problem *client.Problem) bool { return problem.Code == client.CodeIdempotencyKeyReused })
	require.Zero(t, w.countDuplicates(1+len(request.Rows)))
}

func TestBulkSendWithAPurgedFirstRowWaitsInACut(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.Start(t, testcluster.Options{ShardCount: 1}))
	request := newBulkRequest("bulk", 2)
	// Each call has a new client, which knows of no earlier attempt.
	sendRows := func(site, rows string, handleResult func(client.BulkResult) error) error {
		api, err := w.newClient(func(options *client.Options) {
			options.Transport, options.DisableRetries = headerTransport{options.Transport, http.Header{"Serafin-Rows": {rows}}}, true
		}).RestrictToSite(site)
		require.NoError(t, err)
		return api.SendBulk(t.Context(), request, handleResult)
	}
	var firstID string
	w.cluster.WaitUntil("row 0 has a receipt", func() error {
		// The call fails in any case, because row 1 gets no result.
		if err := sendRows("a", "0", func(result client.BulkResult) error {
			firstID = result.Receipt.EnvelopeID
			return nil
		}); firstID == "" {
			return err
		}
		return nil
	})
	siteA := w.cluster.NewSiteClient("a")
	_, err := siteA.ApplyAction(t.Context(), firstID, client.ActionRequest{Type: client.StepVoid})
	require.NoError(t, err)
	require.NoError(t, siteA.PurgeEnvelope(t.Context(), firstID))
	w.cluster.WaitUntilHealthy()
	w.cluster.ApplyFaults("cut a b")
	w.cluster.WaitUntil("503 key_in_doubt", func() error {
		err := sendRows("b", "0-1", func(result client.BulkResult) error {
			require.NotNil(t, result.Problem, "site b has created row %d, which site a may create too", result.RowIndex)
			return nil
		})
		if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Reason == "key_in_doubt" {
			return nil
		}
		return fmt.Errorf("the bulk send ended with: %w", err)
	})
}

package cli_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

// resumingTransport makes each request select only row 1 and report an attempt at the other site.
type resumingTransport struct{ http.RoundTripper }

func (r resumingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Serafin-Rows", "1")
	request.Header.Set("Serafin-Tried-Other-Site", "true")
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
		options.Transport, options.DisableRetries = resumingTransport{options.Transport}, true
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

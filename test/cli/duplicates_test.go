package cli_test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/test/testcluster"
)

const faultRowCount = 6000

var policyDocument = client.NewFile("policy.pdf", []byte("%PDF policy"))

func startLinkedCluster(t *testing.T) *workspace {
	t.Parallel()
	return newWorkspace(t, testcluster.Start(t, testcluster.Options{RTT: 30 * time.Millisecond}))
}

func newSigner(name string) []client.Party {
	return []client.Party{{ID: "p1", Email: name + "@example.com"}}
}

func newBulkRequest(key string, rowCount int) client.BulkRequest {
	request := client.BulkRequest{IdempotencyKey: key, Title: key, Documents: []client.File{policyDocument}}
	for index := range rowCount {
		request.Rows = append(request.Rows, client.BulkRow{Parties: newSigner(strconv.Itoa(index))})
	}
	return request
}

func newCreateRequest(key string) client.CreateRequest {
	return client.CreateRequest{IdempotencyKey: key, Title: "create", Parties: newSigner(key), Documents: []client.File{policyDocument}}
}

// newClient returns a client whose retries outlast a busy machine.
func (w *workspace) newClient(adjust ...func(*client.Options)) *client.Client {
	options, err := clusterclient.NewOptions(w.cluster.File)
	require.NoError(w.t, err)
	options.Token, options.RetryTimeout = w.cluster.File.Tokens[testcluster.Tenant], testcluster.Timeout
	for _, apply := range adjust {
		apply(&options)
	}
	api, err := client.New(options)
	require.NoError(w.t, err)
	w.t.Cleanup(api.CloseIdleConnections)
	return api
}

// countDuplicates requires that both sites list the same envelopes, with expectedCount distinct pairs of title and signer.
func (w *workspace) countDuplicates(expectedCount int) int {
	w.cluster.WaitUntilHealthy()
	var idsBySite [2][]string
	for index, site := range []string{"a", "b"} {
		api, isListed := w.cluster.NewSiteClient(site), map[string]bool{}
		w.cluster.WaitUntil("a complete list", func() error {
			idsBySite[index] = nil
			for summary, err := range api.IterateEnvelopes(w.t.Context(), client.ListQuery{}) {
				if err != nil {
					return err
				}
				idsBySite[index], isListed[summary.Title+summary.Parties[0].Email] = append(idsBySite[index], summary.ID), true
			}
			return nil
		})
		require.Equal(w.t, expectedCount, len(isListed), "distinct envelopes at site %s", site) //nolint:testifylint // Len would print them all.
	}
	require.Equal(w.t, idsBySite[0], idsBySite[1])
	return len(idsBySite[0]) - expectedCount
}

// sendThroughFault calls startFault while api runs a bulk send and creates and, with includesCommand, `bulk-send` runs. It
// requires that all succeed, and returns the number of their rows and creates.
func (w *workspace) sendThroughFault(api *client.Client, includesCommand bool, startFault func()) int {
	var sentCount atomic.Int64
	var isFaultStarted atomic.Bool
	tasks, ctx := errgroup.WithContext(w.t.Context())
	if includesCommand {
		w.writeFile("staff.csv", generateCSV(faultRowCount))
		command, notes := w.newCommand("bulk-send", "staff.csv", "lease.pdf"), &strings.Builder{}
		command.Stderr = notes
		sentCount.Add(faultRowCount)
		tasks.Go(func() error {
			if err := command.Run(); err != nil {
				return fmt.Errorf("bulk-send: %w: %s", err, notes)
			}
			return nil
		})
		require.Eventually(w.t, func() bool {
			page, _ := api.ListEnvelopes(ctx, client.ListQuery{Limit: 1})
			return len(page.Envelopes) > 0 || ctx.Err() != nil
		}, testcluster.Timeout, time.Millisecond)
	}
	for range 16 {
		tasks.Go(func() (err error) {
			for err == nil && !isFaultStarted.Load() {
				_, err = api.CreateEnvelope(ctx, newCreateRequest(fmt.Sprint(sentCount.Add(1))))
			}
			return err
		})
	}
	streaming, reportStreaming := context.WithCancel(ctx)
	defer reportStreaming()
	sentCount.Add(faultRowCount)
	tasks.Go(func() error {
		return api.SendBulk(ctx, newBulkRequest("bulk", faultRowCount), func(result client.BulkResult) error {
			if result.RowIndex > 0 {
				reportStreaming()
			}
			return nil
		})
	})
	<-streaming.Done()
	startFault()
	isFaultStarted.Store(true)
	require.NoError(w.t, tasks.Wait())
	return int(sentCount.Load())
}

func (w *workspace) setSiteMode(site string, mode client.SiteMode) {
	require.NoError(w.t, w.cluster.GetOperator().SetSiteMode(w.t.Context(), site, mode))
}

func TestFenceMakesNoDuplicates(t *testing.T) {
	w := startLinkedCluster(t)
	sentCount := w.sendThroughFault(w.newClient(), true, func() { w.setSiteMode("a", client.ModeFenced) })
	request, ignoreResult := newBulkRequest("during the fence", 100), func(client.BulkResult) error { return nil }
	require.NoError(t, w.newClient().SendBulk(t.Context(), request, ignoreResult))
	w.setSiteMode("a", client.ModeActive)
	require.NoError(t, w.cluster.NewSiteClient("a").SendBulk(t.Context(), request, ignoreResult))
	require.Zero(t, w.countDuplicates(sentCount+len(request.Rows)))
}

func TestStallMakesNoDuplicates(t *testing.T) {
	for _, duration := range []time.Duration{800 * time.Millisecond, 3 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			w := startLinkedCluster(t)
			require.Zero(t, w.countDuplicates(w.sendThroughFault(w.newClient(), true, func() {
				w.cluster.ApplyFaults("pause a")
				time.Sleep(duration)
				w.cluster.ApplyFaults("resume a")
			})))
		})
	}
}

func TestSiteThatDiesAndRestartsInACutMakesNoDuplicates(t *testing.T) {
	w := startLinkedCluster(t)
	sentCount := w.sendThroughFault(w.newClient(), true, func() { w.cluster.ApplyFaults("kill a") })
	w.cluster.ApplyFaults("cut a b", "start a")
	w.writeFile("new.csv", generateCSV(1))
	w.runText("bulk-send", "new.csv", "lease.pdf", "new.csv", "--title", "new", "--site", "a")
	w.cluster.ApplyFaults("heal")
	require.Zero(t, w.countDuplicates(sentCount+1))
}

func TestIsolatedSiteThatClientsReachMakesNoDuplicates(t *testing.T) {
	w := startLinkedCluster(t)
	// On a busy machine the default timeout could take site a for unreachable.
	api := w.newClient(func(options *client.Options) { options.ProbeTimeout = testcluster.Timeout })
	sentCount := w.sendThroughFault(api, false, func() { w.cluster.ApplyFaults("kill witness", "cut a b") })
	w.cluster.ApplyFaults("heal", "start witness")
	require.Zero(t, w.countDuplicates(sentCount))
}

// A site cannot tell whether its answers still reach the client, which would repeat the same rows at the other site.
func TestBulkSendStopsWhenItsSiteLosesTheOther(t *testing.T) {
	const rowCount = 100_000
	w := startLinkedCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	transport := &singleBulkTransport{cancel: cancel}
	api := w.newClient(func(options *client.Options) {
		transport.RoundTripper, options.Transport, options.ProbeTimeout = options.Transport, transport, testcluster.Timeout
	})
	require.ErrorIs(t, api.SendBulk(ctx, newBulkRequest("bulk", rowCount), func(client.BulkResult) error {
		if !transport.hasResult.Swap(true) {
			w.cluster.ApplyFaults("cut a b")
		}
		return nil
	}), context.Canceled)
}

// singleBulkTransport calls cancel at the first bulk request after a result.
type singleBulkTransport struct {
	http.RoundTripper
	hasResult atomic.Bool
	cancel    context.CancelFunc
}

func (s *singleBulkTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && s.hasResult.Load() {
		s.cancel()
	}
	return s.RoundTripper.RoundTrip(request)
}

func TestRepeatAtTheOtherSiteWaitsInACut(t *testing.T) {
	for firstSite, otherSite := range map[string]string{"a": "b", "b": "a"} {
		t.Run("first at "+firstSite, func(t *testing.T) {
			w, request := startLinkedCluster(t), newBulkRequest("bulk", faultRowCount)
			require.ErrorIs(t, w.cluster.NewSiteClient(firstSite).SendBulk(t.Context(), request, func(client.BulkResult) error { return http.ErrAbortHandler }), http.ErrAbortHandler)
			w.cluster.WaitUntilHealthy()

			// Each repeat has a new client, which knows of no earlier attempt.
			for repeatIndex := range 2 {
				api, err := w.newClient(func(options *client.Options) { options.DisableRetries = true }).RestrictToSite(otherSite)
				require.NoError(t, err)
				resultCount := 0
				_ = api.SendBulk(t.Context(), request, func(client.BulkResult) error {
					if resultCount++; repeatIndex == 0 && resultCount == faultRowCount/2 {
						w.cluster.ApplyFaults("cut a b")
					}
					return nil
				})
			}
			for _, site := range []string{"a", "b"} {
				_, err := w.cluster.NewSiteClient(site).CreateEnvelope(t.Context(), newCreateRequest(site))
				require.NoError(t, err)
			}
			w.cluster.ApplyFaults("heal")
			require.NoError(t, w.newClient().SendBulk(t.Context(), request, func(client.BulkResult) error { return nil }))
			require.Zero(t, w.countDuplicates(faultRowCount+2))
		})
	}
}

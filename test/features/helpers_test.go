// Package features_test checks the application features against clusters of real processes.
package features_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const pollInterval = 50 * time.Millisecond

// fixture is a cluster with a client for each site.
type fixture struct {
	*testcluster.Cluster
	a, b *client.Client
	keys *client.KeySet
}

// startFixture marks the test as parallel. The round trip keeps steps tentative for a noticeable time.
func startFixture(t *testing.T, options testcluster.Options) *fixture {
	t.Parallel()
	options.ShardCount, options.RTT = 4, 10*time.Millisecond
	cluster := testcluster.Start(t, options)
	f := &fixture{Cluster: cluster, a: cluster.NewSiteClient("a"), b: cluster.NewSiteClient("b")}
	var err error
	f.keys, err = f.a.GetKeys(t.Context())
	require.NoError(t, err)
	return f
}

// runAtHomeAndAway runs test twice, with envelopes created at home and used through api.
func (f *fixture) runAtHomeAndAway(t *testing.T, name string, test func(t *testing.T, home, api *client.Client)) {
	t.Run(name+"AtHome", func(t *testing.T) { test(t, f.a, f.a) })
	t.Run(name+"AwayFromHome", func(t *testing.T) { test(t, f.b, f.a) })
}

func (f *fixture) getSiteClients() []*client.Client { return []*client.Client{f.a, f.b} }

func newFile() client.File { return client.NewFile("document.pdf", []byte(rand.Text())) }

func newEmail() string { return strings.ToLower(rand.Text()) + "+tag@example.com" }

// newRequest returns a request with the signers p1, p2 and so on, who have the given orders.
func newRequest(orders ...int) client.CreateRequest {
	request := client.CreateRequest{Title: "Lease", Documents: []client.File{newFile()}}
	for index, order := range orders {
		request.Parties = append(request.Parties, client.Party{ID: fmt.Sprint("p", index+1), Name: "Signer", Email: newEmail(), Order: order})
	}
	return request
}

func newManualRequest(orders ...int) client.CreateRequest {
	request := newRequest(orders...)
	request.SealMode = client.SealManual
	return request
}

func newSign(partyID string) client.ActionRequest {
	return client.ActionRequest{Type: client.StepSign, PartyID: partyID}
}

func newSeal() client.ActionRequest {
	return client.ActionRequest{Type: client.StepSeal, Files: []client.File{newFile()}}
}

func newReassign(partyID, email string) client.ActionRequest {
	return client.ActionRequest{Type: client.StepReassign, PartyID: partyID, Name: "Deputy", Email: email}
}

// createEnvelope applies actions to the new envelope, and returns its id.
func createEnvelope(t *testing.T, api *client.Client, request client.CreateRequest, actions ...client.ActionRequest) string {
	t.Helper()
	receipt, err := api.CreateEnvelope(t.Context(), request)
	require.NoError(t, err)
	for _, action := range actions {
		applyAction(t, api, receipt.EnvelopeID, action)
	}
	return receipt.EnvelopeID
}

func applyAction(t *testing.T, api *client.Client, id string, action client.ActionRequest) client.Receipt {
	t.Helper()
	receipt, err := api.ApplyAction(t.Context(), id, action)
	require.NoError(t, err)
	return receipt
}

func requireCode(t *testing.T, code client.Code, err error) {
	t.Helper()
	require.True(t, client.HasCode(err, code), "expected code %s, got %v", code, err)
}

func requireRejection(t *testing.T, api *client.Client, id string, action client.ActionRequest, code client.Code) {
	t.Helper()
	_, err := api.ApplyAction(t.Context(), id, action)
	requireCode(t, code, err)
}

// applyConcurrently sends the actions at once, alternating between the sites.
func (f *fixture) applyConcurrently(t *testing.T, id string, actions ...client.ActionRequest) (receipts []client.Receipt, failures []error) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for index, action := range actions {
		group.Go(func() {
			receipt, err := f.getSiteClients()[index%2].ApplyAction(t.Context(), id, action)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, err)
			} else {
				receipts = append(receipts, receipt)
			}
		})
	}
	group.Wait()
	return receipts, failures
}

func (f *fixture) getVerifiedRecord(t *testing.T, api *client.Client, id string) *client.Record {
	t.Helper()
	record, err := api.GetEnvelope(t.Context(), id)
	require.NoError(t, err)
	require.NoError(t, record.Verify(f.keys))
	return record
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); !isMet(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// readList returns all pages of a list.
func readList(t *testing.T, api *client.Client, query client.ListQuery) (summaries []client.EnvelopeSummary, isComplete bool) {
	t.Helper()
	for summary, err := range api.IterateEnvelopes(t.Context(), query) {
		if errors.Is(err, client.ErrIncompleteList) {
			return summaries, false
		}
		require.NoError(t, err)
		summaries = append(summaries, summary)
	}
	return summaries, true
}

// readCompleteList repeats a list that is incomplete, as it is while a starved machine delays a lease.
func readCompleteList(t *testing.T, api *client.Client, query client.ListQuery) (summaries []client.EnvelopeSummary) {
	t.Helper()
	waitUntil(t, "the list is complete", func() (isComplete bool) {
		summaries, isComplete = readList(t, api, query)
		return isComplete
	})
	return summaries
}

func getIDs(summaries []client.EnvelopeSummary) (ids []string) {
	for _, summary := range summaries {
		ids = append(ids, summary.ID)
	}
	return ids
}

func requireListed(t *testing.T, api *client.Client, query client.ListQuery, expectedIDs ...string) {
	t.Helper()
	require.ElementsMatch(t, expectedIDs, getIDs(readCompleteList(t, api, query)), "%+v", query)
}

// sendRawRequest returns the status and the problem's detail for a request that the client cannot express.
func (f *fixture) sendRawRequest(t *testing.T, method, path, body string) (status int, detail string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, f.File.Nodes[0].URL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+f.File.Tokens[testcluster.Tenant])
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var problem struct{ Detail string }
	require.NoError(t, json.NewDecoder(response.Body).Decode(&problem))
	return response.StatusCode, problem.Detail
}

// consumer reads the change feed, and fails the test at an event that is repeated or out of order.
type consumer struct {
	cursor string
	events map[string][]client.Event
}

func newConsumer(t *testing.T, api *client.Client, cursor string) *consumer {
	c := &consumer{cursor: cursor, events: map[string][]client.Event{}}
	if cursor == client.CursorNow {
		require.NoError(t, c.readPage(t, api, 0))
	}
	return c
}

func (c *consumer) readPage(t *testing.T, api *client.Client, limit int) error {
	t.Helper()
	page, err := api.ReadEvents(t.Context(), client.EventQuery{Cursor: c.cursor, Limit: limit, Wait: time.Second})
	if err != nil {
		return err
	}
	for _, event := range page.Events {
		require.Equal(t, len(c.events[event.EnvelopeID])+1, event.Version, "event %+v", event)
		c.events[event.EnvelopeID] = append(c.events[event.EnvelopeID], event)
	}
	c.cursor = page.Cursor
	return nil
}

// readUntil returns the events of an envelope once they have reached version.
func (c *consumer) readUntil(t *testing.T, api *client.Client, id string, version int) []client.Event {
	t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); len(c.events[id]) < version; {
		require.NoError(t, c.readPage(t, api, 0))
		require.True(t, time.Now().Before(deadline), "timeout while waiting for version %d of %s", version, id)
	}
	return c.events[id]
}

package virtual

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

type flood struct {
	// requestCount requests exceed the allowance of 2 s.
	requestCount int
	// lookupDuration is the time after which the node knows that a request belongs to the flood.
	lookupDuration time.Duration
	sendRequest    func() error
}

// countRefusals sends all requests at once, and requires that each succeeds or gets 429 without a wait.
func (f flood) countRefusals(t *testing.T) int {
	var refusalCount atomic.Int64
	var requests sync.WaitGroup
	for range f.requestCount {
		requests.Go(func() {
			startTime := time.Now()
			if err := f.sendRequest(); err != nil {
				assert.True(t, client.HasCode(err, client.CodeOverloaded), err)
				assert.Less(t, time.Since(startTime), f.lookupDuration+100*time.Millisecond)
				refusalCount.Add(1)
			}
		})
	}
	requests.Wait()
	return int(refusalCount.Load())
}

func newFloods(t *testing.T, api *client.Client, browser *http.Client) map[string]flood {
	const pageLength = 1000
	ctx, document := t.Context(), client.NewFile("contract.pdf", make([]byte, 64<<10))
	row := client.BulkRow{Parties: []client.Party{{ID: "p1", Name: "Signer", Email: "signer@example.com", Role: client.RoleSigner, Order: 1}}}
	require.NoError(t, api.SendBulk(ctx, client.BulkRequest{Title: "Contract", Documents: []client.File{document}, Rows: slices.Repeat([]client.BulkRow{row}, pageLength)},
		func(client.BulkResult) error { return nil }))
	link, err := api.CreateDownloadLink(ctx, document.SHA256, client.LinkOptions{Lifetime: time.Hour})
	require.NoError(t, err)
	var feedReadCount atomic.Int64
	return map[string]flood{
		"feed": {16, 0, func() error {
			// Equal requests would share one read.
			_, err := api.ReadEvents(ctx, client.EventQuery{Limit: pageLength - int(feedReadCount.Add(1)%16)})
			return err
		}},
		"list": {16, 0, func() error {
			_, err := api.ListEnvelopes(ctx, client.ListQuery{Limit: pageLength})
			return err
		}},
		"empty list": {200, 0, func() error {
			_, err := api.ListEnvelopes(ctx, client.ListQuery{Limit: 1, ExternalID: "absent"})
			return err
		}},
		// Its lookup at both sites may follow a wait of 1 s for the allowance of downloads.
		"unknown file": {200, time.Second + linkRoundTrip + 200*time.Millisecond, func() error {
			if _, err := api.DownloadFile(ctx, client.Hash{}, io.Discard); !client.HasCode(err, client.CodeNotFound) {
				return cmp.Or(err, errors.New("the file exists"))
			}
			return nil
		}},
		"download": {1100, 0, func() error {
			_, err := api.DownloadFile(ctx, document.SHA256, io.Discard)
			return err
		}},
		"download through a link": {1100, 0, func() error {
			status, _, err := fetchLink(browser, link.URL)
			if status == http.StatusTooManyRequests {
				return &client.Problem{Status: status, Code: client.CodeOverloaded}
			}
			assert.Equal(t, http.StatusOK, status)
			return err
		}},
		"upload": {20, 0, func() error {
			_, err := api.UploadFile(ctx, client.NewFile("scan.pdf", append(make([]byte, 1<<20), rand.Text()...)))
			return err
		}},
	}
}

// Work takes no virtual time, so a longer route stands for the delay that the flood would cause.
func TestFloodGets429OnlyWhileAnotherTenantsStepsAreSlow(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		options, err := clusterclient.NewOptions(s.File)
		require.NoError(t, err)
		options.Sites = []client.Site{{Name: "a", URLs: []string{s.GetNode("a1").URL}}}
		options.Token, options.DisableRetries = s.File.Tokens["other"], true
		api, err := client.New(options)
		require.NoError(t, err)
		defer api.CloseIdleConnections()
		floods := newFloods(t, api, newBrowser(s))
		for name, current := range floods {
			require.Zero(t, current.countRefusals(t), "%s without another tenant", name)
		}
		s.InjectFaults("delay a b 100ms")
		var stepCount atomic.Int64
		stopSigner := s.RunInBackground(func(ctx context.Context) {
			for ctx.Err() == nil {
				create := s.SendOnce("a1", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
				if !assert.Equal(t, client.TwoSite, create.Durability, create.String()) {
					return
				}
				stepCount.Add(1)
			}
		})
		for name, current := range floods {
			s.WaitUntil(fmt.Sprintf("a %s request gets 429", name), func() error {
				refusalCount := current.countRefusals(t)
				if require.Less(t, refusalCount, current.requestCount); refusalCount == 0 {
					return errors.New("all requests have succeeded")
				}
				return nil
			})
		}
		stopSigner()
		require.NotZero(t, stepCount.Load())
	})
}

func TestEmptyListsWithAHighLimitAreNoFlood(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		target := history.Target{Tenant: "other", Site: "a", Node: "a1"}
		s.InjectFaults("delay a b 100ms")
		for range 3 {
			var requests sync.WaitGroup
			for range 12 {
				requests.Go(func() {
					list := s.Recorder.ListEnvelopes(t.Context(), target, s.Recorder.NewID(), client.ListQuery{Limit: 1000, ExternalID: "absent"})
					assert.True(t, list.IsSuccess(), list.String())
				})
			}
			requests.Wait()
			// The delay makes this step of another tenant slow.
			s.CreateEnvelope("a1")
		}
	}, useFourShards)
}

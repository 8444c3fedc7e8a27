package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/server/diagnostics"
)

// waitTransport answers each request for a recovery with the waits for the number of earlier requests.
type waitTransport struct {
	listWaits func(pollCount int) []string
	pollCount int
}

func (w *waitTransport) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(map[string][]string{"waits": w.listWaits(w.pollCount)})
	w.pollCount++
	return recorder.Result(), err
}

// runRecovery recovers site a on a virtual clock. report is nil if the status is unavailable.
func runRecovery(t *testing.T, report *diagnostics.Report, listWaits func(pollCount int) []string) (err error) {
	synctest.Test(t, func(t *testing.T) {
		operatorClient, clientErr := client.New(client.Options{
			Sites: []client.Site{{Name: "a", URLs: []string{"http://127.0.0.1"}}}, Token: "operator",
			Transport: &waitTransport{listWaits: listWaits},
		})
		require.NoError(t, clientErr)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		err = SiteOperator{Client: operatorClient, Output: io.Discard, AwaitsRecovery: func(_ context.Context, site ids.Site) bool {
			return report != nil && report.Sites[site].AwaitsRecovery()
		}}.RecoverSite(ctx, "a", false)
	})
	return err
}

func TestRecoveryEndsIfItsWaitsOnlyAlternate(t *testing.T) {
	for name, listWaits := range map[string]func(int) []string{
		"two waits": func(n int) []string { return []string{fmt.Sprintf("a1: shard %d has no leader that serves", n%2)} },
		"gaps":      func(n int) []string { return []string{"a1: shard 0 is comparing its logs with site b"}[:n%2] },
		"ports":     func(n int) []string { return []string{fmt.Sprintf("a2: read tcp 127.0.0.1:%d: reset", 40000+n)} },
	} {
		require.ErrorContains(t, runRecovery(t, nil, listWaits), "has made no progress", name)
	}
}

func TestRecoveryOutlastsItsTimeoutWhileItProgresses(t *testing.T) {
	const pollCount = int(3 * stalledRecoveryTimeout / statusPollInterval)
	for _, format := range []string{"a1: node a1 is merging (%d envelopes compared)", "a1: shard 0 has received %d pages", "a1: %d file groups accept no upload", "a1: shard %d is empty"} {
		require.NoError(t, runRecovery(t, nil, func(n int) []string {
			if n >= pollCount {
				return nil
			}
			return []string{fmt.Sprintf(format, n)}
		}), format)
	}
	require.NoError(t, runRecovery(t, nil, func(n int) (waits []string) {
		for shard := n; shard < pollCount; shard++ {
			waits = append(waits, fmt.Sprintf("a1: shard %d is empty", shard))
		}
		return waits
	}))
}

func TestStalledRecoveryNamesTheRecoveryOfTheOtherSite(t *testing.T) {
	const advice = "run `serafin site recover b`"
	listWaits := func(int) []string {
		return []string{"a1: shard 0 waits for the merge of the quarantined replicas of site b"}
	}
	for _, peer := range []diagnostics.SiteReport{
		{ShardDoubt: "Shard 0 may have restarted on old disks, and waits for `serafin site recover`."},
		{Nodes: []diagnostics.NodeReport{{State: diagnostics.NodeNotAdmitted, NotReadyReason: advice}}},
	} {
		require.ErrorContains(t, runRecovery(t, &diagnostics.Report{Sites: [2]diagnostics.SiteReport{1: peer}}, listWaits), advice)
		require.NotContains(t, runRecovery(t, &diagnostics.Report{Sites: [2]diagnostics.SiteReport{0: peer}}, listWaits).Error(), advice)
	}
}

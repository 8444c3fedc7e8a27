package metrics

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/server/diagnostics"
)

func scrapeSample(t *testing.T, sample *diagnostics.NodeSample) string {
	registry := New(Options{
		Node: ids.NewNodeID(ids.SiteB, 2), GetTraffic: new(transport.Transport).GetTraffic, Admission: admission.NewController(1), SampleNode: func() (*diagnostics.NodeSample, error) { return sample, nil },
		CountUncoveredFileGroups: func(context.Context) int { return 7 },
	})
	response := httptest.NewRecorder()
	require.NoError(t, registry.GetRoute().Handlers[http.MethodGet](response, httptest.NewRequest(http.MethodGet, "/metrics", nil)))
	return response.Body.String()
}

func TestKeyChangeDigestIsExportedExactly(t *testing.T) {
	require.Contains(t, scrapeSample(t, &diagnostics.NodeSample{KeyChangeDigest: 1<<48 - 1}), `serafin_key_changes_digest{node="b2",site="b"} 2.81474976710655e+14`)
}

func TestNodeWithoutMajorityDoesNotReportPeerSiteAsReachable(t *testing.T) {
	const metricName = "serafin_peer_site_reachable"
	require.Contains(t, scrapeSample(t, &diagnostics.NodeSample{SiteNodeCount: 3, SiteNodeUpCount: 2}), metricName)
	require.NotContains(t, scrapeSample(t, &diagnostics.NodeSample{SiteNodeCount: 3, SiteNodeUpCount: 1}), metricName)
}

func TestUncoveredFileGroupsAreExported(t *testing.T) {
	require.Regexp(t, `\nserafin_uncovered_file_groups\{.*\} 7\n`, scrapeSample(t, &diagnostics.NodeSample{}))
}

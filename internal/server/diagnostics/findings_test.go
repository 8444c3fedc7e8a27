package diagnostics

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

var nodeA1, nodeA2 = ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2)

// listFindingsOfSite returns the findings on a cluster of shardCount shards whose other site is unreachable.
func listFindingsOfSite(site SiteReport, shardCount int) []Finding {
	return listClusterFindings(&Report{ShardCount: shardCount, Sites: [2]SiteReport{site, {State: StateUnreachable}}})
}

func TestExpiredCertificateIsCritical(t *testing.T) {
	now := time.Now()
	certificates := map[string]*x509.Certificate{"api.pem": {NotAfter: now.Add(-time.Second)}, "peer.pem": {NotAfter: now.Add(time.Second)}}
	node := NodeReport{Name: nodeA1, State: NodeReady, CertificateReport: newCertificateReport(&config.Certificates{ByFileName: certificates}, now)}
	findings := listFindingsOfSite(SiteReport{Nodes: []NodeReport{node}}, 0)
	require.Equal(t, []string{"certificate_expired", "site_unreachable"}, listCodes(findings))
	require.Equal(t, SeverityCritical, findings[0].Severity)
	require.Contains(t, findings[0].Summary, "api.pem of a1")
}

func TestMixedAPIIssuersAndFailedReloadAreReported(t *testing.T) {
	expiryTimes := map[string]time.Time{"api.pem": time.Now().Add(2 * certificateWarningPeriod)}
	var findings findingList
	findings.addCertificateFindings(map[ids.NodeID]CertificateReport{
		nodeA1: {ExpiryTimes: expiryTimes, HasExternalAPIIssuer: true}, nodeA2: {ExpiryTimes: expiryTimes, ReloadError: "no key"},
	}, time.Now())
	require.Equal(t, []string{"certificate_reload_failed", "certificate_issuers_differ"}, listCodes(findings))
}

func TestMissingFilesAreCriticalAtSiteThatIsAlone(t *testing.T) {
	finding := listFindingsOfSite(SiteReport{State: storeapi.Alone, Owed: Backlog{Files: 1}}, 0)[0]
	require.Equal(t, "files_missing", finding.Code)
	require.Equal(t, SeverityCritical, finding.Severity)
}

func TestRunningNodeWithoutSampleIsNotReportedDown(t *testing.T) {
	sample := &siteSample{Mode: storeapi.ModeActive, UnresponsiveNodes: []ids.NodeID{nodeA1}}
	site := buildSiteReport(ids.SiteA, []config.Node{{ID: nodeA1}}, sample, nil, 1)
	require.Equal(t, NodeUnknown, site.Nodes[0].State)
	require.Equal(t, 1, site.NodesUp)
	codes := listCodes(listFindingsOfSite(site, 1))
	require.Contains(t, codes, "node_unresponsive")
	for _, code := range []string{"node_down", "no_leader", "witness_unreachable"} {
		require.NotContains(t, codes, code)
	}

	sample.DownNodeCount = minQuorumLossCount
	site = buildSiteReport(ids.SiteA, []config.Node{{ID: nodeA1}, {ID: nodeA2}, {ID: nodeA2 + 1}}, sample, nil, 1)
	require.Contains(t, listCodes(listFindingsOfSite(site, 1)), "no_leader")
}

func TestNodeThatCountsAsDownIsStillSampled(t *testing.T) {
	endpoint := transporttest.NewNetwork(t).StartTransport(nodeA1)
	monitor := liveness.New(liveness.Options{Transport: endpoint})
	t.Cleanup(monitor.Close)
	require.False(t, monitor.IsUp(nodeA1))
	s := &Service{options: Options{Transport: endpoint, Liveness: monitor}}
	handleMethod(s, methodSampleNode, transport.ScopeSite, func(struct{}) (*NodeSample, error) {
		return &NodeSample{NodeReport: NodeReport{Name: nodeA1}}, nil
	})
	require.Eventually(t, func() bool {
		return len(callSiteNodes[NodeSample](s, []ids.NodeID{nodeA1}, methodSampleNode, struct{}{})) == 1
	}, 20*time.Second, 10*time.Millisecond)
}

func TestRateIsMeasuredWhileLiveWritesRaiseOwedFiles(t *testing.T) {
	var history backlogHistory
	now, peer := time.Now(), &SiteReport{FilesStored: 1000}
	history.updateEstimate(&SiteReport{State: storeapi.CatchingUp, Owed: Backlog{Files: 1000}}, peer, now)
	site := &SiteReport{State: storeapi.CatchingUp, Owed: Backlog{Files: 1005}, FilesStored: 20}
	history.updateEstimate(site, peer, now.Add(2*time.Second))
	require.Equal(t, &BacklogRate{Files: 10}, site.Rate)
}

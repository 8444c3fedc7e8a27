package diagnostics

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

func TestShardsInDoubtAreCriticalAndDoNotCountAsServing(t *testing.T) {
	site := SiteReport{State: storeapi.Alone, Shards: ShardCounts{Led: 12, InDoubt: 12}}
	report := &Report{ShardCount: 12, Sites: [2]SiteReport{site, {State: StateUnreachable}}}
	report.Findings = listClusterFindings(report)
	require.Equal(t, "shard_in_doubt", report.Findings[0].Code)
	require.Equal(t, SeverityCritical, report.Findings[0].Severity)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	require.Regexp(t, `Serving +0 of 12 shards`, text.String())
}

func TestAdviceSendsTheOperatorToTheOtherSiteBeforeADeclaration(t *testing.T) {
	action := describeSiteRecovery(&SiteReport{Site: "b", State: StateUnreachable}, &SiteReport{Site: "a", State: storeapi.Alone})
	require.Regexp(t, `^Ask a node of site b .* declare-destroyed b`, action)
}

func TestUncoveredGroupsOfAnIntactSiteNameTheDownNodesOfItsPeer(t *testing.T) {
	intact := &SiteReport{Site: "b", Nodes: []NodeReport{{Name: ids.NewNodeID(ids.SiteB, 1), State: NodeReady}}, NodesUp: 1, UncoveredFileGroups: 7}
	var findings findingList
	findings.addSiteFindings(intact, &SiteReport{Site: "a", Nodes: []NodeReport{{Name: nodeA1, State: NodeDown}, {Name: nodeA2, State: NodeDown}}})
	require.Equal(t, []string{"files_uncovered"}, listCodes(findings))
	require.Contains(t, findings[0].Summary, "a1, a2")
	require.NotContains(t, findings[0].Action, "--confirm-data-loss")
}

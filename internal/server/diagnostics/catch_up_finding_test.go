package diagnostics

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

func TestCatchUpFindingNamesDecommissionOnlyIfFilesMayAwaitADownNode(t *testing.T) {
	getFinding := func(change func(site, peer *SiteReport)) Finding {
		site := &SiteReport{Site: "b", State: storeapi.CatchingUp, Owed: Backlog{Files: 5}, hasFileBacklog: true}
		peer := &SiteReport{Site: "a", State: storeapi.CatchingUp, Nodes: []NodeReport{
			{Name: ids.NewNodeID(ids.SiteA, 1), State: NodeReady}, {Name: ids.NewNodeID(ids.SiteA, 2), State: NodeDown},
		}}
		change(site, peer)
		var findings findingList
		findings.addSiteFindings(site, peer)
		require.Equal(t, "catching_up", findings[0].Code)
		return findings[0]
	}
	finding := getFinding(func(site, _ *SiteReport) { site.Owed.Files = 0 })
	require.Regexp(t, "waits for files.*: a2", finding.Summary)
	require.Regexp(t, "'serafin node decommission --confirm-data-loss NODE'.*permanently loses", finding.Action)

	for name, change := range map[string]func(site, peer *SiteReport){
		"no node is down":     func(_, peer *SiteReport) { peer.Nodes[1].State = NodeUnknown },
		"backlog is empty":    func(site, _ *SiteReport) { site.hasFileBacklog = false },
		"files arrive":        func(site, _ *SiteReport) { site.Rate = &BacklogRate{Files: 1} },
		"records are owed":    func(site, _ *SiteReport) { site.Owed.Records = 1 },
		"files count as lost": func(site, _ *SiteReport) { site.FilesLost = 5 },
		"peer has no quorum":  func(site, _ *SiteReport) { site.State = StateAwaitingPeer },
	} {
		require.NotContains(t, getFinding(change).Action, "decommission", name)
	}
}

func TestUncountedFileBacklogIsShownAsOwed(t *testing.T) {
	require.Equal(t, "files, count unknown", formatBacklog(&SiteReport{hasFileBacklog: true}))
	require.Equal(t, "nothing", formatBacklog(&SiteReport{}))
}

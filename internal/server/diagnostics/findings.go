package diagnostics

import (
	"fmt"
	"slices"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

// A disk is nearly full below 1/minFreeDiskDivisor of free space.
const minFreeDiskDivisor = 10

// The actions that the findings on the cluster and on an envelope share.
const (
	actionRestoreQuorum = "Start all nodes of the site, each on its newest disk, and until then send requests to the other site. If disks are lost for good, run 'serafin site recover %s'."
	actionHaltedShard   = "Nothing was overwritten. Keep the logs of both sites, and run 'serafin site recover' for either."
	actionShardInDoubt  = "If this lasts, follow \"Missing disks\", \"Power loss\" or \"Restored site\" in the runbook."
	actionEmptyShard    = "Wait for the rebuild. If it does not start, the other site still lacks files of the lost disks: follow \"Destroyed site\" in the runbook."
	actionConfirmDisk   = "None, if both sites run and reach the witness. Otherwise, only if the witness has the disk on which it last ran, run 'serafin witness confirm-disk'."
	actionMissingDisks  = "If this lasts, follow \"Missing disks\" in the runbook: start each node on its disk, or run 'serafin site recover %s' if disks are lost for good."
	actionAskSite       = "This report cannot tell whether site %s runs. Ask one of its nodes, and start it if it is down."
	actionResumeSite    = "Once the cause is removed, run 'serafin site resume %[1]s', or 'serafin site recover %[1]s' if disks are lost for good."
	actionRestoreSite   = "Ask a node of site %[1]s for its status first. If it answers, restore the link, and declare nothing. Otherwise start the site. " +
		"Only if its disks are lost for good, run 'serafin site declare-destroyed %[1]s'. After that, rebuild it as in \"Destroyed site\" in the runbook."
)

const actionAwaitedFiles = "Keep site %s running, and start those nodes. Only if a node's disk is lost for good, run 'serafin node decommission --confirm-data-loss NODE', " +
	"which permanently loses the files that only that node has. Then follow \"Lost file\" in the runbook."

const actionUncoveredFiles = "Keep the other site running: missing files are fetched from it. If this persists, start the nodes that are down at either site. " +
	"Only if a node's disk is lost for good, run 'serafin node decommission --confirm-data-loss NODE', which permanently loses the files that only that node has."

type findingList []Finding

func (l *findingList) addFinding(severity Severity, code, action, summaryFormat string, arguments ...any) {
	*l = append(*l, Finding{Severity: severity, Code: code, Summary: fmt.Sprintf(summaryFormat, arguments...), Action: action})
}

// sortBySeverity never returns nil, which would be encoded as null.
func (l findingList) sortBySeverity() []Finding {
	sorted := append([]Finding{}, l...)
	slices.SortStableFunc(sorted, func(a, b Finding) int { return strings.Compare(string(a.Severity), string(b.Severity)) })
	return sorted
}

func listClusterFindings(report *Report) []Finding {
	var findings findingList
	a, b := &report.Sites[ids.SiteA], &report.Sites[ids.SiteB]
	if a.State == storeapi.Alone && b.State == storeapi.Alone && a.Mode != storeapi.ModeFenced && b.Mode != storeapi.ModeFenced {
		findings.addFinding(SeverityWarning, "link_down", "Restore the link. The sites then catch up by themselves.",
			"Both sites run, but cannot reach each other. Writes are stored at one site only.")
	}
	findings.addCertificateFindings(report.listCertificateReports(), report.Time)
	findings.addTokenFindings(report)
	for index, site := range []*SiteReport{a, b} {
		peer := &report.Sites[ids.Site(index).GetPeer()]
		findings.addAdmissionFindings(site, report.ShardCount)
		findings.addArchiveFindings(site)
		findings.addErasureFinding(site)
		if site.Shards.AwaitingTakeover > 0 && site.Mode != storeapi.ModeFenced && (peer.Shards.Led == 0 || peer.Mode == storeapi.ModeFenced) {
			findings.addFinding(SeverityCritical, "no_takeover", describeSiteRecovery(peer, site),
				"Site %s has not taken over %d of %d shards. There, open envelopes whose home is site %s answer 503.", site.Site, site.Shards.AwaitingTakeover, report.ShardCount, peer.Site)
		}
		switch {
		case site.State == StateUnreachable && peer.Mode == storeapi.ModeFenced:
			findings.addFinding(SeverityWarning, "site_unreachable", describeSiteRecovery(site, peer), summaryHiddenByFence, peer.Site, site.Site)
		case site.State == StateUnreachable:
			findings.addFinding(SeverityWarning, "site_unreachable", describeSiteRecovery(site, peer),
				"Site %s does not answer. Writes are stored at one site only.", site.Site)
		case site.Mode == storeapi.ModeFenced:
			findings.addFinding(SeverityCritical, "site_fenced", describeSiteRecovery(site, peer), "Site %s is fenced and refuses requests.", site.Site)
			findings.addShardFindings(site, report.ShardCount)
			findings.addNodeFindings(site)
			findings.addSiteFindings(site, peer)
		default:
			findings.addShardFindings(site, report.ShardCount)
			findings.addNodeFindings(site)
			findings.addDegradedFinding(site)
			findings.addWitnessFindings(site)
			findings.addSiteFindings(site, peer)
		}
	}
	if a.State == storeapi.CatchingUp && len(findings) == 0 {
		findings.addFinding(SeverityWarning, "catching_up", "None.", "The sites are resuming synchronous replication.")
	}
	findings.addProgramFindings(report)
	findings.addMergeFindings(report)
	findings.addRestoreFinding(report)
	return findings.sortBySeverity()
}

func (l *findingList) addShardFindings(site *SiteReport, shardCount int) {
	shards := site.Shards
	if shards.Led < shardCount && !mayHideLeaders(len(site.listNodes(NodeUnknown)), len(site.Nodes)-site.NodesUp) {
		l.addFinding(SeverityCritical, "no_leader", describeQuorumRecovery(site), "%d of %d shards have no leader at site %s.", shardCount-shards.Led, shardCount, site.Site)
	} else if site.unwritableFileGroups > 0 {
		l.addFinding(SeverityCritical, "files_unwritable", "Start the nodes that are down, or decommission them.",
			"%d file groups have fewer than two running nodes at site %s. Writes with their files fail, and can delay other writes at both sites.", site.unwritableFileGroups, site.Site)
	}
	if shards.Halted > 0 {
		first := site.HaltedShards[0]
		l.addFinding(SeverityCritical, "shard_halted", actionHaltedShard, "%d of %d shards have halted at site %s. Shard %d: %s.", shards.Halted, shardCount, site.Site, first.Shard, first.Reason)
	}
	if shards.InDoubt > 0 {
		l.addFinding(SeverityCritical, "shard_in_doubt", actionShardInDoubt, "%d of %d shards at site %s answer 503 for envelopes that may lack steps. %s", shards.InDoubt, shardCount, site.Site, site.ShardDoubt)
	}
	if shards.Empty > 0 {
		l.addFinding(SeverityCritical, "shard_empty", actionEmptyShard, "%d of %d shards are empty at site %s, and await a copy from the other site.", shards.Empty, shardCount, site.Site)
	}
	if site.State == storeapi.Alone && site.Mode != storeapi.ModeFenced && shards.Granted < shards.Detached {
		l.addFinding(SeverityCritical, "no_grant", "Restore the link, the other site or the witness. If the other site runs and has the grants, send requests there.",
			"%d of %d shards at site %s have no grant from the witness. There, envelopes that were open before the outage answer 503.", shards.Detached-shards.Granted, shardCount, site.Site)
	}
}

func (l *findingList) addNodeFindings(site *SiteReport) {
	var downNodes, fullNodes []string
	for _, node := range site.Nodes {
		if node.State == NodeDown {
			downNodes = append(downNodes, node.Name.String())
		} else if node.DiskFreeBytes < node.DiskTotalBytes/minFreeDiskDivisor {
			fullNodes = append(fullNodes, node.Name.String())
		}
	}
	if len(downNodes) > 0 {
		l.addFinding(SeverityWarning, "node_down", "Start the node, on an empty data directory if its disk is lost. If the machine is lost, add another and decommission this one.", "Down at site %s: %s.", site.Site, strings.Join(downNodes, ", "))
	}
	if names := site.listNodes(NodeUnknown); len(names) > 0 {
		l.addFinding(SeverityWarning, "node_unresponsive", "Repeat the query. If this lasts, check the load and the disk of the machine.",
			"Running at site %s, but too slow for this report: %s. The site's figures are incomplete.", site.Site, formatNodeNames(names))
	}
	if len(fullNodes) > 0 {
		l.addFinding(SeverityWarning, "disk_nearly_full", "Enlarge the disk, or add nodes with 'serafin node add'.",
			"Less than %d%% of the disk is free on %s.", 100/minFreeDiskDivisor, strings.Join(fullNodes, ", "))
	}
}

func (l *findingList) addWitnessFindings(site *SiteReport) {
	if count := len(site.listNodes(NodeUnknown)); count > 0 && count == site.NodesUp {
		return // No node has reported its view of the witness.
	}
	switch site.Witness {
	case WitnessUnreachable:
		l.addFinding(SeverityWarning, "witness_unreachable", "Start the witness, or restore the route to it.", "Site %s cannot reach the witness, so it cannot take over from the other site.", site.Site)
	case WitnessRecovering:
		l.addFinding(SeverityWarning, "witness_recovering", actionConfirmDisk, "The witness has restarted, and cannot grant site %s a handoff yet.", site.Site)
	}
}

// isFileFetchStalled reports whether only files are owed, of which none counts as lost or is known to arrive.
func (s *SiteReport) isFileFetchStalled() bool {
	return s.State == storeapi.CatchingUp && s.hasFileBacklog && s.Owed.Records == 0 && s.FilesLost == 0 && s.Rate == nil
}

func (l *findingList) addSiteFindings(site, peer *SiteReport) {
	if site.Mode == storeapi.ModeDraining {
		l.addFinding(SeverityWarning, "site_draining", fmt.Sprintf("After the maintenance, run 'serafin site resume %s'.", site.Site), "Site %s is draining.", site.Site)
	}
	if len(site.stalledNodes) > 0 {
		l.addFinding(SeverityCritical, "file_channel_stalled", "Check the firewalls and proxies between the sites. To accept uploads meanwhile, cut the link completely.",
			"Site %s answers heartbeats, but no file transfer of %s. Uploads and writes with new files fail there.", peer.Site, formatNodeNames(site.stalledNodes))
	}
	if site.Owed.Files > 0 && site.State == storeapi.Alone {
		l.addFinding(SeverityCritical, "files_missing", describeSiteRecovery(peer, site),
			"Site %s lacks up to %d files that only site %s has. They and their envelopes answer 503.", site.Site, site.Owed.Files, peer.Site)
	} else if downNodes := peer.listNodes(NodeDown); len(downNodes) > 0 && site.isFileFetchStalled() {
		l.addFinding(SeverityWarning, "catching_up", fmt.Sprintf(actionAwaitedFiles, peer.Site),
			"Site %s waits for files. If this lasts and its count of stored files does not rise, their only copies may be on the nodes that are down at site %s: %s.",
			site.Site, peer.Site, formatNodeNames(downNodes))
	} else if site.Owed != (Backlog{}) {
		l.addFinding(SeverityWarning, "catching_up", "Keep the other site running: it has the only copy of what is owed.", "Site %s has not caught up with the other site.", site.Site)
	}
	if site.Audit != nil && site.Audit.MissingFileCount > 0 {
		l.addFinding(SeverityCritical, "files_unavailable", actionUncoveredFiles,
			"Site %s lacks %d files that envelopes list, and could not fetch them. Nodes that are down may have the only copies.", site.Site, site.Audit.MissingFileCount)
	} else if downNodes := peer.listNodes(NodeDown); site.UncoveredFileGroups > 0 && len(downNodes) > 0 && site.NodesUp == len(site.Nodes) {
		l.addFinding(SeverityWarning, "files_uncovered", fmt.Sprintf("Keep both sites running, and start the nodes that are down at site %s.", peer.Site),
			"Site %s has not verified %d file groups against site %s, where nodes are down: %s.", site.Site, site.UncoveredFileGroups, peer.Site, formatNodeNames(downNodes))
	} else if site.UncoveredFileGroups > 0 {
		l.addFinding(SeverityWarning, "files_uncovered", actionUncoveredFiles,
			"Site %s may lack files of %d file groups, until it has compared them with the other site.", site.Site, site.UncoveredFileGroups)
	}
	if site.FilesLost > 0 {
		l.addFinding(SeverityCritical, "files_lost", fmt.Sprintf("Upload the files again, or run 'serafin site accept-lost-files %s'.", site.Site),
			"Site %s has found %d files of which neither site has an intact copy.", site.Site, site.FilesLost)
	}
	switch {
	case site.SingleHostGroups > 0:
		l.addFinding(SeverityWarning, "shared_host", "The site separates them by itself while all its nodes are up. If it has fewer than three hosts with free space, add one with 'serafin node add'.",
			"%d shards and file groups at site %s have a write quorum or half of their voters on one host, whose failure can stop them or lose single_site writes.", site.SingleHostGroups, site.Site)
	case site.SingleRackGroups > 0:
		l.addFinding(SeverityWarning, "shared_rack", "The site spreads them by itself while all its nodes are up. If it has only two nodes outside its largest rack, add a third with 'serafin node add'.",
			"%d shards at site %s would stop with one rack.", site.SingleRackGroups, site.Site)
	case site.TwoHostGroups > 0:
		l.addFinding(SeverityWarning, "shared_host", "The site spreads them by itself as far as no rack gets three of five replicas. Give two racks a second host with 'serafin node add'.",
			"%d shards at site %s survive one host or rack, but would stop with two hosts.", site.TwoHostGroups, site.Site)
	}
	if site.UnderReplicated > 0 {
		l.addFinding(SeverityWarning, "under_replicated", "Repair runs by itself while three nodes of the site are up. Stop no further node of the site until it ends.",
			"%d shards and file groups lack a current copy at site %s.", site.UnderReplicated, site.Site)
	}
}

package diagnostics

import (
	"cmp"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/coordinator"
)

func (s *Service) getReport() *Report {
	shared, _, _ := s.reportCalls.Do("", func() (any, error) {
		report := s.collectReport()
		// A rate needs an earlier measurement, which the first request for a while has to wait for.
		if s.histories[ids.SiteA].needsSecondMeasurement() || s.histories[ids.SiteB].needsSecondMeasurement() {
			time.Sleep(minRateWindow)
			report = s.collectReport()
		}
		return report, nil
	})
	return shared.(*Report)
}

func (s *Service) collectReport() *Report {
	now := time.Now()
	samples := callBothSites(s, methodSampleSite, struct{}{}, nodeCallTimeout, s.sampleOwnSite)
	report := &Report{Time: now.UTC().Truncate(time.Second), ReportedBy: s.self, VersionReport: s.getVersionReport(), ShardCount: s.options.ShardCount}
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		report.Sites[site] = buildSiteReport(site, s.options.Members.GetRoster(site).Nodes, samples[site], samples[site.GetPeer()], report.ShardCount)
	}
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		s.histories[site].updateEstimate(&report.Sites[site], &report.Sites[site.GetPeer()], now)
	}
	s.markWaitingNodes(report.Sites[:]...)
	s.markDegradedNodes(report)
	report.Findings = listClusterFindings(report)
	return report
}

// buildSiteReport takes nil for the sample of a site that did not answer.
func buildSiteReport(site ids.Site, members []config.Node, own, peer *siteSample, shardCount int) SiteReport {
	report := SiteReport{Site: site.String(), State: StateUnreachable}
	var conditions []shard.Condition
	isWitnessRecovering := false
	for _, member := range members {
		node := NodeReport{Name: member.ID, State: NodeUnknown}
		if own != nil {
			if !slices.Contains(own.UnresponsiveNodes, member.ID) {
				node.State = NodeDown
			}
			if sample := own.findNode(member.ID); sample != nil {
				node, conditions = sample.NodeReport, append(conditions, sample.Conditions...)
				report.Audit = cmp.Or(report.Audit, sample.Audit)
				report.WitnessCertificates = cmp.Or(report.WitnessCertificates, sample.WitnessCertificates)
				report.ExpiringTokens = auth.SelectEarliestTokens(append(report.ExpiringTokens, sample.ExpiringTokens...))
				if sample.IsFileChannelStalled {
					report.stalledNodes = append(report.stalledNodes, member.ID)
				}
				isWitnessRecovering = isWitnessRecovering || sample.Witness == WitnessRecovering
			}
		}
		node.Rack, node.APIAddress = member.Rack, member.APIAddress
		report.Nodes = append(report.Nodes, node)
	}
	slices.SortFunc(report.Nodes, func(a, b NodeReport) int { return cmp.Compare(a.Name, b.Name) })
	if own == nil {
		report.Erasure = buildErasureReport(&report, nil, shardCount, time.Now())
		return report
	}
	status := coordinator.ComputeSiteStatus(own.listSummaries(), peer.listSummaries(), shardCount)
	report.State, report.Mode, report.NodesUp = status.State, own.Mode, status.NodesUp+len(own.UnresponsiveNodes)
	report.Witness = getWitnessState(status.WitnessReachable, isWitnessRecovering)
	report.Shards, report.HaltedShards = CountShards(conditions)
	slices.SortFunc(report.HaltedShards, func(a, b HaltedShard) int { return cmp.Compare(a.Shard, b.Shard) })
	report.ShardDoubt = describeFirstDoubt(conditions)
	report.MergeReport = SumMergeReports(own.Nodes...)
	report.BackupReport = combineBackupReports(own.Nodes)
	report.Archive = sumArchiveStatuses(own.Nodes, shardCount)
	report.Owed = Backlog{Records: status.RecordsOwed, Files: status.FilesOwed, Bytes: status.BytesOwed}
	report.hasFileBacklog = slices.ContainsFunc(conditions, func(condition shard.Condition) bool {
		return condition.Summary.GetHeader().GetOwed().GetRecordCount() > 0
	})
	report.FilesStored, report.FilesLost, report.UnderReplicated = status.FilesStored, status.FilesLost, status.UnderReplicated
	report.UncoveredFileGroups, report.SingleHostGroups, report.SingleRackGroups = own.UncoveredFileGroups, own.SingleHostGroups, own.SingleRackGroups
	report.TwoHostGroups = own.TwoHostGroups
	report.unwritableFileGroups = own.UnwritableFileGroups
	report.MovingShards, report.MovingFileGroups, report.GCRoundsCompleted = own.MovingShards, own.MovingFileGroups, own.GCRoundsCompleted
	if report.State == storeapi.CatchingUp {
		report.State = refineCatchingUp(own, peer, shardCount)
	}
	report.isArchiveDetached = (report.Archive == nil || report.Archive.Attachment == nil) && peer.knowsPeerArchive() || report.Archive != nil && report.Archive.AwaitedArchiveID != ""
	report.Erasure = buildErasureReport(&report, own.Nodes, shardCount, time.Now())
	return report
}

// refineCatchingUp separates the cases of service.CatchingUp in which no catch-up can finish.
func refineCatchingUp(own, peer *siteSample, shardCount int) storeapi.SiteState {
	switch {
	case own.lacksLeaders(shardCount):
		return StateNoQuorum
	case len(own.Nodes) > 0 && !slices.ContainsFunc(own.Nodes, func(node *NodeSample) bool { return !node.IsPeerSiteGone }):
		return storeapi.Alone
	case peer.lacksLeaders(shardCount):
		return StateAwaitingPeer
	default:
		return storeapi.CatchingUp
	}
}

// minQuorumLossCount is the number of down nodes that can leave a shard without a quorum.
const minQuorumLossCount = 2

// mayHideLeaders reports whether shards without a known leader are probably led by unresponsive nodes.
func mayHideLeaders(unresponsiveCount, downCount int) bool {
	return unresponsiveCount > 0 && downCount < minQuorumLossCount
}

func (s *siteSample) lacksLeaders(shardCount int) bool {
	var conditions []shard.Condition
	for _, node := range s.Nodes {
		conditions = append(conditions, node.Conditions...)
	}
	counts, _ := CountShards(conditions)
	return counts.Led < shardCount && !mayHideLeaders(len(s.UnresponsiveNodes), s.DownNodeCount)
}

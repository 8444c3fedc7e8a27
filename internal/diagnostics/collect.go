package diagnostics

import (
	"cmp"
	"slices"
	"time"

	"serafin.example/store/internal/config"
	"serafin.example/store/internal/coordinator"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/shard"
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
	samples := callBothSites(s, methodSampleSite, struct{}{}, nodeCallTimeout, s.sampleSite)
	report := &Report{Time: now.UTC().Truncate(time.Second), ReportedBy: s.self, ShardCount: s.options.ShardCount}
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		report.Sites[site] = buildSiteReport(site, s.options.Members.GetRoster(site).Nodes, samples[site], samples[site.GetPeer()], report.ShardCount)
	}
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		s.histories[site].updateEstimate(&report.Sites[site], &report.Sites[site.GetPeer()], now)
	}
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
			node.State = NodeDown
			if sample := own.findNode(member.ID); sample != nil {
				node, conditions = sample.NodeReport, append(conditions, sample.Conditions...)
				isWitnessRecovering = isWitnessRecovering || sample.Witness == WitnessRecovering
			}
		}
		node.Rack, node.APIAddress = member.Rack, member.APIAddress
		report.Nodes = append(report.Nodes, node)
	}
	slices.SortFunc(report.Nodes, func(a, b NodeReport) int { return cmp.Compare(a.Name, b.Name) })
	if own == nil {
		return report
	}
	status := coordinator.ComputeSiteStatus(own.listSummaries(), peer.listSummaries(), shardCount)
	report.State, report.Mode, report.NodesUp = status.State, own.Mode, status.NodesUp
	report.Witness = getWitnessState(status.WitnessReachable, isWitnessRecovering)
	report.Shards, report.HaltedShards = CountShards(conditions)
	slices.SortFunc(report.HaltedShards, func(a, b HaltedShard) int { return cmp.Compare(a.Shard, b.Shard) })
	report.Owed = Backlog{Records: status.RecordsOwed, Files: status.FilesOwed, Bytes: status.BytesOwed}
	report.FilesStored, report.FilesLost, report.UnderReplicated = status.FilesStored, status.FilesLost, status.UnderReplicated
	report.MovingShards, report.MovingFileGroups, report.GCRoundsCompleted = own.MovingShards, own.MovingFileGroups, own.GCRoundsCompleted
	return report
}

package diagnostics

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/buildinfo"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/merge"
	"serafin.example/store/internal/store/audit"
	"serafin.example/store/internal/store/coordinator"
	"serafin.example/store/internal/store/erasure"
)

// NodeSample is what one node knows about itself and its share of the site. The shares of all live
// nodes add up to the site's figures.
type NodeSample struct {
	NodeReport
	// Conditions has one element per shard that the node leads.
	Conditions           []shard.Condition
	FilesStored          int64
	Quarantine           merge.Inventory
	UnderReplicated      int
	LostFiles            []ids.FileKey
	IsLostFileReferenced bool
	KeyChangeDigest      uint64
	// IsFileChannelStalled means that the other site is up, but answers none of this node's file transfers.
	IsFileChannelStalled bool
	// Audit is nil unless the node leads the site map.
	Audit   *audit.Status
	Backup  BackupReport
	Erasure erasure.Status
	// Archive is nil if the site has none.
	Archive *archiveapi.Status
	// ArchiveView is nil for a node of release 0.3.
	ArchiveView *archiveapi.NodeView
	// WitnessCertificates is nil unless the witness has answered.
	WitnessCertificates *CertificateReport
	ExpiringTokens      []auth.ExpiringToken

	// The remaining fields are this node's view of its site.
	Mode                           storeapi.SiteMode
	IsPeerSiteGone                 bool
	SiteNodeCount, SiteNodeUpCount int
	SiteNodeDegradedCount          int
	GCRoundsCompleted              uint64
}

// siteSample holds the samples of the nodes of one site that answered.
type siteSample struct {
	Nodes                          []*NodeSample
	Mode                           storeapi.SiteMode
	MovingShards, MovingFileGroups int
	UncoveredFileGroups            int
	UnwritableFileGroups           int
	SingleRackGroups               int
	SingleHostGroups               int
	TwoHostGroups                  int
	GCRoundsCompleted              uint64
	// UnresponsiveNodes answer heartbeats, but sent no sample. DownNodeCount counts the other nodes without one.
	UnresponsiveNodes []ids.NodeID
	DownNodeCount     int
}

// getUsableSize leaves out the file system's reserved blocks, as the percentage of df does.
func getUsableSize(disk vfs.DiskUsage) uint64 { return disk.UsedBytes + disk.AvailBytes }

// SampleNode asks only the nodes with which this one shares file groups. It blocks for about a second at most.
func (s *Service) SampleNode() (*NodeSample, error) {
	ctx, cancel := context.WithTimeout(context.Background(), nodeCallTimeout)
	defer cancel()
	options, siteMap := &s.options, s.options.SiteMap.GetMap()
	witnessCertificates := make(chan *CertificateReport, 1)
	go func() { witnessCertificates <- s.fetchWitnessCertificates(ctx) }()
	isChannelStalled := make(chan bool, 1)
	go func() { isChannelStalled <- options.Files.IsPeerChannelStalled(ctx) }()
	conditions, err := options.Shards.GetConditions(ctx)
	if err != nil {
		return nil, err
	}
	disk, err := options.FS.GetDiskUsage(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	removedNodes := siteMap.GetRemovedNodes()
	for _, condition := range conditions {
		condition.Summary.Header.ReportRemovedSources(removedNodes)
	}
	stats := options.Files.GetStats()
	sample := &NodeSample{
		NodeReport: NodeReport{
			Name: s.self, State: NodeReady, Version: buildinfo.GetVersion(), UptimeSeconds: int64(time.Since(s.startTime).Seconds()),
			Witness: getWitnessState(options.Witness.IsReachable(), options.Witness.IsRecovering()), ShardsLed: len(conditions),
			DiskFreeBytes: disk.AvailBytes, DiskTotalBytes: getUsableSize(disk), KeyChangeCount: options.GetKeyChangeCount(),
		},
		Conditions: conditions, FilesStored: stats.FilesStored, UnderReplicated: stats.UnderReplicatedGroups + options.SiteMap.CountUnderReplicated(ctx),
		Mode: siteMap.GetSiteMode(), IsPeerSiteGone: options.Liveness.IsPeerSiteGone(), SiteNodeCount: len(siteMap.GetNodes()),
		GCRoundsCompleted: siteMap.GetCleanupRoundCount(), Quarantine: options.Merge.GetInventory(), KeyChangeDigest: options.GetKeyChangeDigest(),
	}
	sample.ProgramReport, sample.AwaitedDisks = s.sampleProgram(), options.SiteMap.ListAwaitedDisks()
	sample.CertificateReport = newCertificateReport(options.GetCertificates(), options.GetAgreedTime())
	sample.WitnessCertificates, sample.ExpiringTokens = <-witnessCertificates, options.ListExpiringTokens()
	sample.IsFileChannelStalled = <-isChannelStalled
	s.sampleHealth(sample)
	sample.Audit = options.GetAuditStatus()
	sample.Backup = s.sampleBackup()
	sample.Erasure = options.GetErasureStatus()
	sample.Archive, sample.ArchiveView = options.GetArchiveStatus(), new(options.GetArchiveView())
	sample.LostFiles, sample.IsLostFileReferenced = options.Files.Losses.ListLostFiles()
	for _, node := range siteMap.GetNodes() {
		if options.Liveness.IsUp(node) {
			sample.SiteNodeUpCount++
		}
	}
	if refusal, isRefused := errors.AsType[*problem.Error](options.Store.CheckReadiness()); isRefused {
		sample.State, sample.NotReadyReason = NodeNotReady, refusal.Detail
	}
	return sample, nil
}

func getWitnessState(isReachable, isRecovering bool) WitnessState {
	switch {
	case !isReachable:
		return WitnessUnreachable
	case isRecovering:
		return WitnessRecovering
	default:
		return WitnessReachable
	}
}

func (s *Service) sampleSite() *siteSample {
	siteMap := s.options.SiteMap.GetMap()
	uncoveredCounts := make(chan int, 1)
	go func() { uncoveredCounts <- s.options.Files.Coverage.CountUncovered(context.Background()) }()
	sample := &siteSample{
		Nodes: callSiteNodes[NodeSample](s, siteMap.GetNodes(), methodSampleNode, struct{}{}),
		Mode:  siteMap.GetSiteMode(), GCRoundsCompleted: siteMap.GetCleanupRoundCount(),
	}
	for _, node := range siteMap.GetNodes() {
		switch {
		case sample.findNode(node) != nil:
		case s.options.Liveness.IsUp(node):
			sample.UnresponsiveNodes = append(sample.UnresponsiveNodes, node)
		default:
			sample.DownNodeCount++
		}
	}
	sample.MovingShards, sample.MovingFileGroups = siteMap.CountMoves()
	sample.SingleHostGroups, sample.SingleRackGroups = siteMap.CountSingleHostGroups(), siteMap.CountSingleRackGroups()
	sample.TwoHostGroups = siteMap.CountTwoHostGroups()
	sample.UnwritableFileGroups = siteMap.CountUnwritableFileGroups(s.options.Liveness.IsUp)
	sample.UncoveredFileGroups = <-uncoveredCounts
	return sample
}

// CountShards classifies conditions. A shard that a deposed leader also reports counts once.
func CountShards(conditions []shard.Condition) (counts ShardCounts, halted []HaltedShard) {
	isCounted := map[uint32]bool{}
	countIf := func(count *int, condition bool) {
		if condition {
			*count++
		}
	}
	for _, condition := range conditions {
		if isCounted[condition.Summary.Shard] {
			continue
		}
		isCounted[condition.Summary.Shard] = true
		protocol := condition.Summary.GetHeader().GetProtocol()
		if condition.HaltReason != "" {
			halted = append(halted, HaltedShard{Shard: condition.Summary.Shard, Reason: condition.HaltReason})
		}
		countIf(&counts.Empty, protocol == nil && condition.HaltReason == "")
		countIf(&counts.InDoubt, condition.Summary.Doubt != "")
		countIf(&counts.Detached, protocol.GetIsDetached())
		countIf(&counts.Granted, protocol.GetHasSoloGrant())
		countIf(&counts.HandedOff, protocol.GetOwnWatermark() != 0)
		countIf(&counts.TakenOver, protocol.GetPeerWatermark() != 0)
		if protocol.GetIsDetached() {
			countIf(&counts.AwaitingTakeover, !protocol.IsSkipping && (protocol.OwnWatermark != 0 || protocol.MirrorPosition > protocol.PeerWatermark))
			// Re-seeding the peer skips positions, up to LogFloor.
			counts.UnconfirmedEntries += protocol.LogPosition - min(protocol.LogPosition, max(protocol.ConfirmedPosition, protocol.LogFloor))
		}
	}
	counts.Led, counts.Halted = len(isCounted), len(halted)
	return counts, halted
}

func describeFirstDoubt(conditions []shard.Condition) string {
	var first *shard.Summary
	for _, condition := range conditions {
		if summary := condition.Summary; summary.Doubt != "" && (first == nil || summary.Shard < first.Shard) {
			first = summary
		}
	}
	if first == nil {
		return ""
	}
	return fmt.Sprintf("Shard %d %s.", first.Shard, first.Doubt)
}

// listSummaries converts the samples to the input of the status rules. s may be nil.
func (s *siteSample) listSummaries() (summaries []*coordinator.Summary) {
	if s == nil {
		return nil
	}
	for _, node := range s.Nodes {
		summary := &coordinator.Summary{
			NodeCount: 1, IsWitnessRecovering: node.Witness == WitnessRecovering, FilesStored: node.FilesStored, UnderReplicated: int32(node.UnderReplicated),
		}
		summary.UncoveredFileGroups = int32(s.UncoveredFileGroups)
		summary.SetLostFiles(node.LostFiles, node.IsLostFileReferenced)
		summary.HasUnmergedReplicas = node.Quarantine.UnmergedCount > 0
		if node.ArchiveView != nil {
			summary.AddArchiveView(*node.ArchiveView)
		}
		if node.Witness != WitnessUnreachable {
			summary.WitnessReachableCount = 1
		}
		for _, condition := range node.Conditions {
			summary.Shards = append(summary.Shards, condition.Summary)
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

func (s *siteSample) findNode(id ids.NodeID) *NodeSample {
	for _, node := range s.Nodes {
		if node.Name == id {
			return node
		}
	}
	return nil
}

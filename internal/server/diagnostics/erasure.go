package diagnostics

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/store/erasure"
)

// ErasureReport describes the oldest purge whose bytes a node or the archive of a site may still hold.
type ErasureReport struct {
	// OldestPurgeTime is the Unix epoch while the oldest purge is unknown.
	OldestPurgeTime time.Time `json:"oldest_purge_at"`
	// IsLate means that the erasure may miss its deadline.
	IsLate bool `json:"late"`
	// Obstacle is the first known cause of a delay.
	Obstacle string `json:"obstacle,omitempty"`

	// knownPurgeTime is that of the oldest purge that a shard has reported.
	knownPurgeTime time.Time
}

// GetOldestPurgeTime covers the disks and the archive, for the shards that the node leads. It is zero if all their purges are erased.
func (s *NodeSample) GetOldestPurgeTime() time.Time {
	if s.Archive == nil {
		return s.Erasure.OldestPurgeTime
	}
	return erasure.SelectEarlier(s.Erasure.OldestPurgeTime, s.Archive.OldestErasureTime)
}

// countUnexaminedShards counts the shards for whose purges no leader has answered.
func countUnexaminedShards(samples []*NodeSample, shardCount int) int {
	isExamined := map[ids.Shard]bool{}
	for _, sample := range samples {
		for _, condition := range sample.Conditions {
			// An empty replica has yet to be seeded with the purges of the other site.
			id, isEmpty := ids.Shard(condition.Summary.Shard), condition.Summary.GetHeader().GetProtocol() == nil
			if !isEmpty && (sample.Erasure.Shards == nil || slices.Contains(sample.Erasure.Shards, id)) {
				isExamined[id] = true
			}
		}
	}
	return shardCount - len(isExamined)
}

// describeErasureDoubt returns why samples may omit a purge that is not erased, or "".
func describeErasureDoubt(samples []*NodeSample, shardCount int) string {
	if count := countUnexaminedShards(samples, shardCount); count > 0 {
		return fmt.Sprintf("%d of %d shards have not reported their purges", count, shardCount)
	}
	for _, sample := range samples {
		if sample.Erasure.IsBehindSite {
			return fmt.Sprintf("node %s has a restored disk", sample.Name)
		}
	}
	return ""
}

// buildErasureReport returns nil if all purges are known to be erased.
func buildErasureReport(site *SiteReport, samples []*NodeSample, shardCount int, now time.Time) *ErasureReport {
	report := &ErasureReport{Obstacle: findErasureObstacle(site, samples)}
	for _, sample := range samples {
		if purgeTime := sample.GetOldestPurgeTime(); !purgeTime.IsZero() {
			report.OldestPurgeTime = erasure.SelectEarlier(report.OldestPurgeTime, purgeTime)
			report.IsLate = report.IsLate || now.Sub(purgeTime).Seconds() > sample.Erasure.WarningAgeSeconds
		}
	}
	report.knownPurgeTime = report.OldestPurgeTime
	if doubt := describeErasureDoubt(samples, shardCount); doubt != "" {
		report.OldestPurgeTime, report.Obstacle = time.Unix(0, 0).UTC(), cmp.Or(report.Obstacle, doubt)
	}
	if report.OldestPurgeTime.IsZero() {
		return nil
	}
	return report
}

func findErasureObstacle(site *SiteReport, samples []*NodeSample) string {
	for _, node := range site.Nodes {
		if node.State == NodeDown {
			return fmt.Sprintf("node %s is down", node.Name)
		}
	}
	for _, sample := range samples {
		if sample.Erasure.Error != "" {
			return fmt.Sprintf("node %s: %s", sample.Name, sample.Erasure.Error)
		}
	}
	switch {
	case site.isArchiveDetached:
		return "the archive is not attached"
	case site.Archive != nil && site.Archive.Error != "":
		return "the archive fails"
	case site.State != storeapi.InSync || site.UnderReplicated > 0:
		return "cleanup waits for a catch-up or a repair"
	}
	return ""
}

func (l *findingList) addErasureFinding(site *SiteReport) {
	if report := site.Erasure; report != nil && report.IsLate {
		l.addFinding(SeverityWarning, "erasure_late", "Remove the cause. Start a node that is down, or decommission it and destroy its disk.",
			"Site %s has not erased a purge of %s: %s.", site.Site, report.knownPurgeTime.Format(time.RFC3339), cmp.Or(report.Obstacle, "a pass or the cleanup is slow"))
	}
}

// knowsPeerArchive reports whether the other site has ever had an archive. s may be nil.
func (s *siteSample) knowsPeerArchive() bool {
	for _, summary := range s.listSummaries() {
		for _, shard := range summary.Shards {
			if shard.GetHeader().GetPeerArchiveId() != 0 {
				return true
			}
		}
	}
	return false
}

// IsArchiveDetached reports whether this site was rebuilt, and cannot erase the bundles in its former archive.
func (s *Service) IsArchiveDetached() bool {
	return s.getReport().Sites[s.self.GetSite()].isArchiveDetached
}

// CheckAuditSince fails unless an audit of references has started after since, and this site lacks no file.
func (s *Service) CheckAuditSince(since time.Time) error {
	site := &s.getReport().Sites[s.self.GetSite()]
	switch audited := site.Audit; {
	case audited == nil || audited.EndTime.Sub(since).Seconds() <= audited.DurationSeconds:
		return errors.New("it awaits an audit of references")
	case audited.MissingFileCount > 0 || site.FilesLost > 0 || site.State != storeapi.InSync:
		return errors.New("it may hold a file that the site lacks")
	}
	return nil
}

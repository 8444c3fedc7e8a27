package diagnostics

import (
	"fmt"
	"strings"

	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/merge"
)

const actionResolveFork = `Run 'serafin fork list', and follow "Fork" in the runbook.`

const actionCompleteChain = `Let the restore or the merge finish, or repeat the restore. If its source is lost, follow "Partial envelope" in the runbook.`

// MergeReport is the part of a SiteReport that describes the aftermath of old and damaged disks.
type MergeReport struct {
	Quarantine merge.Inventory `json:"quarantine,omitzero"`
	// Loss stays until the operator acknowledges it.
	Loss            shard.LossTotals `json:"loss,omitzero"`
	ForkedEnvelopes int64            `json:"forked_envelopes,omitempty"`
	// PartialEnvelopes counts the envelopes that have only a prefix of a restored chain.
	PartialEnvelopes int64 `json:"partial_envelopes,omitempty"`
}

// SumMergeReports counts a shard once, also if a deposed leader reports it too.
func SumMergeReports(nodes ...*NodeSample) (report MergeReport) {
	isCounted := map[uint32]bool{}
	for _, node := range nodes {
		report.Quarantine.UnmergedCount += node.Quarantine.UnmergedCount
		report.Quarantine.DamagedCount += node.Quarantine.DamagedCount
		report.Quarantine.AwaitingFilesCount += node.Quarantine.AwaitingFilesCount
		for _, condition := range node.Conditions {
			if summary := condition.Summary; !isCounted[summary.Shard] {
				isCounted[summary.Shard] = true
				report.Loss.AddReport(summary.Header.GetLoss())
				report.ForkedEnvelopes += summary.Header.GetForks().GetOpenCount()
				report.PartialEnvelopes += summary.Header.GetForks().GetPartialCount()
			}
		}
	}
	return report
}

func (l *findingList) addMergeFindings(report *Report) {
	var forkCount int64
	for index := range report.Sites {
		site := &report.Sites[index]
		forkCount = max(forkCount, site.ForkedEnvelopes)
		if count := site.PartialEnvelopes; count > 0 {
			l.addFinding(SeverityCritical, "envelopes_partial", actionCompleteChain, "%d envelopes at site %s have only the first of their restored steps, and answer 503.", count, site.Site)
		}
		acknowledgement := fmt.Sprintf("'serafin site acknowledge-loss %s'", site.Site)
		deletion := fmt.Sprintf("'serafin site acknowledge-loss %s --confirm-data-loss'", site.Site)
		if count := site.Quarantine.UnmergedCount; count > 0 {
			l.addFinding(SeverityWarning, "quarantine_unmerged", "The merge runs by itself once the shards serve. Wipe no node of the site until it ends.",
				"%d quarantined replicas at site %s may hold steps that the live shards lack.", count, site.Site)
		}
		if count := site.Quarantine.AwaitingFilesCount; count > 0 {
			l.addFinding(SeverityWarning, "quarantine_awaits_files", "Start the nodes on any earlier disks that are left, or upload the files. Otherwise run "+deletion+".",
				"%d quarantined replicas at site %s have lost steps whose files neither site has. Their envelopes are served without those steps.", count, site.Site)
		}
		if count := site.Quarantine.DamagedCount - site.Quarantine.AwaitingFilesCount; count > 0 {
			l.addFinding(SeverityWarning, "quarantine_damaged", "They are deleted once the site is repaired, unless it has reported a loss since their last write. Then repair or copy them, and run "+deletion+".",
				"%d damaged replicas are kept in quarantine at site %s. Their readable steps are merged.", count, site.Site)
		}
		lossAction := "Start the nodes on any earlier disks that are left. If there are none, run " + acknowledgement + "."
		if count := site.Loss.LostStepCount; count > 0 {
			l.addFinding(SeverityCritical, "steps_lost", lossAction, "Site %s has lost %d acknowledged steps. Its nodes have logged them.", site.Site, count)
		}
		if count := site.Loss.PossibleShardCount; count > 0 {
			l.addFinding(SeverityCritical, "steps_lost", lossAction, "%d of %d shards at site %s may lack acknowledged steps: %s.",
				count, report.ShardCount, site.Site, strings.Join(site.Loss.Causes, "; "))
		}
	}
	if forkCount > 0 {
		l.addFinding(SeverityCritical, "envelopes_forked", actionResolveFork, "%d envelopes have conflicting histories, and answer 503.", forkCount)
	}
}

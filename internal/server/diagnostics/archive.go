package diagnostics

import (
	"fmt"
	"time"

	"serafin.example/store/internal/domain/archiveapi"
)

// maxArchiveLag is the time for which an envelope may be due without a finding.
const maxArchiveLag = 24 * time.Hour

// sumArchiveStatuses returns nil if the site has no archive.
func sumArchiveStatuses(samples []*NodeSample, shardCount int) (sum *archiveapi.Status) {
	for _, sample := range samples {
		sum = archiveapi.MergeStatuses(sum, sample.Archive)
	}
	if sum != nil && sum.ShardCount != shardCount {
		sum.AuditTime, sum.ScrubTime = time.Time{}, time.Time{}
	}
	return sum
}

func (l *findingList) addArchiveFindings(site *SiteReport) {
	archive := site.Archive
	if archive == nil {
		return
	}
	if archive.AwaitedArchiveID != "" {
		l.addFinding(SeverityCritical, "archive_awaited",
			fmt.Sprintf("Run 'serafin archive attach %[1]s' with its latest location. Only if it is lost for good, attach an empty one and run 'serafin archive confirm-loss %[1]s'.", site.Site),
			"Site %s had archive %s before its rebuild, and that is not attached.", site.Site, archive.AwaitedArchiveID)
	}
	if archive.Error != "" {
		l.addFinding(SeverityWarning, "archive_failing", "Keep the other site running, and follow the runbook in archive.md.", "The archive of site %s fails: %s.", site.Site, archive.Error)
	}
	if archive.DamagedCount > 0 {
		l.addFinding(SeverityWarning, "archive_damaged", "Keep the other site running: the bundles are repaired from it.", "%d bundles of site %s are missing or damaged.", archive.DamagedCount, site.Site)
	}
	if archive.LagSeconds > maxArchiveLag.Seconds() {
		l.addFinding(SeverityWarning, "archive_lagging", "None after a first attachment. If the lag grows, check the object store and the free space of the nodes.",
			"An envelope has been due for the archive of site %s for %s.", site.Site, formatLag(archive))
	}
	if archive.UnknownCount > 0 {
		l.addFinding(SeverityWarning, "archive_unknown_bundles", "The nodes' logs name them. They may be the last copies of lost envelopes, so only an operator deletes them.",
			"The archive of site %s has %d bundles of unknown envelopes.", site.Site, archive.UnknownCount)
	}
}

func formatLag(archive *archiveapi.Status) string {
	return (time.Duration(archive.LagSeconds) * time.Second).String()
}

func formatArchive(site *SiteReport) string {
	archive := site.Archive
	if archive == nil || archive.Attachment == nil {
		return "none"
	}
	return fmt.Sprintf("%d envelopes, %s, lag %s", archive.EnvelopeCount, formatBytes(float64(archive.ByteCount)), formatLag(archive))
}

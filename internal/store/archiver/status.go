package archiver

import (
	"time"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/internal/records/shard"
)

// GetStatus covers the shards that this node leads. It returns nil if the site neither has nor awaits an archive.
func (s *Service) GetStatus() *archiveapi.Status {
	attachment, now := s.options.Archives.GetAttachment(), s.options.GetTime()
	status := &archiveapi.Status{Attachment: describeAttachment(s.options.SiteMap.GetMap().GetArchive())}
	if status.FailureCount, status.Error = s.failures.getSummary(); status.Error != "" {
		status.Error = "node " + s.options.Transport.GetSelf().String() + ": " + status.Error
	}
	for _, id := range s.options.Shards.ListLedShards() {
		_ = s.options.Shards.PeekShard(id, func(rows shard.Reader) {
			status = archiveapi.MergeStatuses(status, readShardStatus(rows, attachment, now))
		})
	}
	if status.Attachment == nil && status.AwaitedArchiveID == "" {
		return nil
	}
	return status
}

func readShardStatus(rows shard.Reader, attachment sitearchive.Attachment, now time.Time) *archiveapi.Status {
	header := shard.ReadHeader(rows)
	state := header.GetArchive()
	status := &archiveapi.Status{
		ShardCount: 1, EnvelopeCount: state.GetLocatorCount(), ByteCount: state.GetBundleByteCount(), DamagedCount: state.GetDamagedLocatorCount(),
		UnknownCount: state.GetAudit().GetCompletedUnknownCount(),
	}
	if formerID := header.FindFormerArchiveID(attachment.ID != 0); formerID != 0 && formerID != attachment.ID {
		status.AwaitedArchiveID = sitearchive.FormatID(formerID)
	}
	if attachment.ID == 0 {
		return status
	}
	if state.GetArchiveId() != attachment.ID || state.BackfillCursor != nil {
		status.BackfillingShardCount = 1
	}
	if state.GetArchiveId() == attachment.ID {
		status.AuditTime, status.ScrubTime = getPassTime(state.Audit), getPassTime(state.Scrub)
	}
	for _, row := range shard.ListDueRows(rows, nil, 1) {
		status.LagSeconds = max(now.Sub(time.UnixMicro(row.TimeUnixMicro))-attachment.ArchiveAfter, 0).Seconds()
	}
	for _, row := range shard.ListErasureRows(rows, nil, 1) {
		status.OldestErasureTime = time.UnixMicro(row.TimeUnixMicro).UTC()
	}
	return status
}

func getPassTime(pass *shard.ArchivePass) time.Time {
	if pass.GetCompletedStartTimeUnixMicro() == 0 {
		return time.Time{}
	}
	return time.UnixMicro(pass.CompletedStartTimeUnixMicro).UTC()
}

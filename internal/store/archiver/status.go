package archiver

import (
	"fmt"
	"time"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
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

// GetNodeView sends no request.
func (s *Service) GetNodeView() archiveapi.NodeView {
	record, self := s.options.SiteMap.GetMap().GetArchive(), s.options.Transport.GetSelf()
	view := archiveapi.NodeView{ArchiveID: record.GetId(), MoveTimeUnixMicro: record.GetMoveTimeUnixMicro()}
	checked := s.checkedStore.Load()
	if err := s.failures.getError(identityKey); err != nil {
		view.Error = fmt.Sprintf("node %s: %v", self, err)
	} else if record != nil && (checked == nil || !checked.HasSameStore(s.options.Archives.GetAttachment())) {
		view.Error = fmt.Sprintf("node %s has not checked its identity yet", self)
	}
	for _, id := range s.options.Shards.ListLedShards() {
		_ = s.options.Shards.PeekShard(id, func(rows shard.Reader) {
			view.PendingRepairCount += max(shard.ReadHeader(rows).GetArchive().GetDamagedLocatorCount()-s.unrepairableCounts[id].Load(), 0)
		})
	}
	return view
}

type awaitedCheck struct {
	time      time.Time
	isAwaited bool
}

// AwaitsOwedFiles reports whether a shard with a replica on this node owes files that an awaited archive may hold. The result is up to pollInterval old.
func (s *Service) AwaitsOwedFiles() bool {
	if check := s.awaitedCheck.Load(); check != nil && time.Since(check.time) < pollInterval {
		return check.isAwaited
	}
	check, attached := &awaitedCheck{time: time.Now()}, getIdentity(s.options.Archives.GetAttachment())
	for id := range ids.Shard(s.options.ShardCount) {
		_ = s.options.Shards.PeekShard(id, func(rows shard.Reader) { // It fails without a replica.
			header := shard.ReadHeader(rows)
			check.isAwaited = check.isAwaited || header.GetOwed().GetRecordCount() > 0 && header.FindAwaitedArchiveID(attached) != 0
		})
	}
	s.awaitedCheck.Store(check)
	return check.isAwaited
}

func readShardStatus(rows shard.Reader, attachment sitearchive.Attachment, now time.Time) *archiveapi.Status {
	header := shard.ReadHeader(rows)
	state := header.GetArchive()
	status := &archiveapi.Status{
		ShardCount: 1, EnvelopeCount: state.GetLocatorCount(), ByteCount: state.GetBundleByteCount(), DamagedCount: state.GetDamagedLocatorCount(),
		UnknownCount: state.GetAudit().GetCompletedUnknownCount(),
	}
	if awaitedID := header.FindAwaitedArchiveID(getIdentity(attachment)); awaitedID != 0 {
		status.AwaitedArchiveID = sitearchive.FormatID(awaitedID)
	}
	if attachment.ID == 0 {
		return status
	}
	if state.MayHaveVoidLocators(attachment.ID) {
		status.DamagedCount = status.EnvelopeCount
	}
	if state.GetArchiveId() != attachment.ID || state.BackfillCursor != nil {
		status.BackfillingShardCount = 1
	}
	if state.GetArchiveId() == attachment.ID {
		status.AuditTime, status.ScrubTime = getPassTime(state.Audit), getPassTime(state.Scrub)
	}
	for _, row := range append(shard.ListDueRows(rows, nil, 1), shard.ListDueRows(rows, &shard.QueueRow{TimeUnixMicro: maxRepairRowTime}, 1)...) {
		status.LagSeconds = max(status.LagSeconds, getDueDuration(row, now, attachment.ArchiveAfter).Seconds())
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

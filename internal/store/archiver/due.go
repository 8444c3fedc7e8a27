package archiver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/records/shard"
)

// backfillPageSize is the number of envelopes that one command of the backfill covers.
const backfillPageSize = 256

// backlogAge is the time for which an envelope must have been due to count as backlog.
const backlogAge = 3 * pollInterval

// maxRepairRowTime is in the year 2248 as Unix milliseconds, and in 1970 as Unix microseconds.
const maxRepairRowTime = 1 << 43

// getDueTime returns the latest end of an envelope that is due.
func (s *session) getDueTime() (timeUnixMicro int64) {
	return s.options.GetTime().Add(-s.archive.ArchiveAfter).UnixMicro()
}

func (s *session) needsBackfill(_ shard.Reader, state *shard.ArchiveState) bool {
	return s.needsAdoption(state) || state.BackfillCursor != nil
}

func (s *session) needsAdoption(state *shard.ArchiveState) bool {
	adopted, attached := (&shard.Header{Archive: state}).GetAdoptedArchive(), getIdentity(s.archive.Attachment)
	return adopted.ID != attached.ID || attached.Generation != 0 && adopted != attached && !attached.IsOutdatedCopyOf(adopted)
}

// adoptArchive makes the session's archive that of the shard.
func (s *session) adoptArchive(ctx context.Context) error {
	var needsAdoption bool
	err := s.readShard(ctx, func(rows shard.Reader) { needsAdoption = s.needsAdoption(shard.ReadHeader(rows).Archive) })
	if err != nil || !needsAdoption {
		return err
	}
	return s.commitChange(ctx, &shard.ArchiveChange{IsAdoption: true, Generation: getIdentity(s.archive.Attachment).EncodeGeneration()})
}

// backfillDueRows visits the envelopes that had ended before the shard adopted the archive.
func (s *session) backfillDueRows(ctx context.Context) error {
	err := s.adoptArchive(ctx)
	for isComplete := false; err == nil && !isComplete; {
		var change *shard.ArchiveChange
		err = s.runBatch(ctx, pacing.WeightMaintenance, func() error {
			return s.readShard(ctx, func(rows shard.Reader) { change = s.readBackfillPage(rows) })
		})
		if isComplete = change == nil; err == nil && !isComplete {
			err = s.commitChange(ctx, change)
		}
	}
	return err
}

// readBackfillPage returns nil if the backfill is complete.
func (s *session) readBackfillPage(rows shard.Reader) *shard.ArchiveChange {
	cursor := shard.ReadHeader(rows).Archive.GetBackfillCursor()
	if cursor == nil {
		return nil
	}
	change := &shard.ArchiveChange{Backfill: &shard.BackfillProgress{Cursor: cursor}}
	for range backfillPageSize {
		key, isFound := shard.FindNextEnvelope(rows, cursor)
		if !isFound {
			return change
		}
		cursor = shard.GetCursorAfter(key)
		source := shard.ReadArchiveEnvelope(rows, key)
		if s.needsBundle(source) {
			change.AddedDueRows = append(change.AddedDueRows, s.newDueRow(source))
		}
		if locator := source.Locator; locator != nil && locator.ArchiveId != s.archive.ID && !locator.IsDamaged {
			change.Locators = append(change.Locators, newDamageChange(key, locator))
		}
	}
	change.Backfill.NextCursor = cursor
	return change
}

// newDueRow makes an envelope that was archived before due at once.
func (s *session) newDueRow(source *shard.ArchiveEnvelope) *shard.QueueRow {
	if source.Locator != nil && !s.isIntact(source.Locator) {
		return s.newRepairRow(source.Key)
	}
	row := &shard.QueueRow{TimeUnixMicro: source.TimeUnixMicro, EnvelopeKey: source.Key[:]}
	if source.Locator != nil {
		row.TimeUnixMicro = s.getDueTime()
	}
	return row
}

// newRepairRow returns a row that is due for any ArchiveAfter. Its time is in milliseconds, so it precedes all other rows.
// A constant time would let a running pass settle the row of a later damage.
func (s *session) newRepairRow(key ids.EnvelopeKey) *shard.QueueRow {
	return &shard.QueueRow{TimeUnixMicro: s.options.GetTime().UnixMilli(), EnvelopeKey: key[:]}
}

func isRepairRow(row *shard.QueueRow) bool { return row.TimeUnixMicro <= maxRepairRowTime }

// getDueDuration returns for how long row has been due.
func getDueDuration(row *shard.QueueRow, now time.Time, archiveAfter time.Duration) time.Duration {
	if isRepairRow(row) {
		return now.Sub(time.UnixMilli(row.TimeUnixMicro))
	}
	return now.Sub(time.UnixMicro(row.TimeUnixMicro)) - archiveAfter
}

func (s *session) listDueRows(rows shard.Reader, after *shard.QueueRow, limit int) []*shard.QueueRow {
	dueTime := max(s.getDueTime(), maxRepairRowTime)
	return slices.DeleteFunc(shard.ListDueRows(rows, after, limit), func(row *shard.QueueRow) bool { return row.TimeUnixMicro > dueTime })
}

func (s *session) hasDueRows(rows shard.Reader, _ *shard.ArchiveState) bool {
	return len(s.listDueRows(rows, nil, 1)) > 0
}

// isUnrepairable reports whether the bundle is damaged, and its envelope has no file or one that is at neither site.
// An accepted loss needs no new proof, which dead nodes would prevent, and their removal awaits this result.
func (r *locateResult) isUnrepairable() bool {
	_, hasLostFile := errors.AsType[*storeapi.LostFilesError](r.err)
	return r.source.Locator.GetIsDamaged() && (hasLostFile || errors.Is(r.err, blob.ErrAcceptedLoss) || len(r.source.Files) == 0)
}

func (s *session) archiveDueEnvelopes(ctx context.Context) error {
	unrepairableKeys := map[ids.EnvelopeKey]bool{}
	storeUnrepairableCount := func() { s.unrepairableCounts[s.shard].Store(int64(len(unrepairableKeys))) }
	defer storeUnrepairableCount()
	return s.walkQueue(ctx, s.listDueRows, func(page []*shard.QueueRow) (firstFailure, err error) {
		// A shard that owes files may have been reseeded, and so have bundles without locators.
		locate := (*session).archiveEnvelope
		_ = s.options.Shards.PeekShard(s.shard, func(rows shard.Reader) {
			if shard.ReadHeader(rows).GetOwed().GetRecordCount() == 0 {
				locate = (*session).archiveNewEnvelope
			}
		})
		// A peer site that is being rebuilt may lack a file now, and find it in its archive later.
		isPeerCaughtUp := s.options.Shards.IsPeerCaughtUp(ctx, s.shard)
		batch := *s
		batch.isThrottled = slices.ContainsFunc(page, func(row *shard.QueueRow) bool {
			return getDueDuration(row, s.options.GetTime(), s.archive.ArchiveAfter) > backlogAge
		})
		_, err = batch.locateEnvelopes(ctx, getEnvelopeKeys(page), locate, func(results locateResults, change *shard.ArchiveChange) {
			for key, result := range results {
				if isPeerCaughtUp && result.isUnrepairable() {
					unrepairableKeys[key] = true
				}
			}
			if slices.ContainsFunc(change.Locators, func(each *shard.LocatorChange) bool { return each.Previous.GetIsDamaged() }) {
				storeUnrepairableCount() // The source of this repair may also have the files that the previous pass has missed.
			}
			for _, row := range page {
				switch result := results[ids.EnvelopeKey(row.EnvelopeKey)]; {
				case result.err != nil:
					firstFailure = cmp.Or(firstFailure, result.err)
					if result.source.Locator.GetIsDamaged() && !isRepairRow(row) { // Release 0.3 adds an ordinary row for a repair.
						change.SettledDueRows, change.AddedDueRows = append(change.SettledDueRows, row), append(change.AddedDueRows, s.newRepairRow(result.source.Key))
					}
				case result.source.IsCreateTentative && result.source.Locator == nil:
					// The row stays until the create is final or voided.
				case s.needsBundle(result.source):
					// The envelope ends with a later step than the row's.
					change.SettledDueRows, change.AddedDueRows = append(change.SettledDueRows, row), append(change.AddedDueRows, s.newDueRow(result.source))
				default:
					change.SettledDueRows = append(change.SettledDueRows, row)
				}
			}
		})
		return firstFailure, err
	})
}

type listFunc func(rows shard.Reader, after *shard.QueueRow, limit int) []*shard.QueueRow

// walkQueue passes each page of a queue to process once. It continues after the failure of a row, and returns the first.
func (s *session) walkQueue(ctx context.Context, listRows listFunc, process func([]*shard.QueueRow) (firstFailure, err error)) (firstFailure error) {
	for after := (*shard.QueueRow)(nil); ; {
		var page []*shard.QueueRow
		err := s.runBatch(ctx, pacing.WeightArchive, func() error {
			if err := s.readShard(ctx, func(rows shard.Reader) { page = listRows(rows, after, batchSize) }); err != nil || len(page) == 0 {
				return err
			}
			failure, err := process(page)
			firstFailure = cmp.Or(firstFailure, failure)
			return err
		})
		if err != nil || len(page) < batchSize {
			return cmp.Or(err, firstFailure)
		}
		after = page[len(page)-1]
	}
}

func getEnvelopeKeys[Row interface{ GetEnvelopeKey() []byte }](rows []Row) (keys []ids.EnvelopeKey) {
	for _, row := range rows {
		if key := row.GetEnvelopeKey(); len(key) > 0 && !slices.Contains(keys, ids.EnvelopeKey(key)) {
			keys = append(keys, ids.EnvelopeKey(key))
		}
	}
	return keys
}

package archiver

// This file compares a shard's bundles with its locators and tombstones.

import (
	"bytes"
	"context"
	"encoding/hex"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/records/shard"
)

const (
	// The audit finds the bundles that were written after their erasure, so it runs auditsPerDeadline times within erase_within.
	auditsPerDeadline                  = 4
	minAuditInterval, maxAuditInterval = 10 * time.Second, 7 * 24 * time.Hour
	// auditPageSize bounds the locators of a page, and its envelopes with bundles.
	auditPageSize = 512
)

// passSchedule decides when an audit or a scrub starts.
type passSchedule struct {
	interval             time.Duration
	requestTimeUnixMicro int64
}

func (p passSchedule) isDue(pass *shard.ArchivePass, now time.Time) bool {
	return len(pass.GetCursor()) > 0 || pass.GetCompletedStartTimeUnixMicro() < max(p.requestTimeUnixMicro, now.Add(-p.interval).UnixMicro())
}

// continuePass returns a copy of the running pass or of a new one, or nil if none is due.
func (p passSchedule) continuePass(pass *shard.ArchivePass, now time.Time) *shard.ArchivePass {
	if !p.isDue(pass, now) {
		return nil
	}
	next := &shard.ArchivePass{}
	if proto.Merge(next, pass); len(next.Cursor) == 0 {
		next.StartTimeUnixMicro, next.UnknownCount = max(now.UnixMicro(), p.requestTimeUnixMicro), 0
	}
	return next
}

// advancePass ends the pass if cursor is nil.
func advancePass(pass *shard.ArchivePass, cursor []byte) {
	if pass.Cursor = cursor; cursor == nil {
		pass.CompletedStartTimeUnixMicro, pass.CompletedUnknownCount = pass.StartTimeUnixMicro, pass.UnknownCount
	}
}

func (s *Service) getAuditSchedule() passSchedule {
	interval := min(max(s.options.EraseWithin/auditsPerDeadline, minAuditInterval), maxAuditInterval)
	return passSchedule{interval, s.options.SiteMap.GetMap().GetArchive().GetAuditRequestTimeUnixMicro()}
}

func (s *session) isAuditDue(_ shard.Reader, state *shard.ArchiveState) bool {
	return s.getAuditSchedule().isDue(state.Audit, s.options.GetTime())
}

func (s *session) auditBundles(ctx context.Context) (err error) {
	for isComplete := false; err == nil && !isComplete; {
		err = s.runBatch(ctx, pacing.WeightArchive, func() (err error) {
			isComplete, err = s.auditPage(ctx)
			return err
		})
	}
	return err
}

func (s *session) auditPage(ctx context.Context) (isComplete bool, err error) {
	// The locators are read before the listing, so the bundle of each was written before it.
	change := &shard.ArchiveChange{}
	var locators []shard.LocatorRow
	err = s.readShard(ctx, func(rows shard.Reader) {
		if change.Audit = s.getAuditSchedule().continuePass(shard.ReadHeader(rows).Archive.GetAudit(), s.options.GetTime()); change.Audit != nil {
			locators = shard.ListLocators(rows, change.Audit.Cursor, auditPageSize)
		}
	})
	if err != nil || change.Audit == nil {
		return true, err
	}
	var end []byte
	if len(locators) == auditPageSize {
		end = shard.GetCursorAfter(locators[len(locators)-1].Key)
	}
	var listed map[ids.EnvelopeKey][]sitearchive.StoredBundle
	err = s.runInSlot(ctx, func(ctx context.Context) (err error) {
		listed, end, err = s.listPage(ctx, change.Audit.Cursor, end)
		return err
	})
	if err != nil {
		return false, err
	}
	for _, row := range locators {
		isLocated := func(stored sitearchive.StoredBundle) bool {
			return stored.Name.String() == row.Locator.BundleName && stored.Size == row.Locator.BundleSize
		}
		if isBefore(row.Key, end) && s.isIntact(row.Locator) && !slices.ContainsFunc(listed[row.Key], isLocated) {
			s.addRepair(change, row)
		}
	}
	err = s.readShard(ctx, func(rows shard.Reader) {
		for key, bundles := range listed {
			if isKnown, isPurged := shard.ReadExistence(rows, key); isPurged {
				change.ErasedEnvelopeKeys = append(change.ErasedEnvelopeKeys, key[:])
			} else if !isKnown {
				change.Audit.UnknownCount += int64(len(bundles))
				slog.Warn("the archive has a bundle of an unknown envelope", "prefix", s.archive.GetEnvelopePrefix(key))
			}
		}
	})
	if err != nil {
		return false, err
	}
	if end == nil {
		if err := s.queueRemnantErasures(ctx); err != nil {
			return false, err
		}
	}
	advancePass(change.Audit, end)
	return end == nil, s.commitChange(ctx, change)
}

// queueRemnantErasures queues the purged envelopes that have an unfinished upload or a noncurrent version in the archive.
func (s *session) queueRemnantErasures(ctx context.Context) error {
	envelopeKeys := map[ids.EnvelopeKey]bool{}
	err := s.runInSlot(ctx, func(ctx context.Context) error {
		for objectKey, err := range s.archive.Store.ListRemnants(ctx, sitearchive.GetShardPrefix(s.shard)) {
			if err != nil {
				return err
			}
			if stored, isBundle := s.archive.ParseObject(objectstore.Object{Key: objectKey}); isBundle {
				envelopeKeys[stored.EnvelopeKey] = true
			}
		}
		return s.checkIdentity(ctx)
	})
	if err != nil {
		return err
	}
	for page := range slices.Chunk(slices.Collect(maps.Keys(envelopeKeys)), auditPageSize) {
		change := &shard.ArchiveChange{}
		err := s.readShard(ctx, func(rows shard.Reader) {
			for _, key := range page {
				if _, isPurged := shard.ReadExistence(rows, key); isPurged {
					change.ErasedEnvelopeKeys = append(change.ErasedEnvelopeKeys, key[:])
				}
			}
		})
		if err == nil && len(change.ErasedEnvelopeKeys) > 0 {
			err = s.commitChange(ctx, change)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isBefore takes nil for the end of the shard.
func isBefore(key ids.EnvelopeKey, cursor []byte) bool {
	return cursor == nil || bytes.Compare(key[:], cursor) < 0
}

// listPage returns all bundles from cursor up to pageEnd, which is not above end.
func (s *session) listPage(ctx context.Context, cursor, end []byte) (listed map[ids.EnvelopeKey][]sitearchive.StoredBundle, pageEnd []byte, err error) {
	if err := s.checkIdentity(ctx); err != nil {
		return nil, nil, err
	}
	listed = map[ids.EnvelopeKey][]sitearchive.StoredBundle{}
	prefix := sitearchive.GetShardPrefix(s.shard)
	var lastKey ids.EnvelopeKey
	// A slash sorts before any hexadecimal digit, so the keys of objects have the order of cursors.
	for object, err := range s.archive.Store.List(ctx, prefix, prefix+hex.EncodeToString(cursor)) {
		if err != nil {
			return nil, nil, err
		}
		watchdog.ReportProgress(ctx)
		stored, isBundle := s.archive.ParseObject(object)
		if !isBundle {
			continue
		}
		if len(listed) == auditPageSize {
			end = shard.GetCursorAfter(lastKey)
		}
		if lastKey = stored.EnvelopeKey; !isBefore(lastKey, end) {
			break
		}
		listed[lastKey] = append(listed[lastKey], stored)
	}
	return listed, end, s.checkIdentity(ctx)
}

// addRepair marks a locator as damaged, which makes its files owed, and makes its envelope due.
func (s *session) addRepair(change *shard.ArchiveChange, row shard.LocatorRow) {
	slog.Warn("a bundle is missing or damaged", "key", s.archive.GetBundleKey(row.Key, row.Locator.BundleName))
	change.Locators = append(change.Locators, newDamageChange(row.Key, row.Locator))
	change.AddedDueRows = append(change.AddedDueRows, s.newRepairRow(row.Key))
}

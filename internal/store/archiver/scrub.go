package archiver

// This file reads bundles to find damage.

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

const (
	minScrubInterval = 30 * 24 * time.Hour
	// scrubBytesPerSecond is a node's rate in a pass that no operator has requested. Each bundle counts scrubOverhead more.
	scrubBytesPerSecond = 8 << 20
	scrubOverhead       = 64 << 10
	maxSuspectCount     = 1024
	// methodReportDamage is a message with an ids.EnvelopeKey.
	methodReportDamage = transport.MethodArchiverReportDamage
)

func (s *Service) getScrubSchedule() passSchedule {
	return passSchedule{minScrubInterval, s.options.SiteMap.GetMap().GetArchive().GetScrubRequestTimeUnixMicro()}
}

func (s *session) isScrubDue(_ shard.Reader, state *shard.ArchiveState) bool {
	return s.getScrubSchedule().isDue(state.Scrub, s.options.GetTime())
}

func (s *session) scrubBundles(ctx context.Context) (err error) {
	for isComplete := false; err == nil && !isComplete; {
		isComplete, err = s.scrubPage(ctx)
	}
	return err
}

func (s *session) scrubPage(ctx context.Context) (isComplete bool, err error) {
	if err := s.scrubTurn.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.scrubTurn.Release(1)
	change, schedule := &shard.ArchiveChange{}, s.getScrubSchedule()
	var locators []shard.LocatorRow
	err = s.readShard(ctx, func(rows shard.Reader) {
		if change.Scrub = schedule.continuePass(shard.ReadHeader(rows).Archive.GetScrub(), s.options.GetTime()); change.Scrub != nil {
			locators = shard.ListLocators(rows, change.Scrub.Cursor, batchSize)
		}
	})
	if err != nil || change.Scrub == nil {
		return true, err
	}
	isRequested := change.Scrub.CompletedStartTimeUnixMicro < schedule.requestTimeUnixMicro
	if err := s.runBatch(ctx, pacing.WeightArchive, func() error { return s.verifyLocators(ctx, locators, change) }); err != nil {
		return false, err
	}
	if len(locators) < batchSize {
		advancePass(change.Scrub, nil)
		return true, s.commitChange(ctx, change)
	}
	advancePass(change.Scrub, shard.GetCursorAfter(locators[len(locators)-1].Key))
	if err := s.commitChange(ctx, change); err != nil || isRequested {
		return false, err
	}
	var byteCount float64
	for _, row := range locators {
		byteCount += float64(row.Locator.BundleSize + scrubOverhead)
	}
	return false, clock.Sleep(ctx, time.Duration(byteCount/scrubBytesPerSecond*float64(time.Second)))
}

// verifyLocators adds the repair of each damaged bundle to change. A bundle that fails twice while the identity can be
// read counts as damaged, because an object store answers with an error for an object that it cannot reconstruct.
func (s *session) verifyLocators(ctx context.Context, locators []shard.LocatorRow, change *shard.ArchiveChange) error {
	if len(locators) == 0 {
		return nil
	}
	if err := s.checkIdentity(ctx); err != nil {
		return err
	}
	for range 2 {
		var failed []shard.LocatorRow
		for index, err := range s.runForEach(ctx, len(locators), func(ctx context.Context, index int) error { return s.verifyLocator(ctx, locators[index]) }) {
			if err != nil {
				failed = append(failed, locators[index])
			}
		}
		if locators = failed; len(failed) == 0 {
			return nil
		}
		if err := cmp.Or(ctx.Err(), s.checkIdentity(ctx)); err != nil {
			return err
		}
	}
	for _, row := range locators {
		s.addRepair(change, row)
	}
	return nil
}

func (s *session) verifyLocator(ctx context.Context, row shard.LocatorRow) error {
	if !s.isIntact(row.Locator) {
		return nil
	}
	name, err := bundle.ParseName(row.Locator.BundleName)
	if err != nil {
		return err
	}
	manifest, err := s.verifyBundle(ctx, row.Key, name)
	if err == nil && manifest == nil {
		return fmt.Errorf("envelope %s: %w", row.Key.GetID(), bundle.ErrDamaged)
	}
	return err
}

// ReportDamage asks the leader of an envelope's shard to verify its bundle, and to repair it if necessary. It does not block.
func (s *Service) ReportDamage(key ids.EnvelopeKey) {
	for _, node := range s.options.SiteMap.GetMap().GetShardNodes(key.GetID().GetShard(s.options.ShardCount)) {
		_ = s.options.Transport.Send(node, transport.ChannelRequest, methodReportDamage, key[:]) // The next read or the scrub repeats it.
	}
}

func (s *Service) handleDamageReport(request *transport.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(request.Payload) != ids.EnvelopeKeyLength || len(s.isSuspect) == maxSuspectCount {
		return
	}
	if key := ids.EnvelopeKey(request.Payload); !s.isSuspect[key] {
		s.isSuspect[key] = true
		s.suspects <- key
	}
}

func (s *Service) verifySuspects() {
	for {
		select {
		case <-s.lifetime.Done():
			return
		case key := <-s.suspects:
			_ = s.verifySuspect(s.lifetime, key) // It fails on each follower.
			s.mutex.Lock()
			delete(s.isSuspect, key)
			s.mutex.Unlock()
		}
	}
}

func (s *Service) verifySuspect(ctx context.Context, key ids.EnvelopeKey) error {
	current, err := s.openSession(key.GetID().GetShard(s.options.ShardCount))
	if err != nil {
		return err
	}
	row, change := shard.LocatorRow{Key: key}, &shard.ArchiveChange{}
	if err := current.readShard(ctx, func(rows shard.Reader) { row.Locator = shard.ReadLocator(rows, key, current.archive.ID) }); err != nil || !current.isIntact(row.Locator) {
		return err
	}
	return current.runBatch(ctx, pacing.WeightArchive, func() error {
		if err := current.verifyLocators(ctx, []shard.LocatorRow{row}, change); err != nil || len(change.Locators) == 0 {
			return err
		}
		return current.commitChange(ctx, change)
	})
}

package archiver

// This file gives batches of envelopes their locators.

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/records/shard"
)

// bundleByteCost is the number of pulled bytes as which the throttle counts an archived byte, which is read, hashed three times and sent.
const bundleByteCost = 4

// recordCopyCount is the number of copies of its steps that a bundle holds: the record, and the encoded manifest.
const recordCopyCount = 2

// locateFunc returns the envelope's new locator, or nil if it keeps the one that it has.
type locateFunc func(*session, context.Context, *shard.ArchiveEnvelope) (*shard.Locator, error)

type locateResult struct {
	// source has the new locator.
	source *shard.ArchiveEnvelope
	err    error
}

type locateResults map[ids.EnvelopeKey]*locateResult

func (s *session) isIntact(locator *shard.Locator) bool {
	return locator != nil && locator.ArchiveId == s.archive.ID && !locator.IsDamaged
}

// needsBundle is also true for an open envelope with a damaged bundle, which it has if a merge has replaced its last steps.
func (s *session) needsBundle(source *shard.ArchiveEnvelope) bool {
	if source.Locator != nil && !s.isIntact(source.Locator) {
		return true
	}
	return source.IsTerminal && len(source.Files) > 0 && !slices.Equal(source.Locator.GetStepHash(), source.StepHash[:])
}

// locateEnvelopes calls locate for those of the distinct keys that need a bundle, and commits the locators with
// whatever extendChange, which may be nil, adds. Without an error, the archive had its identity before and after those calls.
func (s *session) locateEnvelopes(ctx context.Context, keys []ids.EnvelopeKey, locate locateFunc, extendChange func(locateResults, *shard.ArchiveChange)) (locateResults, error) {
	if err := s.locatorLocks[s.shard].Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.locatorLocks[s.shard].Release(1)
	results, pending, err := s.readEnvelopes(ctx, keys)
	if err != nil {
		return nil, err
	}
	change := &shard.ArchiveChange{}
	if len(pending) > 0 {
		if change.Locators, err = s.runLocateFunc(ctx, pending, locate); err != nil {
			return nil, err
		}
	}
	if extendChange != nil {
		extendChange(results, change)
	}
	if change.SizeVT() > 0 {
		err = s.commitChange(ctx, change)
	}
	return results, err
}

// readEnvelopes also returns the results of the envelopes that need a bundle.
func (s *session) readEnvelopes(ctx context.Context, keys []ids.EnvelopeKey) (results locateResults, pending []*locateResult, err error) {
	results = locateResults{}
	err = s.readShard(ctx, func(rows shard.Reader) {
		for _, key := range keys {
			result := &locateResult{source: shard.ReadArchiveEnvelope(rows, key)}
			if results[key] = result; s.needsBundle(result.source) {
				pending = append(pending, result)
			}
		}
	})
	return results, pending, err
}

func (s *session) runLocateFunc(ctx context.Context, pending []*locateResult, locate locateFunc) (changes []*shard.LocatorChange, err error) {
	if err := s.checkIdentity(ctx); err != nil {
		return nil, err
	}
	locators := make([]*shard.Locator, len(pending))
	admit := func(index int) (release func(), err error) {
		if err := s.waitForThrottle(ctx, pending[index].source); err != nil {
			return nil, err
		}
		return s.recordMemory.WaitForAmount(ctx, recordCopyCount*int64(pending[index].source.StepsSize))
	}
	failures := s.runAdmitted(ctx, len(pending), admit, func(ctx context.Context, index int) (err error) {
		locators[index], err = locate(s, ctx, pending[index].source)
		return err
	})
	for index, result := range pending {
		source := result.source
		if failures[index] != nil {
			result.err = fmt.Errorf("archive envelope %s: %w", source.Key.GetID(), failures[index])
		} else if next := locators[index]; next != nil {
			change := &shard.LocatorChange{EnvelopeKey: source.Key[:], Previous: source.Locator, Next: next}
			if !next.IsDamaged {
				change.Files = listBundledFiles(source.Key, next)
			}
			changes, source.Locator = append(changes, change), next
		}
	}
	return changes, s.checkIdentity(ctx)
}

// waitForThrottle charges the longest file, of which the others are normally prefixes.
func (s *session) waitForThrottle(ctx context.Context, source *shard.ArchiveEnvelope) error {
	if !s.isThrottled {
		return nil
	}
	size := int64(pacing.BytesPerFileCost)
	for _, file := range source.Files {
		size = max(size, file.Size)
	}
	return s.options.Budget.WaitForBytes(ctx, int(size)*bundleByteCost)
}

// runForEach calls work concurrently for each index below count, with a context that ends after stallTimeout without progress.
func (s *session) runForEach(ctx context.Context, count int, work func(ctx context.Context, index int) error) []error {
	return s.runAdmitted(ctx, count, func(int) (func(), error) { return func() {}, nil }, work)
}

// runAdmitted is runForEach with a wait before each call, which does not count toward stallTimeout.
func (s *session) runAdmitted(ctx context.Context, count int, admit func(index int) (release func(), err error), work func(ctx context.Context, index int) error) []error {
	failures := make([]error, count)
	var group errgroup.Group
	group.SetLimit(batchConcurrency)
	for index := range count {
		group.Go(func() error {
			release, err := admit(index)
			if failures[index] = err; err == nil {
				defer release()
				failures[index] = s.runInSlot(ctx, func(ctx context.Context) error { return work(ctx, index) })
			}
			return nil
		})
	}
	_ = group.Wait()
	return failures
}

func (s *session) runInSlot(ctx context.Context, work func(context.Context) error) error {
	if err := s.envelopeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.envelopeSlots.Release(1)
	if err := s.failures.getError(identityKey); err != nil {
		return err
	}
	workCtx, cancel := watchdog.WithTimeout(ctx, stallTimeout)
	defer cancel()
	err := runUntilCanceled(workCtx, s.archive, work)
	if err != nil {
		// If the whole archive has failed, the rest of the batch need not wait for it.
		_ = s.checkIdentity(ctx)
	}
	return err
}

// runUntilCanceled leaves work running if ctx ends, because a system call on a hung mount does not return.
func runUntilCanceled(ctx context.Context, archive *sitearchive.Archive, work func(context.Context) error) error {
	_, err := sitearchive.RunRequest(ctx, archive, func() (struct{}, error) { return struct{}{}, work(ctx) })
	return err
}

// listBundledFiles returns the files whose bytes the bundle of locator, which may be nil, contains.
func listBundledFiles(key ids.EnvelopeKey, locator *shard.Locator) (files []*shard.BundledFile) {
	for _, file := range parseFileTable(locator) {
		if fileKey := ids.NewFileKey(key.GetTenant(), file.Hash); !file.IsExternal() {
			files = append(files, &shard.BundledFile{Key: fileKey[:], Size: file.Size})
		}
	}
	return files
}

// parseFileTable returns an empty table for nil.
func parseFileTable(locator *shard.Locator) bundle.FileTable {
	table, _ := bundle.ParseFileTable(locator.GetFileTable()) // Only newLocator encodes it.
	return table
}

func containsFile(table bundle.FileTable, key ids.FileKey) bool {
	file, isListed := table.Find(key.GetHash())
	return isListed && !file.IsExternal()
}

func (s *session) newLocator(name bundle.Name, size int64, table bundle.FileTable) *shard.Locator {
	return &shard.Locator{ArchiveId: s.archive.ID, BundleName: name.String(), BundleSize: size, Version: name.Version, StepHash: name.StepHash[:], FileTable: table.Marshal()}
}

// newDamageChange makes the files of locator owed.
func newDamageChange(key ids.EnvelopeKey, locator *shard.Locator) *shard.LocatorChange {
	damaged := proto.CloneOf(locator)
	damaged.IsDamaged = true
	return &shard.LocatorChange{EnvelopeKey: key[:], Previous: locator, Next: damaged, Files: listBundledFiles(key, locator)}
}

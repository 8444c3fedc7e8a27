package archiver

// This file keeps `serafin site declare-destroyed` from removing steps whose files are in the archive.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/records/shard"
)

const (
	// adoptionTimeout ends a declaration's wait for the adoptions, which continue.
	adoptionTimeout      = time.Minute
	adoptionPollInterval = 200 * time.Millisecond
	// With more than maxUnreadableFiles in a shard, the store counts as failing.
	maxUnreadableFiles = 1024
)

// adoptionScope identifies an owed list and an archive. A reseeded shard has another detachNumber.
type adoptionScope struct {
	attachment                     sitearchive.Attachment
	detachNumber, lastOwedSequence uint64
}

// adoption is a walk over a shard's owed list that commits the locator of each envelope with a bundle. Service.mutex guards it.
type adoption struct {
	scope adoptionScope
	// endTime is zero while it runs.
	endTime time.Time
	err     error
	// unreadableFiles are the files of the envelopes with a bundle that the store cannot read.
	unreadableFiles []ids.FileKey
}

// SelectLostFiles implements shardhost.Archiver.
func (s *Service) SelectLostFiles(ctx context.Context, id ids.Shard, batch shard.OwedBatch, absent []ids.FileInfo) ([]ids.FileInfo, error) {
	attachment := s.options.Archives.GetAttachment()
	var header *shard.Header
	if err := s.options.Shards.ReadShard(ctx, id, func(rows shard.Reader) { header = shard.ReadHeader(rows) }); err != nil {
		return nil, err
	}
	if err := s.checkNotAwaited(header, attachment); err != nil {
		return nil, err
	}
	if attachment.ID == 0 {
		return absent, nil
	}
	current, err := s.openSession(id)
	if err == nil {
		absent, err = current.selectLostFiles(ctx, batch, absent)
	}
	if err != nil {
		return nil, problem.Unavailablef(problem.ReasonFileUnavailable, "the archive may hold files that this site lacks, and gives no definite answer: %v", err)
	}
	return absent, nil
}

func (s *Service) checkNotAwaited(header *shard.Header, attachment sitearchive.Attachment) error {
	if awaitedID := header.FindAwaitedArchiveID(getIdentity(attachment)); awaitedID != 0 {
		return problem.Unavailablef(problem.ReasonFileUnavailable,
			"site %[1]s had archive %[2]s, which may hold the files that it lacks; attach its latest location with `serafin archive attach %[1]s`, or attach an empty one and run `serafin archive confirm-loss %[1]s`",
			s.options.Transport.GetSelf().GetSite(), sitearchive.FormatID(awaitedID))
	}
	return nil
}

func (s *session) selectLostFiles(ctx context.Context, batch shard.OwedBatch, absent []ids.FileInfo) ([]ids.FileInfo, error) {
	// A file may be in the bundle of any envelope that lists it, so all shards need their locators first.
	if err := s.requestIdentity(ctx); err != nil {
		return nil, err
	}
	unreadableFiles, err := s.waitForAdoptions(ctx)
	if err != nil {
		return nil, err
	}
	keys := getEnvelopeKeys(batch.Records)
	results, _, err := s.adoptBundles(ctx, keys)
	if err != nil {
		return nil, err
	}
	// A record needs a file hot unless the intact bundle of its envelope contains it. Without eviction it needs every file, while the disk has space.
	keepsHotCopies := !s.archive.IsEvictionEnabled && s.options.Packs.HasSpaceMargin()
	isNeededHot, wasArchived := map[ids.FileKey]bool{}, map[ids.FileKey]bool{}
	for _, record := range batch.Records {
		if len(record.EnvelopeKey) == 0 {
			continue
		}
		source := results[ids.EnvelopeKey(record.EnvelopeKey)].source
		table := parseFileTable(source.Locator)
		for _, file := range record.Files {
			key := ids.FileKey(file.Key)
			if !keepsHotCopies && containsFile(table, key) && s.isIntact(source.Locator) || wasArchived[key] || !slices.Contains(absent, ids.FileInfo{Key: key, Size: file.Size}) {
				continue
			}
			isNeededHot[key] = true
			if wasArchived[key] = slices.Contains(unreadableFiles, key); wasArchived[key] {
				continue
			}
			if wasArchived[key], err = s.mayHaveArchived(ctx, source, key); err != nil {
				return nil, err
			}
		}
	}
	absent = slices.DeleteFunc(slices.Clone(absent), func(file ids.FileInfo) bool { return !isNeededHot[file.Key] })
	ctx, cancel := watchdog.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return s.options.Files.Resolver.PromoteForDeclaration(ctx, absent, wasArchived)
}

// mayHaveArchived reports whether a bundle of the envelope, intact or not, contains file or has an unreadable manifest.
func (s *session) mayHaveArchived(ctx context.Context, source *shard.ArchiveEnvelope, file ids.FileKey) (bool, error) {
	if containsFile(parseFileTable(source.Locator), file) {
		return true, nil
	}
	var found []foundBundle
	err := s.runInSlot(ctx, func(ctx context.Context) (err error) {
		found, err = s.findBundles(ctx, source)
		return cmp.Or(err, s.checkIdentity(ctx))
	})
	return err == nil && slices.ContainsFunc(found, func(each foundBundle) bool {
		return len(each.table) == 0 && !each.isIntact || containsFile(each.table, file)
	}), err
}

// adoptBundles fails unless the archive has answered for each of keys. It also returns the files that an unreadable bundle may contain.
func (s *session) adoptBundles(ctx context.Context, keys []ids.EnvelopeKey) (locateResults, []ids.FileKey, error) {
	var unreadableKeys sync.Map
	adoptBundle := func(s *session, ctx context.Context, source *shard.ArchiveEnvelope) (*shard.Locator, error) {
		found, err := s.findBundles(ctx, source)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(found, foundBundle.mayContainAnyFile) {
			unreadableKeys.Store(source.Key, true)
		}
		return s.adoptBundle(source, found), nil
	}
	results, err := s.locateEnvelopes(ctx, keys, adoptBundle, func(results locateResults, change *shard.ArchiveChange) {
		for _, adopted := range change.Locators {
			if adopted.Next.IsDamaged {
				change.AddedDueRows = append(change.AddedDueRows, s.newDueRow(results[ids.EnvelopeKey(adopted.EnvelopeKey)].source))
			}
		}
	})
	var unreadableFiles []ids.FileKey
	for key, result := range results {
		err = cmp.Or(err, result.err)
		if _, isUnreadable := unreadableKeys.Load(key); isUnreadable {
			for _, file := range result.source.Files {
				unreadableFiles = append(unreadableFiles, file.Key)
			}
		}
	}
	return results, unreadableFiles, err
}

func (s *session) waitForAdoptions(ctx context.Context) (unreadableFiles []ids.FileKey, err error) {
	ctx, cancel := context.WithTimeout(ctx, adoptionTimeout)
	defer cancel()
	if unreadableFiles, err = s.callAllShards(ctx, nodeCall{AdoptedArchiveID: s.archive.ID, AcceptsUnreadableFiles: true}); err != nil {
		return nil, fmt.Errorf("search the archive for the owed envelopes: %w", err)
	}
	return unreadableFiles, nil
}

// callAllShards repeats call until the leader of each shard has completed it, or a node fails.
func (s *Service) callAllShards(ctx context.Context, call nodeCall) (unreadableFiles []ids.FileKey, err error) {
	isComplete, isUnreadable := map[ids.Shard]bool{}, map[ids.FileKey]bool{}
	for {
		for node, reply := range s.callNodes(ctx, call) {
			if reply.Error != "" {
				return nil, fmt.Errorf("node %s: %s", node, reply.Error)
			}
			for _, id := range reply.CompletedShards {
				isComplete[id] = true
			}
			for _, key := range reply.UnreadableFiles {
				isUnreadable[key] = true
			}
		}
		if len(isComplete) == s.options.ShardCount {
			return slices.Collect(maps.Keys(isUnreadable)), nil
		}
		if clock.Sleep(ctx, adoptionPollInterval) != nil {
			return nil, fmt.Errorf("%d of %d shards have finished; repeat the command", len(isComplete), s.options.ShardCount)
		}
	}
}

// pollAdoption starts the adoption of a led shard unless it runs or has just ended. It returns a failure once, and nil until the adoption is complete.
func (s *Service) pollAdoption(id ids.Shard, archiveID uint64, header *shard.Header) (completed *adoption, err error) {
	if header.GetOwed().GetRecordCount() == 0 || header.GetProtocol() == nil {
		return &adoption{}, nil
	}
	current, err := s.openSession(id)
	if err != nil || current.archive.ID != archiveID {
		return nil, cmp.Or(err, errAttachmentChanged)
	}
	if err := s.checkNotAwaited(header, current.archive.Attachment); err != nil {
		return nil, err
	}
	scope := adoptionScope{current.archive.Attachment, header.Protocol.DetachNumber, header.Owed.LastSequence}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch walk := s.adoptions[id]; {
	case walk == nil:
	case walk.endTime.IsZero():
		return nil, nil
	case walk.err != nil && time.Since(walk.endTime) < pollInterval && !isInterruption(walk.err):
		return nil, walk.err
	case walk.err == nil && walk.scope == scope:
		return walk, nil
	}
	walk := &adoption{scope: scope}
	s.adoptions[id] = walk
	go func() {
		unreadableFiles, err := current.adoptOwedBundles(s.lifetime)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		walk.endTime, walk.unreadableFiles, walk.err = time.Now(), unreadableFiles, err
	}()
	return nil, nil
}

func (s *session) adoptOwedBundles(ctx context.Context) (unreadableFiles []ids.FileKey, err error) {
	err = s.adoptArchive(ctx)
	isUnreadable := map[ids.FileKey]bool{}
	for cursor, isFirstPage := []byte(nil), true; err == nil && (isFirstPage || cursor != nil); isFirstPage = false {
		var records []*shard.OwedRecord
		if err = s.readShard(ctx, func(rows shard.Reader) { records, cursor = shard.ListOwedRecords(rows, cursor) }); err == nil {
			_, unreadableFiles, err = s.adoptBundles(ctx, getEnvelopeKeys(records))
		}
		for _, key := range unreadableFiles {
			isUnreadable[key] = true
		}
		if len(isUnreadable) > maxUnreadableFiles {
			return nil, fmt.Errorf("the store cannot read the bundles of over %d files of shard %d", maxUnreadableFiles, s.shard)
		}
	}
	return slices.Collect(maps.Keys(isUnreadable)), err
}

package archiver

// This file settles the owed files of a site that has or had an archive.

import (
	"context"
	"errors"
	"maps"
	"slices"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/records/shard"
)

// DrainOwedFiles implements shardhost.Archiver. A file is settled by an intact bundle of its envelope if the peer site
// has evicted it, or else by hot copies.
func (s *Service) DrainOwedFiles(ctx context.Context, id ids.Shard, batch shard.OwedBatch, bases storeapi.Bases) []storeapi.DrainFailure {
	current, results := s.locateOwedEnvelopes(ctx, id, getEnvelopeKeys(batch.Records))
	var files []ids.FileInfo
	mayPromote, bundled := map[ids.FileKey]bool{}, map[ids.FileKey]ids.FileInfo{}
	for _, record := range batch.Records {
		result := &locateResult{source: &shard.ArchiveEnvelope{}}
		if len(record.EnvelopeKey) > 0 {
			result = results[ids.EnvelopeKey(record.EnvelopeKey)]
		}
		table := parseFileTable(result.source.Locator)
		// Promoting the files that the archive should take could fill the hot tier. For a lost file, the attempt reports the loss.
		_, hasLostFile := errors.AsType[*storeapi.LostFilesError](result.err)
		for _, file := range record.Files {
			key := ids.FileKey(file.Key)
			if containsFile(table, key) && current.isIntact(result.source.Locator) {
				if !record.IsArchiveRepair {
					bundled[key] = ids.FileInfo{Key: key, Size: file.Size}
				}
				continue
			}
			if _, isListed := mayPromote[key]; !isListed {
				files = append(files, ids.FileInfo{Key: key, Size: file.Size})
			}
			mayPromote[key] = mayPromote[key] || result.err == nil || hasLostFile
		}
	}
	hotOnly := slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool { return mayPromote[file.Key] })
	promotable := slices.DeleteFunc(files, func(file ids.FileInfo) bool { return !mayPromote[file.Key] })
	maps.DeleteFunc(bundled, func(key ids.FileKey, _ ids.FileInfo) bool {
		_, isListed := mayPromote[key]
		return isListed
	})
	drainCtx, backlog := blob.WithPurgeCheck(ctx, func(key ids.FileKey) bool { return s.isOwedForPurges(ctx, id, batch, key) }), s.options.Files.Backlog
	return slices.Concat(backlog.DrainWithBases(drainCtx, promotable, bases), backlog.DrainHot(drainCtx, hotOnly, bases),
		backlog.DrainBundled(drainCtx, slices.Collect(maps.Values(bundled)), !current.archive.IsEvictionEnabled))
}

// isOwedForPurges reports whether batch owes file only for purged envelopes. The peer site erases a bundle after this site has the purge.
func (s *Service) isOwedForPurges(ctx context.Context, id ids.Shard, batch shard.OwedBatch, file ids.FileKey) bool {
	isNeeded := false
	// After an error, the next leader reports a loss.
	_ = s.options.Shards.ReadShard(ctx, id, func(rows shard.Reader) {
		isNeeded = slices.ContainsFunc(batch.Records, func(record *shard.OwedRecord) bool {
			return slices.ContainsFunc(record.Files, func(owed *shard.FileReference) bool { return ids.FileKey(owed.Key) == file }) &&
				(len(record.EnvelopeKey) == 0 || !shard.EndsWithPurge(rows, ids.EnvelopeKey(record.EnvelopeKey)))
		})
	})
	return !isNeeded
}

// locateOwedEnvelopes returns a result for each of keys, with a locator only if that is committed.
func (s *Service) locateOwedEnvelopes(ctx context.Context, id ids.Shard, keys []ids.EnvelopeKey) (*session, locateResults) {
	current, err := s.openSession(id)
	if err != nil {
		current.archive = &sitearchive.Archive{Attachment: s.options.Archives.GetAttachment()}
	}
	results, pending, readErr := current.readEnvelopes(ctx, keys)
	if readErr != nil {
		for _, key := range keys {
			results[key] = &locateResult{&shard.ArchiveEnvelope{}, readErr}
		}
	}
	if len(pending) == 0 {
		return current, results
	}
	if err == nil {
		err = errors.Join(current.checkIdentity(ctx), current.adoptArchive(ctx))
	}
	if err == nil {
		var located locateResults
		if located, err = current.locateEnvelopes(ctx, keys, (*session).archiveEnvelope, nil); err == nil {
			return current, located
		}
	}
	for _, result := range pending {
		result.err = err
	}
	return current, results
}

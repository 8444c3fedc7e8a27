package archiver

// This file settles the owed files of a site that has or had an archive.

import (
	"context"
	"errors"
	"slices"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

// DrainOwedFiles implements shardhost.Archiver. A file is settled by an intact bundle of its envelope, or else by hot copies.
func (s *Service) DrainOwedFiles(ctx context.Context, id ids.Shard, batch shard.OwedBatch, bases storeapi.Bases) []storeapi.DrainFailure {
	current, results := s.locateOwedEnvelopes(ctx, id, getEnvelopeKeys(batch.Records))
	var files []ids.FileInfo
	mayPromote := map[ids.FileKey]bool{}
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
	return append(s.options.Files.Backlog.DrainWithBases(ctx, promotable, bases), s.options.Files.Backlog.DrainHot(ctx, hotOnly, bases)...)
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

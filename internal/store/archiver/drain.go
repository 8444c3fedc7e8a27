package archiver

// This file settles owed files in a cluster in which either site has an archive.

import (
	"context"
	"errors"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

// DrainOwedFiles implements shardhost.Archiver. A file is settled by an intact bundle of its envelope, or else by hot copies.
func (s *Service) DrainOwedFiles(ctx context.Context, id ids.Shard, batch shard.OwedBatch, bases storeapi.Bases) []storeapi.DrainFailure {
	current, results, err := s.locateOwedEnvelopes(ctx, id, batch)
	var files []ids.FileInfo
	isListed := map[ids.FileKey]bool{}
	for _, record := range batch.Records {
		result := &locateResult{source: &shard.ArchiveEnvelope{}}
		if err == nil && len(record.EnvelopeKey) > 0 {
			result = results[ids.EnvelopeKey(record.EnvelopeKey)]
		}
		locator := result.source.Locator
		table := parseFileTable(locator)
		for _, file := range record.Files {
			key := ids.FileKey(file.Key)
			if containsFile(table, key) && current.isIntact(locator) {
				continue
			}
			if !isListed[key] {
				files, isListed[key] = append(files, ids.FileInfo{Key: key, Size: file.Size}), true
			}
		}
	}
	if len(files) == 0 {
		return nil
	}
	return s.options.Files.Backlog.DrainWithBases(ctx, files, bases)
}

func (s *Service) locateOwedEnvelopes(ctx context.Context, id ids.Shard, batch shard.OwedBatch) (*session, locateResults, error) {
	current, err := s.openSession(id)
	if err != nil {
		return nil, nil, err
	}
	keys := getEnvelopeKeys(batch.Records)
	// Open envelopes wait neither for the lock nor for the budget.
	results, pending, err := current.readEnvelopes(ctx, keys)
	if err != nil || len(pending) == 0 {
		return current, results, err
	}
	if err := errors.Join(current.checkIdentity(ctx), current.adoptArchive(ctx)); err != nil {
		return nil, nil, err
	}
	results, err = current.locateEnvelopes(ctx, keys, (*session).archiveEnvelope, nil)
	return current, results, err
}

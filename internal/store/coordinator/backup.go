package coordinator

import (
	"bytes"
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

func newMergeOperation(key ids.EnvelopeKey, request *shard.MergeRequest) *shard.Operation {
	return &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: key[:], MergeRequest: request}
}

// ScanShard returns a page of this site's copy of a shard. It sets request.BootstrapId.
func (s *EnvelopeService) ScanShard(ctx context.Context, id ids.Shard, request *backupapi.ScanRequest) (*backupapi.ScanPage, error) {
	if err := s.checkNotFencedOrIsolated(); err != nil {
		return nil, err
	}
	request.BootstrapId = s.options.SiteMap.GetMap().GetBootstrapID()
	result, err := s.submitOperation(ctx, id, newMergeOperation(ids.EnvelopeKey{}, &shard.MergeRequest{ScanRequest: request}))
	return result.GetMergeResult().GetScanPage(), err
}

// ReadBackupRecord is a fresh read that returns the tombstone of a purged envelope. It does not check the files.
// allowsUndecidedPurge is as in shard.RecordRange.
func (s *EnvelopeService) ReadBackupRecord(ctx context.Context, key ids.EnvelopeKey, allowsUndecidedPurge bool) (*backupapi.Record, error) {
	if err := s.checkNotFencedOrIsolated(); err != nil {
		return nil, err
	}
	record := &backupapi.Record{EnvelopeKey: key[:]}
	var page *shard.Record
	readPage := func(versions *shard.RecordRange) (_ []*envelope.Step, err error) {
		versions.AllowsUndecidedPurge = allowsUndecidedPurge
		if page, err = s.readRecordPage(ctx, key, versions, 0); err != nil {
			return nil, err
		}
		record.HasUndecidedPurge = record.HasUndecidedPurge || page.GetHasUndecidedPurge()
		steps, err := page.DecodeBackupSteps()
		record.Steps = append(record.Steps, steps...)
		return (&backupapi.Record{Steps: steps}).GetChain(), err
	}
	steps, err := readPage(&shard.RecordRange{})
	switch {
	case problem.HasCode(err, problem.Purged):
		record.Tombstone, err = s.readTombstone(ctx, key)
	case err == nil && page.Remainder != nil:
		_, err = s.recordPager.readRemainder(ctx, steps, page.Remainder, readPage)
	}
	if err != nil {
		return nil, err
	}
	return record, nil
}

// ReadBackupCreate returns the first step of an envelope once it is final at this site. The envelope may have later steps at either site.
func (s *EnvelopeService) ReadBackupCreate(ctx context.Context, key ids.EnvelopeKey) (*backupapi.Record, error) {
	if err := s.checkNotFencedOrIsolated(); err != nil {
		return nil, err
	}
	page, err := s.readRecordPage(ctx, key, &shard.RecordRange{LastVersion: 1}, 0)
	if err != nil {
		return nil, err
	}
	steps, err := page.DecodeBackupSteps()
	return &backupapi.Record{EnvelopeKey: key[:], Steps: steps}, err
}

// readTombstone takes an envelope whose purge is final.
func (s *EnvelopeService) readTombstone(ctx context.Context, key ids.EnvelopeKey) (*backupapi.Tombstone, error) {
	page, err := s.ScanShard(ctx, s.getShard(key), &backupapi.ScanRequest{Start: key[:], Limit: 1})
	if err != nil {
		return nil, err
	}
	if items := page.GetItems(); len(items) == 1 && bytes.Equal(items[0].EnvelopeKey, key[:]) && items[0].Tombstone != nil {
		return items[0].Tombstone, nil
	}
	return nil, problem.Unavailablef(problem.ReasonVersionUnavailable, "site %s does not have the purge of envelope %s yet", s.site, key.GetID())
}

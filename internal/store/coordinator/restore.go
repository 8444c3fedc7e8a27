package coordinator

import (
	"context"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

const (
	maxRestoreRoundCount = 6
	// restoreRoundDelay lets the log of a home at the other site arrive.
	restoreRoundDelay = 50 * time.Millisecond
)

// RestoreEnvelope adds what the live envelope lacks of a verified record, whose files must have been uploaded.
// It changes only an envelope whose relation is backupapi.Missing, and returns the relation once that is final.
func (s *EnvelopeService) RestoreEnvelope(ctx context.Context, record *backupapi.Record) (backupapi.Relation, error) {
	for round := range maxRestoreRoundCount {
		// A merge does nothing if one of its preconditions has ended, so only a comparison confirms it.
		if relation, err := s.compareRecord(ctx, record); err != nil || relation != backupapi.Missing {
			return relation, err
		}
		if err := s.mergeRecord(ctx, record); err != nil {
			return "", err
		}
		watchdog.ReportProgress(ctx)
		if err := clock.Sleep(ctx, time.Duration(round)*restoreRoundDelay); err != nil {
			return "", err
		}
	}
	return "", problem.Unavailablef(problem.ReasonOutcomeUnknown, "site %s does not show the restored steps of envelope %s yet", s.site, record.GetKey().GetID())
}

// RestoreHolds adds the active placements of a valid policy to an envelope, which may be unknown, and returns the result.
func (s *EnvelopeService) RestoreHolds(ctx context.Context, key ids.EnvelopeKey, policy *custody.Policy) (*custody.Policy, error) {
	request := &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_JOIN_CUSTODY, Custody: policy.OmitReleases()}
	result, err := s.submitOperation(ctx, s.getShard(key), newMergeOperation(key, request))
	return result.GetCustody(), err
}

func (s *EnvelopeService) compareRecord(ctx context.Context, record *backupapi.Record) (backupapi.Relation, error) {
	if err := s.checkNotFencedOrIsolated(); err != nil {
		return "", err
	}
	request := &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_COMPARE}
	for _, step := range record.GetChain() {
		request.StepHashes = append(request.StepHashes, step.Hash)
	}
	result, err := s.submitOperation(ctx, s.getShard(record.GetKey()), newMergeOperation(record.GetKey(), request))
	if err != nil {
		return "", err
	}
	return getRelation(record, result.MergeResult.GetComparison()), nil
}

func getRelation(record *backupapi.Record, live *shard.Comparison) backupapi.Relation {
	switch {
	case live.GetIsPurged():
		return backupapi.Purged
	case len(live.GetLastHash()) == 0:
		return backupapi.Missing
	case int(live.CommonVersion) == len(record.Steps):
		return backupapi.Present
	case len(live.LaterRequestIds) > 0:
		return backupapi.Diverged
	default:
		return backupapi.Missing
	}
}

func (s *EnvelopeService) mergeRecord(ctx context.Context, record *backupapi.Record) error {
	key, listed := record.GetKey(), record.ListFiles()
	files := make([]*envelope.File, len(listed))
	for index, file := range listed {
		hash := file.Key.GetHash()
		files[index] = &envelope.File{Sha256: hash[:]}
	}
	pins, err := s.pinFiles(ctx, key.GetTenant(), files, nil)
	if err != nil {
		return err
	}
	if pins.missingHash != nil {
		return problem.Errorf(problem.FileNotFound, "no file with sha256 %x has been uploaded", pins.missingHash)
	}
	operation := newMergeOperation(key, shard.NewRestoreRequest(record))
	operation.PinEpoch = pins.epoch
	for index, file := range listed {
		if files[index].Size != file.Size {
			return problem.Errorf(problem.InvalidRequest, "file %s has %d bytes, but the record lists size %d", file.Key.GetHash(), files[index].Size, file.Size)
		}
		operation.StagedFiles = append(operation.StagedFiles, shard.NewFileReference(file, false))
	}
	_, err = s.submitOperation(ctx, s.getShard(key), operation)
	return err
}

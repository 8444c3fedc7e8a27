package shard

import (
	"cmp"
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/records/crosssite"
)

// DecodeBackupSteps is DecodeSteps for a backup.
func (r *Record) DecodeBackupSteps() ([]*backupapi.RecordStep, error) {
	steps := make([]*backupapi.RecordStep, len(r.GetSteps()))
	for index, encoded := range r.GetSteps() {
		stored, err := new(decodedStep).decodeStep(encoded)
		if err != nil {
			return nil, fmt.Errorf("decode step %d: %w", index+1, err)
		}
		steps[index] = &backupapi.RecordStep{
			Step: stored.Step, OriginalPosition: cmp.Or(stored.Restoration.GetOriginalPosition(), stored.Position), HasExtendedEventId: stored.HasExtendedEventId,
		}
	}
	return steps, nil
}

// NewRestoreRequest returns the merge that adds the steps of record, or applies its tombstone to an unknown envelope.
func NewRestoreRequest(record *backupapi.Record) *MergeRequest {
	if record.Tombstone != nil {
		tombstone := newTombstone(record.Tombstone.CreateFingerprint, ids.EnvelopeKey(record.EnvelopeKey).GetOrigin(), crosssite.RestoredBirthPosition)
		return &MergeRequest{Action: MergeAction_MERGE_ACTION_PURGE, Steps: Branch{tombstone}.EncodeSteps()}
	}
	chain := make(Branch, len(record.Steps))
	for index, step := range record.Steps {
		chain[index] = &StoredStep{Step: step.Step, Position: step.OriginalPosition, HasExtendedEventId: step.HasExtendedEventId}
	}
	return &MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: chain.EncodeSteps()}
}

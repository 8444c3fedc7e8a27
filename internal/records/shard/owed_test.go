package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

func TestOwedBatchEndsAtItsRecordOrByteLimit(t *testing.T) {
	for fileSize, expectedCount := range map[int64]int{100: owedBatchSize, owedBatchBytes / 128: 128, 2 * owedBatchBytes: 1} {
		p := newKeyedMachine(t, newSealKey("key"))
		p.batch = p.db.NewBatch()
		p.machine.batch = p
		for range 2 * owedBatchSize {
			p.machine.addOwedRecord(&OwedRecord{Files: []*FileReference{{Key: make([]byte, ids.FileKeyLength), Size: fileSize}}})
		}
		require.NoError(t, p.batch.Commit(nil))
		expectedSequence := uint64(2 * owedBatchSize)
		for state := (owedFileFetcher{pass: passAll}); !state.isPassFinished; {
			if batch, isComplete := state.extendBatch(p.machine); isComplete {
				require.Len(t, batch, expectedCount)
				require.Equal(t, expectedSequence, batch[0].sequence)
				expectedSequence -= uint64(expectedCount)
			}
		}
		require.Zero(t, expectedSequence)
	}
}

func TestEnvelopeIsOpenUntilItsLastStep(t *testing.T) {
	p := newKeyedMachine(t, newSealKey("key"))
	for stepIndex := range lifecycleLength {
		step := newLifecycleAppend(0, stepIndex)
		p.applyCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{step}})
		require.Equal(t, stepIndex < lifecycleLength-1, isOpenEnvelope(p, step.EnvelopeKey), "step index %d", stepIndex)
	}
	require.False(t, isOpenEnvelope(p, nil), "an upload belongs to no envelope")
}

func TestAbsenceAtPeerSettlesOnlyADifference(t *testing.T) {
	fetched, absent, unreachable := ids.FileKey{1}, ids.FileKey{2}, ids.FileKey{3}
	newItem := func(key ids.FileKey, isDifference bool) owedItem {
		return owedItem{record: &OwedRecord{Files: []*FileReference{{Key: key[:]}}, IsDifference: isDifference}}
	}
	items := []owedItem{newItem(fetched, false), newItem(absent, true), newItem(unreachable, true), newItem(absent, false)}
	require.Equal(t, items[:2], selectSettledItems(items, []storeapi.DrainFailure{{Key: absent, IsAbsentAtPeer: true}, {Key: unreachable}}, func(*OwedRecord, *FileReference) bool { return false }))
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestOwedPageEndsAtItsRecordOrByteLimit(t *testing.T) {
	for fileSize, expectedCount := range map[int64]int{100: owedPageSize, owedPageBytes / 8: 8, 2 * owedPageBytes: 1} {
		p := newKeyedMachine(t, newSealKey("key"))
		p.batch = p.db.NewBatch()
		p.machine.batch = p
		for range 2 * owedPageSize {
			p.machine.addOwedRecord(&OwedRecord{Files: []*FileReference{{Key: make([]byte, ids.FileKeyLength), Size: fileSize}}})
		}
		require.NoError(t, p.batch.Commit(nil))
		first, cursor := p.machine.readOwedPage(nil, owedPageBytes)
		require.Len(t, first, expectedCount)
		second, _ := p.machine.readOwedPage(cursor, owedPageBytes)
		require.Equal(t, first[expectedCount-1].sequence-1, second[0].sequence)
	}
}

func TestEnvelopeIsOpenUntilItsLastStep(t *testing.T) {
	p := newKeyedMachine(t, newSealKey("key"))
	for stepIndex := range lifecycleLength {
		step := newLifecycleAppend(0, stepIndex)
		p.applyCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{step}})
		require.Equal(t, stepIndex < lifecycleLength-1, p.machine.isOpenEnvelope(step.EnvelopeKey), "step index %d", stepIndex)
	}
	require.False(t, p.machine.isOpenEnvelope(nil), "an upload belongs to no envelope")
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestUnverifiedRequestNeverSeals(t *testing.T) {
	p := newKeyedMachine(t, newSealKey("key"))
	var step *Append
	for stepIndex := range lifecycleLength {
		step = newLifecycleAppend(0, stepIndex)
		step.MustNotSeal = stepIndex > 0
		p.applyCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{step}})
		require.True(t, isOpenEnvelope(p, step.EnvelopeKey))
	}
	step.MustNotSeal = false
	p.applyCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{step}})
	require.False(t, isOpenEnvelope(p, step.EnvelopeKey))
}

func TestDifferenceIsOwedOnceAtATime(t *testing.T) {
	p := newKeyedMachine(t, newSealKey("key"))
	command := &Command{FileDifferences: []*FileReference{NewFileReference(ids.FileInfo{Size: 7}, true)}}
	for sequence := uint64(1); sequence <= 2; sequence++ {
		p.applyCommand(command)
		p.applyCommand(command)
		require.EqualValues(t, 7, p.machine.header.Owed.ByteCount)
		p.applyCommand(&Command{SettledOwedSequences: []uint64{sequence}})
		require.False(t, p.machine.owesFiles())
	}
}

package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

func TestRecordPagesMustFormTheChainOfTheFirstPage(t *testing.T) {
	newStep := func(previousHash, hash byte) *envelope.Step {
		return &envelope.Step{PreviousHash: []byte{previousHash}, Hash: []byte{hash}}
	}
	readRemainder := func(stored ...*envelope.Step) ([]*envelope.Step, error) {
		return new(recordPager).readRemainder(t.Context(), []*envelope.Step{newStep(0, 1)}, &shard.RecordRemainder{LastVersion: 3, LastHash: []byte{3}},
			func(next *shard.RecordRange) ([]*envelope.Step, error) { return stored[next.AfterVersion-1:][:1], nil })
	}
	steps, err := readRemainder(newStep(1, 2), newStep(2, 3))
	require.NoError(t, err)
	require.Len(t, steps, 3)
	_, err = readRemainder(newStep(9, 2), newStep(2, 3))
	require.True(t, problem.HasCode(err, problem.Unavailable))
	_, err = readRemainder(newStep(1, 2), newStep(2, 9))
	require.True(t, problem.HasCode(err, problem.Unavailable))
}

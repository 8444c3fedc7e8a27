package blob

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedFirstChunkIsNoProgress(t *testing.T) {
	var state flight
	source := state.observeReads(func(context.Context, *chunkRead) error { return nil })
	for _, index := range []int{0, 0, 0, 1} {
		var read chunkRead
		read.index = index
		require.NoError(t, source(t.Context(), &read))
	}
	require.EqualValues(t, 2, state.chunkCount.Load())
}

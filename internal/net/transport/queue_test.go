package transport

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/iobuffer"
)

func TestQueueKeepsFramesWholeAndDiscardsCanceledOnes(t *testing.T) {
	var queue byteQueue
	var isCanceled atomic.Bool
	var expected [][]byte
	var output bytes.Buffer
	for index, length := range []int{3 * maxWriteSize, 1, maxWriteSize, 0, maxCopiedBodySize + 1, maxWriteSize + 1} {
		header, body := []byte{byte(index)}, Body{Shared: iobuffer.CopyShared(bytes.Repeat([]byte{byte(index)}, length))}
		if index%2 == 0 {
			body.IsCanceled = &isCanceled
		}
		// The first frame is partly written before the cancellation.
		if index == 0 || body.IsCanceled == nil {
			expected = append(expected, slices.Concat(header, body.Data))
		}
		queue.addFrame(frameRequest, 0, 0, [][]byte{header}, body)
		body.Release()
	}
	for ; queue.length > 0; isCanceled.Store(true) {
		require.NoError(t, queue.consumePrefix(output.Write))
	}
	reader := frameReader{source: &output}
	for _, payload := range expected {
		received, err := reader.readFrame()
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload, received.payload))
	}
	require.Zero(t, output.Len())
}

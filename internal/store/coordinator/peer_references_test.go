package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

func TestPeerSearchMayOutlastAnAttemptTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const searchDuration = 3 * fileAttemptTimeout / 2
		nodes, expected := []ids.NodeID{1, 2, 3}, &shard.FileReply{}
		for successNumber := range int32(len(nodes) + 1) {
			var callCount atomic.Int32
			reply := awaitFirstReply(t.Context(), nodes, func(ids.NodeID) *shard.FileReply {
				defer time.Sleep(searchDuration)
				if callCount.Add(1) == successNumber {
					return expected
				}
				return nil
			})
			require.Equal(t, successNumber > 0, reply == expected, "call %d succeeds", successNumber)
			time.Sleep(searchDuration) // The remaining calls end.
		}
	})
}

func TestCanceledSearchAsksNoFurtherNode(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var callCount atomic.Int32
	require.Nil(t, awaitFirstReply(ctx, []ids.NodeID{1, 2, 3}, func(ids.NodeID) *shard.FileReply {
		callCount.Add(1)
		cancel()
		return nil
	}))
	require.EqualValues(t, 1, callCount.Load())
}

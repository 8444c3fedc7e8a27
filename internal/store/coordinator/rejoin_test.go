package coordinator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

func TestTakeoverIsPendingUntilItIsMirrored(t *testing.T) {
	newSummary := func(protocol *crosssite.State) *Summary {
		return &Summary{Shards: []*shard.Summary{{Header: &shard.Header{Protocol: protocol}}}}
	}
	peer := newSummary(&crosssite.State{PeerWatermark: 5, TakeoverPosition: 9})
	require.True(t, isTakeoverPending(&Summary{}, peer))
	require.True(t, isTakeoverPending(newSummary(&crosssite.State{MirrorPosition: 8}), peer))
	require.False(t, isTakeoverPending(newSummary(&crosssite.State{MirrorPosition: 9}), peer))
	require.False(t, isTakeoverPending(&Summary{}, newSummary(&crosssite.State{TakeoverPosition: 9})), "the homes have gone back")
}

func TestRejoinGuardPollsAgainOnlyAfterAReset(t *testing.T) {
	var guard rejoinGuard
	var hasRejoined atomic.Bool
	for range 2 {
		require.False(t, guard.isComplete(hasRejoined.Load))
		hasRejoined.Store(true)
		require.Eventually(t, func() bool { return guard.isComplete(hasRejoined.Load) }, time.Minute, time.Millisecond)
		hasRejoined.Store(false)
		require.True(t, guard.isComplete(hasRejoined.Load))
		guard.reset()
	}
}

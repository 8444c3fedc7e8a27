package witness

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueriesOfANodeWithoutHeartbeatsSettleThePresence(t *testing.T) {
	p := newPresence(allNodes)
	for range reconnectTicks {
		require.False(t, p.exchangePresence(siteA, FenceUnchanged).IsSettled)
		p.advanceTick()
	}
	require.True(t, p.exchangePresence(siteA, FenceUnchanged).IsSettled)
}

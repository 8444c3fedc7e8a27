package blob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedgesAreAShareOfRecentTransfers(t *testing.T) {
	const transferCount, interval = 10_000, 10 * time.Millisecond
	var policy hedgePolicy
	now := time.Unix(1e9, 0)
	reserveAllHedges := func() (hedgeCount int) {
		for policy.reserveHedge(now, typicalFileSize) {
			hedgeCount++
		}
		return hedgeCount
	}
	recordTransfer := func() {
		now = now.Add(interval)
		policy.recordTransfer(now, now, typicalFileSize)
	}
	require.Zero(t, reserveAllHedges())
	hedgeCount := 0
	for range transferCount {
		recordTransfer()
		hedgeCount += reserveAllHedges()
	}
	require.InDelta(t, transferCount/20, hedgeCount, 1, "every transfer is late")
	for range transferCount {
		recordTransfer()
	}
	require.InDelta(t, 50, reserveAllHedges(), 1, "a burst after 100 s without a hedge has the transfers of 500 ms")
}

func TestLatenessFollowsTheMedianOfSimilarSizes(t *testing.T) {
	var policy hedgePolicy
	recordTransfers := func(count int, latency time.Duration) time.Duration {
		for range count {
			policy.recordTransfer(time.Time{}, time.Time{}.Add(latency), smallSize)
		}
		lateLatency, _ := policy.getLateLatency(smallSize)
		return lateLatency
	}
	recordTransfers(1, time.Second)
	require.Equal(t, 60*time.Millisecond, recordTransfers(10, 40*time.Millisecond), "the first transfer had a handshake")
	require.Less(t, recordTransfers(3, time.Minute), 70*time.Millisecond)
	require.Equal(t, 600*time.Millisecond, recordTransfers(100, 400*time.Millisecond))
	_, isKnown := policy.getLateLatency(typicalFileSize)
	require.False(t, isKnown)
}

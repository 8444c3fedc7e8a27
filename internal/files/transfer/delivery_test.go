package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagFollowsTheQueuedBytesOfASlowRouteAndIgnoresAStall(t *testing.T) {
	const roundTrip, fileSize = 30 * time.Millisecond, 400_000
	var estimator deliveryEstimator
	estimator.recordRoundTrip(roundTrip)
	recordWrites := func(count int, transferTime time.Duration) {
		for range count {
			estimator.recordWrite(roundTrip+storeAllowance+transferTime, fileSize)
		}
	}
	recordWrites(9, 0)
	recordWrites(3, time.Second)
	require.Zero(t, estimator.estimateLag(fileSize))

	recordWrites(9, 40*time.Millisecond)
	require.Equal(t, 120*time.Millisecond, estimator.estimateLag(3*fileSize))
}

func TestRouteIsFastOnlyAfterARecentTimelyLongWrite(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	var estimator deliveryEstimator
	estimator.recordRoundTrip(roundTrip)
	now := time.Now()
	estimator.recordWrite(roundTrip, 400_000)
	require.False(t, estimator.isFast(now))

	for latency, err := range map[time.Duration]error{roundTrip + longStoreAllowance + 1: nil, roundTrip: ErrUnresponsive} {
		estimator.recordLongWrite(now, roundTrip+longStoreAllowance, nil)
		require.True(t, estimator.isFast(now))
		require.False(t, estimator.isFast(now.Add(fastRouteLifetime)))
		estimator.recordLongWrite(now, latency, err)
		require.False(t, estimator.isFast(now))
	}
}

package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLossIsRecentForItsLifetime(t *testing.T) {
	var lossCount int64
	detector, now := lossDetector{readLossCount: func() int64 { return lossCount }}, time.Now()
	require.False(t, detector.hasRecentLoss(now))
	lossCount++
	require.True(t, detector.hasRecentLoss(now.Add(lossSampleInterval)))
	require.True(t, detector.hasRecentLoss(now.Add(recentLossLifetime)))
	require.False(t, detector.hasRecentLoss(now.Add(2*recentLossLifetime)))
}

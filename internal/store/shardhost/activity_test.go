package shardhost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeIsActiveFromAUseUntilAWholePeriodHasNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		activations := make(chan struct{}, 10)
		tracker := &activityTracker{onActivation: func() { activations <- struct{}{} }}
		for range 5 {
			tracker.recordUse()
			time.Sleep(activityPeriod - time.Second)
			require.True(t, tracker.isActive())
		}
		require.Len(t, activations, 1)
		time.Sleep(2 * activityPeriod)
		require.False(t, tracker.isActive())
	})
}

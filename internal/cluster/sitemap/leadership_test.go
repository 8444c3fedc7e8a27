package sitemap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReturnBackoffDoublesUpToTheMaximum(t *testing.T) {
	var backoff returnBackoff
	now := time.Unix(0, 0)
	require.True(t, backoff.allowsTransfer(1, now))
	for _, expectedSeconds := range []int{3, 6, 12, 24, 48, 96, 180, 180} {
		backoff.recordTransfer(1, now)
		now = now.Add(time.Duration(expectedSeconds) * time.Second)
		require.False(t, backoff.allowsTransfer(1, now.Add(-time.Millisecond)))
		require.True(t, backoff.allowsTransfer(1, now))
		now = now.Add(time.Second)
	}
}

func TestReturnBackoffResets(t *testing.T) {
	now := time.Unix(0, 0)
	initial := returnBackoff{node: 1, interval: time.Minute, endTime: now.Add(time.Minute)}

	backoff := initial
	backoff.recordTransfer(1, initial.endTime.Add(leaderBackoffResetTime))
	require.Equal(t, leaderReturnDelay, backoff.interval, "the node kept the leadership")

	backoff = initial
	require.True(t, backoff.allowsTransfer(2, now))
	backoff.recordTransfer(2, now)
	require.Equal(t, leaderReturnDelay, backoff.interval, "the preferred node changed")
}

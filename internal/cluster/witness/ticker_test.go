package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayIsAlignedAndAtLeastHalfAnInterval(t *testing.T) {
	const interval = 100 * time.Millisecond
	for offset := time.Duration(0); offset < 2*interval; offset += time.Millisecond {
		now := time.Unix(1_800_000_000, 0).Add(offset)
		delay := getTickDelay(now, interval)
		require.Zero(t, (offset+delay)%interval)
		require.Greater(t, delay, interval/2)
		require.LessOrEqual(t, delay, interval*3/2)
	}
}

package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnyClockProvesElapsedTime(t *testing.T) {
	for _, end := range []Reading{{Monotonic: time.Hour}, {Wall: time.Hour}, {Boot: time.Hour, Wall: -2 * time.Hour}} {
		require.Equal(t, time.Hour, end.GetMaxElapsed(Reading{}))
	}
	require.Zero(t, Reading{Wall: time.Hour}.GetSteadyElapsed(Reading{}))
}

func BenchmarkReadClocks(b *testing.B) {
	for b.Loop() {
		ReadClocks()
	}
}

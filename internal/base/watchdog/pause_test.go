package watchdog

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPauseKeepsTheRemainingTime(t *testing.T) {
	for _, pauseDuration := range []time.Duration{0, time.Second / 2, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			time.Sleep(3 * time.Second)
			pause := StartPause(ctx)
			time.Sleep(pauseDuration)
			pause.EndPause()
			requireStallAfter(ctx, t, time.Second)
		})
	}
}

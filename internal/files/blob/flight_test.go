package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
)

func TestOnlyLargeTransfersExtendTheTimeoutOfALaterFile(t *testing.T) {
	const timeout, transferDuration = 4 * time.Second, time.Second
	for size, expectedDuration := range map[int64]time.Duration{smallSize: timeout, 600 << 10: transferDuration + timeout} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := watchdog.WithTimeout(t.Context(), timeout)
			defer cancel()
			startTime := time.Now()
			// The empty file never arrives.
			errs := runFlights(ctx, []ids.FileInfo{{Size: size}, {Size: size}, {}}, func(file ids.FileInfo) *flight {
				state := &flight{finished: make(chan struct{})}
				if file.Size > 0 {
					time.AfterFunc(transferDuration, func() { close(state.finished) })
				}
				return state
			})
			require.NoError(t, errs[1])
			require.Error(t, errs[2])
			require.Equal(t, expectedDuration, time.Since(startTime), "size %d", size)
		})
	}
}

package memnet

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCapOfEitherHostLimitsTheRateAndKeepsTheOrder(t *testing.T) {
	for _, isSenderCapped := range []bool{true, false} {
		runFixture(t, func(t *testing.T, f fixture) {
			capped := f.acceptor
			if isSenderCapped {
				capped = f.dialer
			}
			capped.SetLimits(Limits{BandwidthMbit: 8})
			startTime, sent := time.Now(), bytes.Repeat([]byte("0123456789"), 100_000)
			for _, part := range [][]byte{sent[:7], sent[7:]} {
				_, err := f.dialed.Write(part)
				require.NoError(t, err)
			}
			require.NoError(t, f.dialed.Close())
			received, err := io.ReadAll(f.accepted)
			require.NoError(t, err)
			require.Equal(t, sent, received)
			require.Equal(t, time.Second+testRTT/2, time.Since(startTime).Truncate(time.Millisecond))
		})
	}
}

func TestPauseRepeats(t *testing.T) {
	runFixture(t, func(t *testing.T, f fixture) {
		f.acceptor.SetLimits(Limits{PauseDuration: 400 * time.Millisecond, PausePeriod: 420 * time.Millisecond})
		for _, expected := range []time.Duration{400 * time.Millisecond, testRTT / 2, 405 * time.Millisecond} {
			elapsed, err := transferByte(t, f.dialed, f.accepted)
			require.NoError(t, err)
			require.Equal(t, expected, elapsed.Round(time.Millisecond))
		}
	})
}

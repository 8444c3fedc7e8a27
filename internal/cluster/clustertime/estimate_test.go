package clustertime

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
)

const (
	year   = 365 * 24 * time.Hour
	right  = 57 * year
	ahead  = right + year
	behind = right - year
)

func newSamples(values ...time.Duration) (samples []sample) {
	for index, value := range values {
		delay := time.Duration(index) * time.Millisecond
		samples = append(samples, sample{value - delay, value + delay})
	}
	return samples
}

func TestOneWrongClockNeverDecides(t *testing.T) {
	for clockCount := 1; clockCount <= 7; clockCount++ {
		for wrongIndex := range clockCount {
			for _, wrong := range []time.Duration{ahead, behind, right + 3*time.Second} {
				for _, estimates := range [][]sample{nil, newSamples(right)} {
					values := slices.Repeat([]time.Duration{right}, clockCount)
					values[wrongIndex] = wrong
					agreed, isDecided := (&round{newSamples(values...), estimates}).chooseTime()
					require.Equal(t, clockCount > 2 || estimates != nil, isDecided, values)
					if isDecided {
						require.LessOrEqual(t, (agreed - right).Abs(), 10*time.Millisecond, values)
					}
				}
			}
		}
	}
}

func TestMajorityOfClocksDecides(t *testing.T) {
	rounds := map[string]*round{
		"two clocks agree":               {clocks: newSamples(right, right)},
		"all clocks were corrected":      {newSamples(right, right, right), newSamples(behind)},
		"own site is wrong":              {clocks: newSamples(ahead, ahead, ahead, right, right, right, right)},
		"own site is wrong, no witness":  {newSamples(behind, behind, behind, right, right, right), newSamples(right)},
		"tie without an earlier verdict": {clocks: newSamples(ahead, ahead, ahead, right, right, right)},
	}
	for name, r := range rounds {
		agreed, isDecided := r.chooseTime()
		require.True(t, isDecided, name)
		require.LessOrEqual(t, (agreed - right).Abs(), 10*time.Millisecond, name)
	}
}

func TestEstimateIgnoresWallClockButNotSuspension(t *testing.T) {
	latest := &estimate{start: clock.Reading{Wall: right}, agreed: right}
	for _, wall := range []time.Duration{ahead, behind} {
		now := clock.Reading{Monotonic: time.Second, Wall: wall}
		require.Equal(t, right+time.Second, latest.getTime(now))
		require.Equal(t, wall == ahead, latest.mayBeBehind(now))
	}
	resumed := clock.Reading{Boot: time.Hour, Wall: right + time.Hour}
	require.Equal(t, right+time.Hour, latest.getTime(resumed))
	require.False(t, latest.mayBeBehind(resumed))
}

// FuzzReply checks that no reply of one process moves the time away from two clocks that agree.
func FuzzReply(f *testing.F) {
	f.Add([]byte("0123456789abcdef"))
	f.Fuzz(func(t *testing.T, reply []byte) {
		r := &round{clocks: newSamples(right, right)}
		if report := decodeReply(0, reply, time.Millisecond); report != nil {
			r.clocks, r.estimates = append(r.clocks, report.wall), newRound([]clockReport{*report}).estimates
		}
		agreed, isDecided := r.chooseTime()
		require.True(t, isDecided)
		require.Equal(t, right, agreed)
	})
}

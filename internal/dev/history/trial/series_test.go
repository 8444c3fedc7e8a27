package trial

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSeriesContinuesAfterFailedSeedAndSumsTotals(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var output strings.Builder
	series := Series{FirstSeed: 7, Duration: time.Hour, WorkerCount: 1, Output: &output}
	series.GetFreeBytes = func() (uint64, error) { return bytesPerRandomTrial, nil }
	series.RunSeed = func(_ context.Context, seed uint64) (Totals, error) {
		totals := Totals{Operations: map[string]int{"two_site": 10}, Faults: map[string]int{"cut": 2}}
		switch seed {
		case 8:
			totals.Violations = map[string]int{"one_order": 1}
			return totals, errors.New("the evidence is in directory")
		case 9:
			cancel()
		}
		return totals, nil
	}
	require.EqualError(t, series.RunTrials(ctx), "the seeds [8] failed")
	for _, line := range []string{"seed 8 FAILED: the evidence is in directory", "seeds: 3 (7 to 9)", "operations: 30 (two_site: 30)", "faults: 6 (cut: 6)", "violations: 1 (one_order: 1)"} {
		require.Contains(t, output.String(), "\n"+line)
	}
}

func TestSeriesStopsBeforeEvidenceFillsTheDisk(t *testing.T) {
	var output strings.Builder
	freeBytes := 3*bytesPerRandomTrial - 1
	series := Series{FirstSeed: 7, Duration: time.Hour, WorkerCount: 1, Output: &output}
	series.GetFreeBytes = func() (uint64, error) { return freeBytes, nil }
	series.RunSeed = func(context.Context, uint64) (Totals, error) {
		require.GreaterOrEqual(t, freeBytes, bytesPerRandomTrial)
		freeBytes -= bytesPerRandomTrial
		return Totals{}, errors.New("the evidence is in directory")
	}
	require.EqualError(t, series.RunTrials(t.Context()), "the seeds [7 8] failed")
	require.Contains(t, output.String(), "a worker starts no further seed: 7 GiB are free")
}

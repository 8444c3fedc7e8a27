// Package modeltest holds the flags and assertions that the tests of all models share.
package modeltest

import (
	"flag"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/verify/model/search"
)

const (
	maxMutationWalkCount    = 2_000_000
	maxUnrecordedStateCount = 50_000
)

var (
	isUpdating = flag.Bool("update", false, "record the counterexamples that take long to find")
	isFull     = flag.Bool("full", false, "search with the larger bounds, which takes minutes and several GB")
	walkCount  = flag.Int("walks", 0, "the number of random walks; 0 selects the model's default")
	seed       = flag.Uint64("seed", 1, "the seed of the random walks")
)

// skipUnderRaceDetector loses no check, since the models share no state between goroutines.
func skipUnderRaceDetector(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector makes the search ten times slower")
	}
}

// ChooseBounds returns full under the flag -full, and otherwise quick.
func ChooseBounds[T any](quick, full T) T {
	if *isFull {
		return full
	}
	return quick
}

// WalkRandomly runs the walks that the flags -walks and -seed select.
func WalkRandomly[S, A comparable](model search.Model[S, A], defaultWalkCount int) search.Result {
	if *walkCount != 0 {
		defaultWalkCount = *walkCount
	}
	return search.WalkRandomly(model, defaultWalkCount, *seed)
}

// RequireNoViolation runs a search as a subtest.
func RequireNoViolation(t *testing.T, name string, runSearch func() search.Result) {
	t.Run(name, func(t *testing.T) {
		skipUnderRaceDetector(t)
		result := runSearch()
		t.Log(result)
		require.NoError(t, result.Violation)
	})
}

// RequireViolation runs a subtest that must find a violation in the model of a mutation. It first replays
// testdata/NAME.txt, which the flag -update writes if the search is long.
func RequireViolation[S, A comparable](t *testing.T, name string, model, unmutated search.Model[S, A]) {
	t.Run(name, func(t *testing.T) {
		skipUnderRaceDetector(t)
		path := filepath.Join("testdata", name+".txt")
		recorded, _ := os.ReadFile(path) // Most mutations have no file.
		result := search.ReplayTrace(model, strings.Split(string(recorded), "\n"))
		if result.Violation == nil {
			result = WalkRandomly(model, maxMutationWalkCount)
		}
		t.Log(result)
		require.Error(t, result.Violation)
		require.NoError(t, search.ReplayTrace(unmutated, result.Trace).Violation, "the trace does not need the mutation")
		if *isUpdating && (len(recorded) > 0 || result.StateCount > maxUnrecordedStateCount) {
			require.NoError(t, os.WriteFile(path, []byte(strings.Join(result.Trace, "\n")+"\n"), 0o644))
		}
	})
}

// Package simulation runs the real shard, cross-site, envelope and witness rules in a seeded,
// deterministic simulation of two sites. It has tests only.
//
//	go test ./internal/verify/simulation                                # the default seeds
//	go test ./internal/verify/simulation -first-seed 1000 -seeds 50000  # a longer search
//	go test ./internal/verify/simulation -v -seed 17 > trace.txt        # replays one seed with its trace
//
// journal/simulation.md describes the models, the checks and the mutations that they detect.
package simulation

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	replayedSeed    = flag.Uint64("seed", 0, "run only this seed and print its trace")
	firstSeed       = flag.Uint64("first-seed", 1, "the first seed of the search")
	seedCount       = flag.Uint64("seeds", getDefaultSeedCount(), "the number of seeds to run")
	maxFailureCount = flag.Int("max-failures", 5, "stop the search after this number of failed seeds")
)

// coverageSeedCount seeds are enough to reach every required path.
const coverageSeedCount = 300

// getDefaultSeedCount is low under the race detector, which is slow and has only one thread per run to check.
func getDefaultSeedCount() uint64 {
	if info, _ := debug.ReadBuildInfo(); info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return coverageSeedCount / 15
	}
	return coverageSeedCount
}

// requiredPaths must each be reached by a search of at least coverageSeedCount seeds.
var requiredPaths = []string{
	"takeover", "second takeover of one detach", "solo grant", "peer grant", "resync", "transfer own", "transfer back", "step voided", "purge", "purge voided",
	"express copy", "express copy adopted", "re-seed", "snapshot of several pages", "step cut back", "single_site step lost",
	"two_site receipt", "single_site receipt", "single_site upload", "record", "rejection", "forwarded operation",
	"file deleted", "delete refused by a pin", "released files", "re-pin", "expiry", "list page", "feed consumer moved",
	"deferred event",
	"proposal lost", "proposal committed after a leader change", "call to a deposed leader", "repeated call", "pause inside an event",
	"group retired", "TRUST_CONFIRMED", "TRUST_PARTIAL", "HOLD_PEER_HOMES", "HOLD_OLD",
	"bulk row created at the peer", "bulk row adopted", "create withdrawn", "create kept after a takeover",
}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// runSeed returns the paths that the run reached, and the first failed check or panic.
func runSeed(seed uint64, trace io.Writer) (coverage map[string]int, err error) {
	return runWorld(newWorld(seed, trace))
}

func runWorld(w *world) (coverage map[string]int, err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case violation:
			err = failure
		default:
			err = fmt.Errorf("no panic: at %.4f s: %v\n%s", w.now.Seconds(), failure, debug.Stack())
		}
	}()
	coverage = w.coverage
	w.runScenario()
	return coverage, nil
}

func TestSeedsSatisfyAllChecks(t *testing.T) { searchSeeds(t, requiredPaths, runSeed) }

func searchSeeds(t *testing.T, requiredPaths []string, runSeed func(seed uint64, trace io.Writer) (map[string]int, error)) {
	if *replayedSeed != 0 {
		_, err := runSeed(*replayedSeed, os.Stdout)
		require.NoError(t, err)
		return
	}
	var mutex sync.Mutex
	failures, seedCountsByPath := map[uint64]error{}, map[string]int{}
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed, isStopped := *firstSeed, false; seed < *firstSeed+*seedCount && !isStopped; seed++ {
		runs.Go(func() error {
			coverage, err := runSeed(seed, nil)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[seed] = err
			}
			for path, count := range coverage {
				seedCountsByPath[path] += min(count, 1)
			}
			return nil
		})
		mutex.Lock()
		isStopped = len(failures) >= *maxFailureCount
		mutex.Unlock()
	}
	require.NoError(t, runs.Wait())
	for _, seed := range slices.Sorted(maps.Keys(failures)) {
		t.Errorf("-seed %d: %v", seed, failures[seed])
	}
	if t.Failed() || *seedCount < coverageSeedCount {
		return
	}
	for _, path := range requiredPaths {
		t.Logf("%6d seeds reached %q", seedCountsByPath[path], path)
		assert.Positive(t, seedCountsByPath[path], "no seed reached %q", path)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	if *replayedSeed != 0 {
		t.Skip("-seed selects one run")
	}
	for seed := uint64(1); seed <= 5; seed++ {
		var first, second bytes.Buffer
		tracedCoverage, _ := runSeed(seed, &first)
		_, _ = runSeed(seed, &second)
		coverage, _ := runSeed(seed, nil)
		assert.True(t, bytes.Equal(first.Bytes(), second.Bytes()), "two traces of seed %d differ", seed)
		assert.Equal(t, tracedCoverage, coverage, "the trace changes the run of seed %d", seed)
	}
}

package virtual

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/test/scenario"
)

// Fault test 1.
func TestRandomFaultsWithEviction(t *testing.T) {
	runForEachSeed(t, "2-3", func(t *testing.T, s *scenario.Scenario, seed uint64) {
		f, random := evictionFixture{&archiverFixture{Scenario: s, t: t}}, rand.New(rand.NewPCG(seed, 0))
		startFaults := func() func() {
			return s.RunInBackground(func(ctx context.Context) { f.injectStoreFaults(ctx, random) })
		}
		stopFaults, endedRoundCount := startFaults(), 0
		runFaultRounds(t, s, seed, true, func() {
			stopFaults()
			s.WaitUntilWitnessGrants()
			if endedRoundCount++; endedRoundCount < roundCount {
				stopFaults = startFaults()
			}
		})
		require.NoError(t, trial.AuditEachSiteAlone(t.Context(), s.Recorder, s.Injector, recoveryTimeout))
		s.CheckHistory()
		f.requireNoLostFile()
	}, withArchiveAfter(0))
}

// injectStoreFaults changes the state of a random site's archive every few seconds, until ctx ends.
func (f evictionFixture) injectStoreFaults(ctx context.Context, random *rand.Rand) {
	defer f.setStoreFault(nil, history.Sites...)
	delayOperation := func(ctx context.Context, _, _ string) error { return clock.Sleep(ctx, 700*time.Millisecond) }
	faults := []objectstoretest.Fault{nil, nil, nil, nil, failStoreOperation, blockStoreOperation, failBundleReads, delayOperation}
	for history.Sleep(ctx, time.Duration(random.Int64N(int64(4*time.Second)))) {
		f.setStoreFault(faults[random.IntN(len(faults))], history.Sites[random.IntN(len(history.Sites))])
	}
}

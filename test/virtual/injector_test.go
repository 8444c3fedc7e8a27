package virtual

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

func TestInjectorDetectsDoubtedEnvelopesOfSiteInSync(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a witness", "cut a b")
		// The first creates wait until site a has detached, so only the later ones are private.
		createOpenEnvelopes(s, "a")
		createOpenEnvelopes(s, "a")
		s.InjectFaults("power-off a", "heal", "start a")
		s.WaitForRecovery()
		assert.True(t, s.Injector.AreShardsWaiting(t.Context(), "a"), "site a needs `serafin site recover`")
		assert.False(t, s.Recorder.IsRecoveryAdvised(t.Context(), "b"), "site b only waits for the recovery of site a")
		finishAfterRecovery(t, s, "a")
		assert.False(t, s.Injector.AreShardsWaiting(t.Context(), "a"), "site a has been recovered")
	}, useFourShards)
}

// Work takes no virtual time, so a longer route stands for the delay that the flood would cause.
func TestInjectedFloodIsRefusedAndPassesTheChecks(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("delay a b 100ms")
		stopSigner := s.RunInBackground(func(ctx context.Context) {
			for ctx.Err() == nil {
				if create := s.SendOnce("a1", s.NewCreate(history.NewFile(scenario.SmallFileSize))); !assert.True(t, create.IsSuccess(), create.String()) {
					return
				}
			}
		})
		for _, kind := range []history.Kind{history.Feed, history.List, history.Upload} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			s.Injector.FloodNode(ctx, "other", "a", kind)
			cancel()
			require.NotEmpty(t, s.ListOperations(0, func(operation *history.Operation) bool { return operation.Kind == kind && operation.IsSuccess() }), kind)
		}
		stopSigner()
		require.NotEmpty(t, s.ListOperations(0, func(operation *history.Operation) bool { return operation.Status == http.StatusTooManyRequests }))
		s.InjectFaults("heal")
		s.FinishScenario()
	}, useFourShards)
}

func TestSiteRecoversFromInjectedStaggeredBoot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				envelopeIDs := createOpenEnvelopes(s, "a", "b")
				require.NoError(t, s.Injector.InjectStaggeredBoot(t.Context(), rand.New(rand.NewPCG(seed, 0)), "a"))
				bootTimes := map[time.Duration]bool{}
				for _, fault := range s.Recorder.ListFaults() {
					if fault.Kind == history.Kill {
						bootTimes[fault.End] = true
					}
				}
				require.Len(t, bootTimes, len(s.Recorder.ListNodes("a")))
				viewEnvelopes(s, "a", envelopeIDs)
				s.FinishScenario()
			}, useFourShards)
		})
	}
}

package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/test/knownbug"
)

// shareCores makes the simulated resource the cores of all nodes. As package liveness does, they
// report a scheduling delay once waits of over 100 ms add up to 800 ms, until 18 s after the last one.
func (s *simulation) shareCores() {
	for _, node := range s.nodes {
		var delaySum time.Duration
		var expiryTime time.Time
		node.SetSchedulingDelaySource(func() time.Duration {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if time.Until(s.idleTime) > 100*time.Millisecond {
				if delaySum += updateInterval; delaySum > 800*time.Millisecond {
					expiryTime = time.Now().Add(18 * time.Second)
				}
			}
			return min(max(time.Until(expiryTime), 0), time.Second)
		})
	}
}

// requireLatencyUnderOverload offers small writes at 1.5 times the capacity that nodeCount nodes share.
func requireLatencyUnderOverload(t *testing.T, nodeCount int, capacity float64, maxP99 time.Duration) {
	runSimulation(t, nodeCount, capacity, false, func(s *simulation) {
		s.shareCores()
		result := s.offerLoad("greedy", smallFileSize, 1.5)
		s.clients.Wait()
		s.t.Logf("utilization %.2f, p50 %s, p99 %s", s.getUtilization(result), result.getPercentile(50), result.getPercentile(99))
		require.Less(s.t, result.getPercentile(99), maxP99, "the minimum windows admit a long queue")
		require.Greater(s.t, s.getUtilization(result), 0.9)
	})
}

func TestOverloadOfSeveralNodesKeepsTheLatency(t *testing.T) {
	knownbug.ExpectFailure(t, "OV1", "the minimum windows admit a long queue")
	requireLatencyUnderOverload(t, 6, 5e6, time.Second)
}

func TestOverloadOfManyNodesAdmitsNoRequestThatWaitsBeyondItsTimeout(t *testing.T) {
	requireLatencyUnderOverload(t, 32, 5e6, 4*time.Second)
}

func TestSchedulingDelayCausesNoRefusalBelowCapacity(t *testing.T) {
	for _, size := range []int64{smallFileSize, fileSize} {
		runSimulation(t, 3, float64(500*size), false, func(s *simulation) {
			s.shareCores()
			s.mutex.Lock()
			s.machineDelay = 300 * time.Millisecond
			s.mutex.Unlock()
			result := s.offerLoad("demo", size, 0.1)
			time.Sleep(steadyTime)
			s.occupyResource(int64(1.2 * s.capacity))
			s.clients.Wait()
			require.Zero(s.t, result.refusalCount, "size %d", size)
		})
	}
}

func TestWaitDuringASchedulingDelayGivesNo429BelowTheMinimumDemand(t *testing.T) {
	runSimulation(t, 1, processingCapacity, false, func(s *simulation) {
		limiter, account := s.nodes[0].Processing, Account{Class: ClassCreate}
		limiter.onUse, limiter.limit = func() {}, minDelayedLimit
		limiter.hasSchedulingDelay.Store(true)
		held := limiter.takePermit(account, minDelayedLimit)
		defer held.Release()
		_, err := limiter.AcquirePermit(s.t.Context(), account, RequestCost)
		require.Error(s.t, err)
		require.False(s.t, problem.HasCode(err, problem.Overloaded), "AcquirePermit returned %v", err)
	})
}

package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

func TestOverloadRefusesOnlyTheBacklogOfNewHeavyRequests(t *testing.T) {
	runSimulation(t, 1, processingCapacity, false, func(s *simulation) {
		limiter := s.nodes[0].Processing
		limiter.onUse, limiter.limit, s.nodes[0].processingRule.limit = func() {}, minProcessingLimit, minProcessingLimit
		running := limiter.takePermit(Account{Class: ClassCreate}, lightLimitFactor*minProcessingLimit)
		defer s.clients.Wait()
		defer running.Release()
		startRequests := func(acquire acquireFunc, tenant string, requestCount int) *atomic.Int64 {
			refusalCount := new(atomic.Int64)
			for range requestCount {
				s.clients.Go(func() {
					permit, err := acquire(limiter, s.t.Context(), Account{ids.NewTenant(tenant), ClassCreate}, fileSize)
					if permit.Release(); problem.HasCode(err, problem.Overloaded) {
						refusalCount.Add(1)
					}
				})
			}
			return refusalCount
		}
		heavy, segments := startRequests((*Limiter).AcquirePermit, "greedy", 20), startRequests((*Limiter).WaitForPermit, "greedy", 2)
		light := startRequests((*Limiter).AcquirePermit, "signer", 2)
		for _, expectedCount := range []int64{0, 20} {
			time.Sleep(2 * maxBacklogAge)
			s.nodes[0].updateLimits(time.Now())
			synctest.Wait()
			require.Equal(s.t, expectedCount, heavy.Load())
			require.Zero(s.t, segments.Load()+light.Load())
			limiter.overload.remainingDuration = overloadExpiry
		}
	})
}

func TestDetectionOfOverloadBehindALargeBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		growthPerInterval               int64
		hasRefusingNeighbor, isExpected bool
	}{
		"constant queue":                      {0, false, false},
		"constant queue, a neighbor refuses":  {0, true, true},
		"growth by less than half the demand": {50, false, true},
	} {
		var detector overloadDetector
		for index := range int64(20) {
			demand := 3000 + index*test.growthPerInterval
			detector.addSample(queueSample{waiterCount: int(demand), demand: demand, costPerSecond: 1000, hasReleased: true, hasRefusingNeighbor: test.hasRefusingNeighbor})
		}
		require.Equal(t, test.isExpected, detector.isOverloaded(), name)
	}
}

func TestIsolationYieldsToThroughputAndToAGrowingQueue(t *testing.T) {
	var rule isolationRule
	usage := intervalUsage{costPerSecond: processingCapacity, peakUsed: minIsolationLimit, demand: 2 * minProcessingLimit, hasQueued: true, hasLightTenant: true}
	sample := delaySample{delay: time.Second, target: processingAllowance, minLimit: minProcessingLimit}
	for range saturationDuration / updateInterval {
		rule.adjustSample(usage, sample, baseRoundTrip)
	}
	require.Greater(t, rule.adjustSample(usage, sample, baseRoundTrip).target, sample.delay, "the limit must rise while the throughput is low")
	usage.demand += usage.demand / 4
	for range 2 * saturationDuration / updateInterval {
		require.Equal(t, sample, rule.adjustSample(usage, sample, baseRoundTrip))
	}
}

func TestLoadJustBelowCapacityIsNotLimited(t *testing.T) {
	runSimulation(t, 3, 2*processingCapacity, false, func(s *simulation) {
		heavy, light := s.offerLoad("demo", fileSize, 0.93), s.offerLoad("signer", fileSize/8, 0.02)
		var queuedCost int64
		for ; time.Since(s.startTime) < endTime; time.Sleep(updateInterval / 10) {
			for _, node := range s.nodes {
				queuedCost += node.Processing.getState().Queued
			}
		}
		s.clients.Wait()
		require.Zero(s.t, queuedCost)
		require.Zero(s.t, heavy.refusalCount+light.refusalCount)
	})
}

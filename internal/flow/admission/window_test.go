package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
)

func (s *simulation) admitLargeRecord() (*Ticket, error) {
	ticket := new(Ticket)
	return ticket, ticket.AdmitRequest(s.t.Context(), s.nodes[0], Demand{RecordBytes: MaxPermitBytes})
}

func TestStalledLargeRecordCausesNoRefusalOnIdleLink(t *testing.T) {
	runSimulation(t, 1, linkCapacity, true, func(s *simulation) {
		for range minProcessingLimit / MaxPermitBytes {
			ticket, err := s.admitLargeRecord()
			require.NoError(s.t, err)
			defer ticket.ReleasePermits()
		}
		ticket, err := s.admitLargeRecord()
		ticket.ReleasePermits()
		require.True(s.t, problem.HasCode(err, problem.Overloaded), "the error is %v", err)
	})
}

func TestFailedLargeRecordCountsWhileLinkIsSaturated(t *testing.T) {
	runSimulation(t, 1, linkCapacity, true, func(s *simulation) {
		failed, err := s.admitLargeRecord()
		require.NoError(s.t, err)
		idleTime := time.Now().Add(s.occupyResource(5 * linkCapacity))
		time.Sleep(time.Second)
		failed.RetainRecordPermit()
		failed.ReleasePermits()

		ticket, err := s.admitLargeRecord()
		ticket.ReleasePermits()
		require.True(s.t, problem.HasCode(err, problem.Overloaded), "the error is %v", err)

		time.Sleep(time.Until(idleTime))
		ticket, err = s.admitLargeRecord()
		ticket.ReleasePermits()
		require.NoError(s.t, err)
		require.Less(s.t, time.Since(idleTime), maxBurstWait)
	})
}

func TestSaturationEndsWhenLinkIsCut(t *testing.T) {
	runSimulation(t, 1, linkCapacity, true, func(s *simulation) {
		failed, err := s.admitLargeRecord()
		require.NoError(s.t, err)
		s.occupyResource(5 * linkCapacity)
		time.Sleep(2 * time.Second)
		require.True(s.t, s.nodes[0].isLinkSaturated.Load())
		s.mutex.Lock()
		s.isLinkCut = true
		s.mutex.Unlock()
		time.Sleep(3 * time.Second)
		failed.RetainRecordPermit()
		failed.ReleasePermits()

		ticket, err := s.admitLargeRecord()
		ticket.ReleasePermits()
		require.NoError(s.t, err)
	})
}

func TestLargeRecordIsRefusedAfterAnotherWaitOnSaturatedLink(t *testing.T) {
	for _, isSaturated := range []bool{false, true} {
		runSimulation(t, 1, linkCapacity, true, func(s *simulation) {
			if isSaturated {
				s.occupyResource(5 * linkCapacity)
			}
			ctx, cancel := watchdog.WithTimeout(s.t.Context(), 2*maxBurstWait)
			defer cancel()
			ticket := new(Ticket)
			defer ticket.ReleasePermits()
			require.NoError(s.t, ticket.AdmitRequest(ctx, s.nodes[0], Demand{}))
			time.Sleep(waitTimeout)
			err := ticket.AdmitRecord(ctx, MaxPermitBytes)
			require.Equal(s.t, isSaturated, err != nil, "the error is %v", err)
			require.Equal(s.t, isSaturated, problem.HasCode(err, problem.Overloaded), "the error is %v", err)
		})
	}
}

func TestWindowGrowsOnAnIdleLinkWithALongRoundTrip(t *testing.T) {
	runSimulation(t, 0, 100*linkCapacity, true, func(s *simulation) {
		s.machineDelay = minWindowDuration
		node := NewController(MaxMemoryBudget)
		go node.RunProbes(s.t.Context(), s.startProbe)
		var pushes sync.WaitGroup
		var maxLimit atomic.Int64
		for range 200 {
			pushes.Go(func() {
				permit, err := node.WaitForPushPermit(s.t.Context(), ids.NewTenant("tenant"), minPushWindow/2)
				assert.NoError(s.t, err)
				time.Sleep(s.occupyResource(minPushWindow / 2))
				maxLimit.Store(max(maxLimit.Load(), node.pushes.getState().Limit))
				permit.Release()
			})
		}
		pushes.Wait()
		require.Greater(s.t, maxLimit.Load(), int64(16*minPushWindow))
	})
}

package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/problem"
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

package health

import (
	"time"

	"serafin.example/store/internal/ids"
)

const (
	// A call is slow above slowFactor times the median of its size class, plus slowCallMargin.
	slowCallMargin   = 10 * time.Millisecond
	minLargeCallSize = 64 << 10
	// A median moves by 1/medianStepDivisor of itself for each call, so a slow minority of the calls barely moves it.
	medianStepDivisor = 32
	minMedianStep     = 20 * time.Microsecond
	// A callee is reported while 1/slowShareDivisor of its recent calls are slow. Their weight halves in scoreHalfLife,
	// so a single call decides if there are few.
	slowShareDivisor  = 4
	scoreHalfLife     = 100 * time.Millisecond
	minReportInterval = 80 * time.Millisecond
)

// scorer compares the latency of each callee with the median of all calls of this node. It has no I/O and no clock.
type scorer struct {
	smallCallMedian, largeCallMedian time.Duration
	callees                          map[ids.NodeID]*calleeScore
}

type calleeScore struct {
	calls, slowCalls decayingCount
	nextReportTime   time.Duration
}

func (s *scorer) getMedian(byteCount int) *time.Duration {
	if byteCount >= minLargeCallSize {
		return &s.largeCallMedian
	}
	return &s.smallCallMedian
}

// recordCall reports whether the observers of node should be told that it is slow.
func (s *scorer) recordCall(now time.Duration, node ids.NodeID, latency time.Duration, byteCount int) (needsReport bool) {
	median := s.getMedian(byteCount)
	isSlow := latency > slowFactor**median+slowCallMargin
	step := max(*median/medianStepDivisor, minMedianStep)
	*median = min(max(latency, *median-step), *median+step)

	if s.callees == nil {
		s.callees = map[ids.NodeID]*calleeScore{}
	}
	if s.callees[node] == nil {
		s.callees[node] = new(calleeScore)
	}
	score := s.callees[node]
	callCount := score.calls.addCount(now, scoreHalfLife, 1)
	if !isSlow || slowShareDivisor*score.slowCalls.addCount(now, scoreHalfLife, 1) < callCount || now < score.nextReportTime {
		return false
	}
	score.nextReportTime = now + minReportInterval
	return true
}

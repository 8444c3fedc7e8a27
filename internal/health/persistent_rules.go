package health

import (
	"maps"
	"time"

	"serafin.example/store/internal/ids"
)

const (
	// A call is late above lateCallFactor times the median of its size class, and lateCallMargin above that median.
	lateCallFactor = 2
	lateCallMargin = 10 * time.Millisecond
	// A caller reports a callee if most of at least minLateCallSampleCount recent calls were late, and
	// under 1/lateShareDivisor of its calls to all nodes. More than that follow a change of its load or speed.
	minLateCallSampleCount = 3
	lateShareDivisor       = 3
	lateCallHalfLife       = 700 * time.Millisecond
	lateReportInterval     = 250 * time.Millisecond

	// An observer needs reports within lateReportLifetime from 1/reporterDivisor of the site, and from minReporterCount nodes.
	lateReportLifetime = time.Second
	reporterDivisor    = 3
	minReporterCount   = 5
	// Their agreement must outlast the onset of a load, and the examination of a much slower node.
	minAgreementDuration = 2 * time.Second
	// Probes confirm the reports above 1.5 times the median of the controls, plus confirmationMargin.
	confirmationMargin = 2 * time.Millisecond

	// A node without load passes any probe, so only its return shows whether it has recovered. Each
	// relapse within maxHoldDuration multiplies the duration of the verdict by holdFactor.
	minHoldDuration = 30 * time.Second
	maxHoldDuration = 32 * time.Minute
	holdFactor      = 8
)

// lateShare counts recent calls, and the late ones among them.
type lateShare struct{ calls, lateCalls decayingCount }

func (s *lateShare) addCall(now time.Duration, isLate bool) (callCount, lateCount float64) {
	if isLate {
		lateCount = 1
	}
	return s.calls.addCount(now, lateCallHalfLife, 1), s.lateCalls.addCount(now, lateCallHalfLife, lateCount)
}

// lateCallScorer finds the callees whose median latency is about twice that of all calls. It has no I/O and no clock.
type lateCallScorer struct {
	total   lateShare
	callees map[ids.NodeID]*lateCallScore
}

type lateCallScore struct {
	lateShare
	nextReportTime time.Duration
}

// recordCall reports whether the observers of node should be told that most calls to it are late.
func (s *lateCallScorer) recordCall(now time.Duration, node ids.NodeID, latency, median time.Duration) (needsReport bool) {
	if s.callees == nil {
		s.callees = map[ids.NodeID]*lateCallScore{}
	}
	if s.callees[node] == nil {
		s.callees[node] = new(lateCallScore)
	}
	score, isLate := s.callees[node], latency > max(lateCallFactor*median, median+lateCallMargin)
	totalCount, totalLateCount := s.total.addCall(now, isLate)
	callCount, lateCount := score.addCall(now, isLate)
	if !isLate || callCount < minLateCallSampleCount || 2*lateCount <= callCount || lateShareDivisor*totalLateCount >= totalCount || now < score.nextReportTime {
		return false
	}
	score.nextReportTime = now + lateReportInterval
	return true
}

// reporterSet pools the reports about one node.
type reporterSet struct {
	reportTimes                           map[ids.NodeID]time.Duration
	agreementStartTime, lastAgreementTime time.Duration
}

// addReport reports whether enough of the site's memberCount nodes have agreed for minAgreementDuration. It then starts again.
func (s *reporterSet) addReport(now time.Duration, reporter ids.NodeID, memberCount int) bool {
	if s.reportTimes == nil {
		s.reportTimes = map[ids.NodeID]time.Duration{}
	}
	s.reportTimes[reporter] = now
	maps.DeleteFunc(s.reportTimes, func(_ ids.NodeID, reportTime time.Duration) bool { return now-reportTime > lateReportLifetime })
	if len(s.reportTimes) < max(memberCount/reporterDivisor, minReporterCount) {
		return false
	}
	if now-s.lastAgreementTime > lateReportLifetime {
		s.agreementStartTime = now
	}
	if s.lastAgreementTime = now; now-s.agreementStartTime < minAgreementDuration {
		return false
	}
	s.agreementStartTime = now
	return true
}

// holdBackoff describes the last verdict for ReasonSlowCalls on one node.
type holdBackoff struct{ duration, endTime time.Duration }

func (b holdBackoff) getNextDuration(now time.Duration) time.Duration {
	if now-b.endTime > maxHoldDuration {
		return minHoldDuration
	}
	return min(max(holdFactor*b.duration, minHoldDuration), maxHoldDuration)
}

// confirmsLateCalls is false for a node that has recovered from a stall, and if the pings of the controls exceed overloadThreshold.
func confirmsLateCalls(result round, overloadThreshold time.Duration) bool {
	baselines := getBaseline([]round{result})
	for kind, baseline := range baselines {
		if result.suspect.latencies[kind] > baseline*3/2+confirmationMargin {
			return baselines[probeResponse] <= overloadThreshold
		}
	}
	return false
}

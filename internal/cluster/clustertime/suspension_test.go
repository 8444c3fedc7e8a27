package clustertime

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

const allProcesses = "a1 a2 a3 b1 b2 b3 witness"

// detectorFixture runs the rounds of node a1. Its methods take process names that are separated by spaces.
type detectorFixture struct {
	t                          *testing.T
	detector                   suspensionDetector
	now, agreedOffset          time.Duration
	wallOffsets, steadyOffsets map[string]time.Duration
}

func newDetectorFixture(t *testing.T) *detectorFixture {
	f := &detectorFixture{t: t, now: right, wallOffsets: map[string]time.Duration{}, steadyOffsets: map[string]time.Duration{}}
	f.requireRounds(allProcesses, 0, 0)
	return f
}

func (f *detectorFixture) shiftClocks(names string, wall, steady time.Duration) {
	for name := range strings.FieldsSeq(names) {
		f.wallOffsets[name] += wall
		if f.steadyOffsets[name] += steady; name == "a1" {
			f.agreedOffset += steady
		}
	}
}

func (f *detectorFixture) requireRounds(names string, expectedOffset, expectedDisputedLead time.Duration) {
	f.t.Helper()
	for range 3 {
		f.now += roundInterval
		var reports []clockReport
		for name := range strings.FieldsSeq(names) {
			node, err := ids.ParseNodeID(name)
			require.NoError(f.t, err)
			sent := clockReport{processID: 1, wall: newExactSample(f.now + f.wallOffsets[name]), uptime: newExactSample(f.now + f.steadyOffsets[name])}
			reports = append(reports, *decodeReply(node, sent.encodeReply(), 0))
		}
		reports[0].agreed = new(newExactSample(f.now + f.agreedOffset))
		reports[0].isConfirmed = true
		agreed, disputedLead := f.detector.correctTime(&startedRound{sources: make([]ids.NodeID, 2*clocksPerSite)}, reports, decideTime(reports).agreed, f.now+f.agreedOffset)
		f.agreedOffset = agreed - f.now
		require.Equal(f.t, expectedOffset, f.agreedOffset)
		require.Equal(f.t, expectedDisputedLead, disputedLead)
	}
}

func TestTwoRunningClocksCorrectASuspension(t *testing.T) {
	for _, testCase := range []struct{ suspended, reachable string }{
		{"a1 a2 a3", allProcesses}, {"a1 a2 a3", "a1 a2 a3 b1 b2 b3"}, {"a1 a2 a3", "a1 a2 a3 b1 witness"}, {"b1 b2 b3", "a1 a2 b1 b2 b3"},
	} {
		f := newDetectorFixture(t)
		for range 2 {
			f.shiftClocks(testCase.suspended, -time.Minute, -time.Minute)
			f.requireRounds(testCase.reachable, 0, 0)
			f.requireRounds("a1 a2 a3", 0, 0)
		}
		f.shiftClocks(testCase.suspended, 2*time.Minute, 0)
		f.requireRounds(testCase.reachable, 0, 0)
		require.Empty(t, f.detector.leads)
	}
}

func TestOneRunningClockOnlyDisputesTheTime(t *testing.T) {
	f := newDetectorFixture(t)
	for _, expectedLead := range []time.Duration{time.Minute, 2 * time.Minute} {
		f.shiftClocks("a1 a2 a3", -time.Minute, -time.Minute)
		f.requireRounds("a1 a2 a3 witness", -expectedLead, expectedLead)
	}
	f.shiftClocks("a1 a2 a3", 2*time.Minute, 0)
	f.requireRounds("a1 a2 a3 witness", 0, 0)
}

func TestSetOrDriftingClocksAreNoSuspension(t *testing.T) {
	f := newDetectorFixture(t)
	for range 100 {
		f.shiftClocks("b1 b2 b3 witness", roundInterval/12, roundInterval/12)
		f.requireRounds("a1 a2 a3 b1 b2 b3", 0, 0)
		f.requireRounds("a1 a2 a3 witness", 0, 0)
	}
	f.shiftClocks("b1 b2 b3", year, 0)
	f.requireRounds("a1 a2 a3 b1 b2 b3", 0, 0)
}

func TestMajorityOfTwoSitesOutvotesSteadyClocks(t *testing.T) {
	for _, names := range []string{"b1 b2", "a3 b1 witness", "witness"} {
		f := newDetectorFixture(t)
		f.shiftClocks(names, year, year)
		f.requireRounds(allProcesses, 0, 0)
		f.requireRounds("a1 a2 a3 b1 b2 b3", 0, 0)
		f.requireRounds("a1 a2 a3", 0, 0)
	}
}

func TestSiteWhoseClocksAllJumpOnlyDisputesTheTimeOfASiteAndTheWitness(t *testing.T) {
	f := newDetectorFixture(t)
	f.shiftClocks("b1 b2 b3", year, year)
	f.requireRounds("a1 a2 a3 b1 witness", 0, 0)
	f.requireRounds("a1 a2 a3", 0, 0)
	f.requireRounds("a1 a2 a3 b2 witness", 0, year)
	f.requireRounds(allProcesses, 0, year)
	f.requireRounds("a1 a2 a3 b1 b2 b3", 0, year)
	f.requireRounds("a1 a2 a3", 0, year)
	f.shiftClocks("b1 b2 b3", -year, 0)
	f.requireRounds(allProcesses, 0, 0)
	f.requireRounds("a1 a2 a3 b1 b2 b3", 0, 0)
}

func TestSuspensionOfASiteAndTheWitnessDisputesTheTimeUntilClocksAreSet(t *testing.T) {
	for _, site := range []string{"a1 a2 a3", "b1 b2 b3"} {
		for _, corrected := range []string{site, "witness"} {
			f := newDetectorFixture(t)
			f.shiftClocks(site+" witness", -time.Minute, -time.Minute)
			f.requireRounds(allProcesses, -time.Minute, time.Minute)
			f.shiftClocks(corrected, time.Minute, 0)
			f.requireRounds(allProcesses, 0, 0)
		}
	}
}

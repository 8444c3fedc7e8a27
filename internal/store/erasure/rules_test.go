package erasure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const day = 24 * time.Hour

var defaultPolicy = Policy{EraseWithin: 30 * day, GracePeriod: day, GCInterval: time.Hour}

func getDay(number int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(number) * day) }

func TestPassIsDue(t *testing.T) {
	for name, test := range map[string]struct {
		stored             progress
		cleanedDay, nowDay int
		expected           bool
	}{
		"no earlier pass":                {progress{}, 0, 1, true},
		"inside the period":              {progress{ErasedBefore: getDay(8), PassTime: getDay(10)}, 17, 19, false},
		"after the period":               {progress{ErasedBefore: getDay(8), PassTime: getDay(10)}, 8, 20, true},
		"the clock was far ahead":        {progress{ErasedBefore: getDay(98), PassTime: getDay(100)}, 8, 10, true},
		"an early pass, before cleanup":  {progress{ErasedBefore: getDay(8), PassTime: getDay(50)}, 8, 51, false},
		"an early pass, then cleanup":    {progress{ErasedBefore: getDay(8), PassTime: getDay(50)}, 50, 52, true},
		"a first pass, then the cleanup": {progress{PassTime: getDay(50)}, 50, 52, false},
	} {
		require.Equal(t, test.expected, defaultPolicy.isPassDue(test.stored, getDay(test.cleanedDay), getDay(test.nowDay)), name)
	}
}

func TestWarningPrecedesTheDeadline(t *testing.T) {
	require.Equal(t, 23*day+day/2, defaultPolicy.GetWarningAge())
}

func TestCleanupCountsOnlyAfterWholeRoundsAroundTheGracePeriod(t *testing.T) {
	var tracker cleanupTracker
	for index, step := range []struct {
		day        int
		roundCount uint64
		isSettled  bool
	}{{0, 5, true}, {5, 6, true}, {6, 7, true}, {6, 20, true}, {7, 30, true}, {8, 31, true}, {9, 32, false}} {
		tracker.observeRounds(getDay(step.day), getDay(step.day), step.roundCount, day, func() bool { return step.isSettled })
		require.Zero(t, tracker.cleanedBefore, "step %d", index)
	}
	tracker.observeRounds(getDay(10), getDay(10), 32, day, func() bool { return true })
	require.Equal(t, getDay(0), tracker.cleanedBefore)
}

func TestSuspensionDoesNotEndTheGracePeriodOfTheCleanupTracker(t *testing.T) {
	var tracker cleanupTracker
	observeRounds := func(storeDay, firstDay int) {
		for dayIndex := firstDay; dayIndex < firstDay+5; dayIndex++ {
			tracker.observeRounds(getDay(dayIndex), getDay(storeDay), uint64(10*dayIndex), day, func() bool { return true })
		}
	}
	observeRounds(0, 0)
	require.Zero(t, tracker.cleanedBefore, "an upload of day 0 is still recent by the store's clock")
	observeRounds(1, 5)
	require.Equal(t, getDay(0), tracker.cleanedBefore)
}

func TestResumedTrackerAwaitsTheStoreClockAndFurtherRounds(t *testing.T) {
	tracker := resumeTracker(graceWait{StartTime: getDay(0), StoreTime: getDay(1)}, getDay(1))
	for index, step := range []struct {
		storeDay   int
		roundCount uint64
		isSettled  bool
	}{{1, 10, true}, {1, 20, true}, {2, 30, true}, {3, 31, true}, {3, 32, false}} {
		tracker.observeRounds(getDay(50), getDay(step.storeDay), step.roundCount, day, func() bool { return step.isSettled })
		require.Zero(t, tracker.cleanedBefore, "step %d", index)
	}
	tracker.observeRounds(getDay(50), getDay(3), 32, day, func() bool { return true })
	require.Equal(t, getDay(0), tracker.cleanedBefore)
}

func TestResumedTrackerWaitsForOneCurrentGracePeriodAtMost(t *testing.T) {
	for name, test := range map[string]struct{ openDay, graceDayCount, expectedDay int }{
		"longer grace period":        {21, 5, 25},
		"crash without a file write": {3, 2, 5},
	} {
		tracker := resumeTracker(graceWait{StartTime: getDay(0), StoreTime: getDay(20)}, getDay(test.openDay))
		storeDay, roundCount := test.openDay-1, uint64(0)
		for tracker.cleanedBefore.IsZero() {
			storeDay++
			for range 3 {
				roundCount += roundsPerWait
				tracker.observeRounds(getDay(50), getDay(storeDay), roundCount, time.Duration(test.graceDayCount)*day, func() bool { return true })
			}
		}
		require.Equal(t, test.expectedDay, storeDay, name)
	}
}

func TestSiteWatermark(t *testing.T) {
	withPurge := Status{ErasedBefore: getDay(30), OldestPurgeTime: getDay(15)}
	for name, test := range map[string]struct {
		nodes       []Status
		expectedDay int
	}{
		"no purge":                   {[]Status{{ErasedBefore: getDay(30)}}, 10},
		"all nodes have erased it":   {[]Status{withPurge, {ErasedBefore: getDay(20)}}, 20},
		"a node has not erased it":   {[]Status{withPurge, {ErasedBefore: getDay(12)}}, 10},
		"a node is silent":           {[]Status{withPurge, {}}, 10},
		"a node has a restored disk": {[]Status{withPurge, {}, {ErasedBefore: getDay(3)}}, 3},
	} {
		require.Equal(t, getDay(test.expectedDay), computeSiteWatermark(getDay(10), test.nodes), name)
	}
}

func TestRepairAfterAClockSetbackFollowsTheStoredSearch(t *testing.T) {
	searchTime := time.Unix(1000, 0)
	stored, openTime := progress{ErasedBefore: time.Unix(900, 0), SearchTime: searchTime}, searchTime.Add(-time.Minute)
	require.Equal(t, progress{ErasedBefore: stored.ErasedBefore, SearchTime: openTime}, stored.limitSearchTime(openTime))
	require.Equal(t, stored, stored.limitSearchTime(searchTime.Add(time.Minute)))
	require.Zero(t, progress{}.limitSearchTime(openTime))
}

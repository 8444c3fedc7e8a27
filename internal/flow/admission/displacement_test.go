package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestLinkPermitEndsWhenThePeerHasTheFilesOfItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partSize, bodySize = 200_000, 401_000
		controller, ticket := NewController(MaxMemoryBudget), &Ticket{}
		controller.isRunning.Store(true) // The test needs no updates.
		ctx := WithTicket(t.Context(), ticket)
		admitRequest := func() {
			require.NoError(t, ticket.AdmitRequest(ctx, controller, Demand{Account: Account{Class: ClassCreate}, BodyBytes: bodySize, FileBytes: bodySize}))
			ticket.FinishBody(ctx)
		}
		admitRequest()
		recordLateAcknowledgement := TrackCrossing(ctx, 2*partSize)
		ticket.ReleasePermits()
		admitRequest()
		recordLateAcknowledgement()
		TrackCrossing(ctx, partSize)()
		require.EqualValues(t, bodySize, controller.Link.getState().Used, "one part is still in flight")
		TrackCrossing(ctx, partSize)()
		require.Zero(t, controller.Link.getState().Used)
		require.NotZero(t, controller.Processing.getState().Used)
		ticket.ReleasePermits()
	})
}

// In each interval one upload ends and three arrive.
func TestQueueThatGrowsBehindABurstOfPushesIsNoOverload(t *testing.T) {
	for name, test := range map[string]struct {
		hasPushes, isOverloadExpected bool
		duration                      time.Duration
	}{
		"no pushes":       {false, true, 2 * time.Second},
		"burst of pushes": {true, false, maxDisplacementDuration - time.Second},
		"lasting pushes":  {true, true, maxDisplacementDuration + 2*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			const uploadSize = 400_000
			controller, account := NewController(MaxMemoryBudget), Account{ids.NewTenant("tenant"), ClassUpload}
			controller.isRunning.Store(true) // The test runs the updates.
			link := controller.Link
			link.limit = minLinkLimit
			for range test.duration / updateInterval {
				for range 3 {
					_, err := link.enqueueRequest(account, uploadSize, false, time.Now)
					require.NoError(t, err)
				}
				(&Permit{link, laneUploads, uploadSize}).Release()
				if test.hasPushes {
					permit := controller.pushes.takePermit(account, uploadSize)
					permit.Release()
				}
				link.endInterval(func(intervalUsage) int64 { return minLinkLimit })
				controller.updateWindowsLocked(time.Now())
				time.Sleep(updateInterval)
			}
			require.Equal(t, test.isOverloadExpected, link.overload.isOverloaded(), name)
			require.Equal(t, test.isOverloadExpected, controller.pushes.getState().Limit == minPushWindow, "%s: the limit of Link bounds the push window", name)
		})
	}
}

// In each interval one write ends and three arrive.
func TestProcessingQueueThatGrowsBehindABurstOfPushesIsNoOverload(t *testing.T) {
	const writeCost = 400_000
	for name, test := range map[string]struct {
		pushSize           int64
		duration           time.Duration
		isOverloadExpected bool
	}{
		"few pushed bytes": {writeCost / 100, 2 * time.Second, true},
		"burst of pushes":  {writeCost, maxDisplacementDuration - time.Second, false},
		"lasting pushes":   {writeCost, maxDisplacementDuration + 2*time.Second, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			controller, account := NewController(MaxMemoryBudget), Account{ids.NewTenant("tenant"), ClassUpload}
			controller.isRunning.Store(true) // The test runs the updates.
			processing := controller.Processing
			processing.limit = writeCost
			for range test.duration / updateInterval {
				for range 3 {
					_, err := processing.enqueueRequest(account, writeCost, false, time.Now)
					require.NoError(t, err)
				}
				(&Permit{processing, laneUploads, writeCost}).Release()
				permit := controller.pushes.takePermit(account, test.pushSize)
				permit.Release()
				processing.endInterval(func(intervalUsage) int64 { return writeCost })
				controller.updateWindowsLocked(time.Now())
				time.Sleep(updateInterval)
			}
			require.Equal(t, test.isOverloadExpected, processing.overload.isOverloaded(), name)
		})
	}
}

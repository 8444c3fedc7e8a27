package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlowsShareOneWindowInBytesAndTakeTurns(t *testing.T) {
	const recordSize = 40_000
	now := time.Now()
	shared, wokenIndex := NewSharedPacer(now, true), -1
	var flows []*Flow
	for index := range 3 {
		flows = append(flows, shared.NewFlow(func() { wokenIndex = index }))
	}
	sendRecord := func(index int) bool {
		isSent, _ := flows[index].SendFragment(now, func(int) int { return recordSize })
		return isSent
	}
	require.True(t, sendRecord(0))
	require.False(t, sendRecord(1), "one record exceeds the window")
	require.False(t, sendRecord(2))

	flows[0].FinishFragment(now, now, recordSize, false)
	require.Equal(t, 1, wokenIndex)
	require.False(t, sendRecord(0), "two flows have waited longer")
	require.True(t, sendRecord(1))

	flows[1].Close()
	flows[2].LeaveQueue()
	require.Equal(t, 0, wokenIndex)
	require.True(t, sendRecord(0))
}

func TestRecordBeyondItsReservationIsSpacedByItsSize(t *testing.T) {
	getSpacing := func(recordSize int) time.Duration {
		now := time.Now()
		flow := NewSharedPacer(now, false).NewFlow(func() {})
		flow.RecordRoundTrip(now, time.Second)
		sendRecord := func(int) int { return recordSize }
		isSent, _ := flow.SendFragment(now, sendRecord)
		require.True(t, isSent)
		_, delay := flow.SendFragment(now, sendRecord)
		return delay
	}
	require.InEpsilon(t, 2*getSpacing(3<<10), getSpacing(6<<10), 0.2)
}

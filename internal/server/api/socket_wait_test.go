package api

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

// The kernel's clock cannot be faked, so the durations leave 6 s for a stall on either side.
func TestWaitInSocketCountsTowardsRequestTimeout(t *testing.T) {
	const socketWait, timeout = 6 * time.Second, 12 * time.Second
	f := newTimeoutFixture(t)
	f.limits.progressTimeout, f.store.intercept = timeout, waitForCancellation
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f.address = listener.Addr().String()
	connection := f.openConnection()
	connection.sendHeader("POST", "/v1/envelopes", len(createJSON))
	connection.sendText(createJSON)
	time.Sleep(socketWait)

	startTime := time.Now()
	f.startServerOn(listener)
	require.Equal(t, problem.ReasonTimeout, connection.receiveResponse().requireProblem(503, problem.Unavailable).Reason)
	require.Less(t, time.Since(startTime), timeout)
}

func TestChargedWaitLeavesTimeForTheRequest(t *testing.T) {
	const timeout = 4 * time.Second
	for socketWait, expected := range map[time.Duration]time.Duration{
		4 * time.Millisecond: 0, 2 * time.Second: 2 * time.Second, 3500 * time.Millisecond: 3 * time.Second, timeout: 0,
	} {
		require.Equal(t, expected, computeChargedWait(socketWait, 0, timeout), "socketWait is %s", socketWait)
	}
}

func TestSchedulingDelayAdvancesTheRequestTimeout(t *testing.T) {
	const timeout, schedulingDelay = 4 * time.Second, 900 * time.Millisecond
	for socketWait, expected := range map[time.Duration]time.Duration{
		0: schedulingDelay, time.Second: time.Second + schedulingDelay, 2500 * time.Millisecond: 3 * time.Second,
	} {
		require.Equal(t, expected, computeChargedWait(socketWait, schedulingDelay, timeout), "socketWait is %s", socketWait)
	}
}

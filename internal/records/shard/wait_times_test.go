package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallTimeIsDividedIntoCommitGateAndConfirmation(t *testing.T) {
	arrivalTime, gates := time.Now(), &gateWaits{ofConfirmed: 10 * time.Second, ofMirrored: 7 * time.Second}
	getWaitSeconds := func(times callTimes, result *Result) [2]float64 {
		gate, confirmation := times.describeWaits(&Reply{Results: []*Result{result}}, arrivalTime.Add(45*time.Second), gates).GetWaits()
		return [2]float64{gate.Seconds(), confirmation.Seconds()}
	}
	times, write := callTimes{arrivalTime: arrivalTime}, &Result{Receipt: &Receipt{}}
	require.Equal(t, [2]float64{0, 45}, getWaitSeconds(times, &Result{Record: &Record{}}), "read")
	require.Equal(t, [2]float64{7, 38}, getWaitSeconds(times, write), "write away from the home")
	times.recordQueued(arrivalTime.Add(time.Second))
	require.Equal(t, [2]float64{0, 1}, getWaitSeconds(times, &Result{}), "commit that timed out")
	times.recordApplied(arrivalTime.Add(3*time.Second), true, gates)
	require.Equal(t, [2]float64{10, 33}, getWaitSeconds(times, write), "write at the home")
	require.Equal(t, time.Second, gates.unshipped)
}

package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadPacerLimitsOnlyLargeRecords(t *testing.T) {
	const recordSize = 16 << 20
	var pacer readPacer
	startTime, admittedCount := time.Unix(1e9, 0), 0
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += time.Millisecond {
		if pacer.admitRead(startTime.Add(elapsed), recordSize) {
			admittedCount++
		}
		require.True(t, pacer.admitRead(startTime.Add(elapsed), maxUnpacedRecordSize))
	}
	require.InDelta(t, largeReadBytesPerSecond/recordSize, admittedCount, 1)
	require.True(t, pacer.admitRead(startTime.Add(time.Minute), 16*recordSize), "an idle leader admits a record of any size")
}

package pack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	recycledFileSize  = 400 << 10
	recycledFileCount = 100_000
)

type recyclingCounts struct{ freshWrites, evictions, missedReads int }

// simulateRecycling writes files, each in freshDuration unless it can reuse evicted pages, and reads each file after readLagBytes.
func simulateRecycling(t *testing.T, freshDuration time.Duration, readLagBytes int) (counts recyclingCounts) {
	t.Helper()
	recycler, err := newPageRecycler()
	require.NoError(t, err)
	newEntry := func(index int) entry { return entry{location: location{offset: uint32(index)}, size: recycledFileSize} }
	isEvicted, freeCount := make([]bool, recycledFileCount), 0
	for index := range recycledFileCount {
		if freeCount > 0 {
			freeCount--
			recycler.recordWrite(recycledFileSize, 150*time.Microsecond)
		} else {
			counts.freshWrites++
			recycler.recordWrite(recycledFileSize, freshDuration)
		}
		for _, victim := range recycler.addFile(indexedFile{entry: newEntry(index)}) {
			isEvicted[victim.offset] = true
			freeCount++
			counts.evictions++
		}
		if readIndex := index - readLagBytes/recycledFileSize; readIndex >= 0 {
			if recycler.recordRead(newEntry(readIndex)); isEvicted[readIndex] {
				counts.missedReads++
			}
		}
	}
	require.LessOrEqual(t, len(recycler.cached), (maxRetainedBytes+evictionBatchBytes)/recycledFileSize)
	return counts
}

func TestNoPagesAreEvictedWhileWritesAreFast(t *testing.T) {
	require.Zero(t, simulateRecycling(t, 300*time.Microsecond, 0).evictions)
}

func TestSlowWritesReusePagesAndKeepTheFilesThatAreRead(t *testing.T) {
	for _, readLagBytes := range []int{0, 200 << 20, 1 << 30} {
		counts := simulateRecycling(t, 2*time.Millisecond, readLagBytes)
		// The files that are evicted before the first read are missed, and the cache must grow by as many.
		lagFileCount := max(readLagBytes-minRetainedBytes, 0) / recycledFileSize
		require.Less(t, counts.freshWrites, lagFileCount+recycledFileCount/30, "readLagBytes %d", readLagBytes)
		require.Less(t, counts.missedReads, lagFileCount+recycledFileCount/500, "readLagBytes %d", readLagBytes)
		t.Logf("readLagBytes %d: %+v", readLagBytes, counts)
	}
}

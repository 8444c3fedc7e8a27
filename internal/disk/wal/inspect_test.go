package wal

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTornTailIsToldFromDamage(t *testing.T) {
	for name, testCase := range map[string]struct {
		lostSequence               int
		checkpointed, acknowledged uint64
		expected                   string
	}{
		"last record is not acknowledged": {lostSequence: 3, acknowledged: 2},
		"last record is acknowledged":     {lostSequence: 3, acknowledged: 3, expected: "the last intact record is 2, but 3 was acknowledged"},
		"gap after a power loss":          {lostSequence: 2, expected: "record 2 is damaged"},
		"gap before the checkpoint":       {lostSequence: 2, checkpointed: 2, acknowledged: 3},
	} {
		data := encodeTestFile(77, []byte("first"), []byte("second"), []byte("third"))
		clear(data[testCase.lostSequence*blockSize:][:blockSize])
		err := File{data: data}.CheckProgress(Progress{Salt: 77, CheckpointedSequence: testCase.checkpointed, AcknowledgedSequence: testCase.acknowledged})
		if testCase.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.EqualError(t, err, testCase.expected, name)
		}
	}
}

// volatileProgress keeps what a power loss would leave in synced.
type volatileProgress struct{ current, synced atomic.Pointer[Progress] }

func (*volatileProgress) GetProgress() Progress { return Progress{} }

func (p *volatileProgress) SetProgress(progress Progress) error {
	p.current.Store(&progress)
	return nil
}

func (p *volatileProgress) Sync() error {
	p.synced.Store(p.current.Load())
	return nil
}

func TestSyncedProgressAllowsForReusedSegments(t *testing.T) {
	memory, progress, store := vfs.NewMem(), &volatileProgress{}, &counterStore{}
	log, err := Open(Options{FS: memory, Path: "/log", Streams: []StreamID{StreamRaft}, Progress: progress})
	require.NoError(t, err)
	require.NoError(t, log.OpenStream(StreamRaft, store))
	for range 4 * maxSegmentCount {
		require.NoError(t, store.appendNext(log, StreamRaft, MaxPayloadSize))
	}
	require.NoError(t, log.Close())
	file, err := ReadFile(memory, "/log")
	require.NoError(t, err)
	require.NoError(t, file.CheckProgress(*progress.synced.Load()))
}

func TestRecordThatEndsAtBlockEndsItsWrite(t *testing.T) {
	for extraLength, expectedCount := range []int{1, 2} {
		count, _ := countWriteRecords([]pendingRecord{{record: record{payload: make([]byte, blockSize-recordHeaderSize+extraLength)}}, {}})
		require.Equal(t, expectedCount, count)
	}
}

package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// counterStore appends consecutive numbers. Its checkpoint makes them durable by remembering the last.
type counterStore struct {
	appended, acknowledged, checkpointed atomic.Uint64
	beforeCheckpoint                     func() error
	replayed                             map[uint64]bool
}

func (s *counterStore) Replay(payloads [][]byte) error {
	s.replayed = map[uint64]bool{}
	var previous uint64
	for _, payload := range payloads {
		number := binary.BigEndian.Uint64(payload)
		if number <= previous || !bytes.Equal(payload, makePayload(number, len(payload))) {
			return errors.New("a payload is damaged or out of order")
		}
		s.replayed[number], previous = true, number
	}
	return nil
}

func (s *counterStore) Checkpoint() error {
	number := s.appended.Load()
	if s.beforeCheckpoint != nil {
		if err := s.beforeCheckpoint(); err != nil {
			return err
		}
	}
	s.checkpointed.Store(number)
	return nil
}

func makePayload(number uint64, length int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, number), length/8)
}

func (s *counterStore) appendNext(log *Log, stream StreamID, length int) error {
	number, results := s.appended.Add(1), make(chan error, 1)
	log.Append(stream, makePayload(number, length), func(err error) { results <- err })
	err := <-results
	if err == nil {
		s.acknowledged.Store(number)
	}
	return err
}

var testStreams = []StreamID{StreamRaft, StreamPack}

func openLog(t *testing.T, fs vfs.FS, path string) (*Log, map[StreamID]*counterStore) {
	log, err := Open(Options{FS: fs, Path: path, Streams: testStreams})
	require.NoError(t, err)
	stores := map[StreamID]*counterStore{}
	for _, stream := range testStreams {
		stores[stream] = &counterStore{}
		require.NoError(t, log.OpenStream(stream, stores[stream]))
	}
	return log, stores
}

func startAppends(t *testing.T, log *Log, stores map[StreamID]*counterStore, count int) *sync.WaitGroup {
	var appenders sync.WaitGroup
	for stream, store := range stores {
		appenders.Go(func() {
			random := rand.New(rand.NewPCG(uint64(stream), 0))
			for range count {
				assert.NoError(t, store.appendNext(log, stream, 8+random.IntN(MaxPayloadSize-8)>>random.IntN(12)))
			}
		})
	}
	return &appenders
}

func TestCrashKeepsRecordsThatNoCheckpointCovers(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	log, stores := openLog(t, fs, "/log")
	var requiredCount int
	for range 30 {
		appenders := startAppends(t, log, stores, 10)
		acknowledged := map[StreamID]uint64{StreamRaft: stores[StreamRaft].acknowledged.Load(), StreamPack: stores[StreamPack].acknowledged.Load()}
		image := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		checkpointed := map[StreamID]uint64{StreamRaft: stores[StreamRaft].checkpointed.Load(), StreamPack: stores[StreamPack].checkpointed.Load()}
		recoveredLog, recovered := openLog(t, image, "/log")
		require.NoError(t, recoveredLog.Close())
		for _, stream := range testStreams {
			for number := checkpointed[stream] + 1; number <= acknowledged[stream]; number++ {
				require.True(t, recovered[stream].replayed[number], "stream %d lost record %d", stream, number)
				requiredCount++
			}
		}
		appenders.Wait()
	}
	require.NoError(t, log.Close())
	require.Positive(t, requiredCount)
}

func TestFullLogWaitsForCheckpointOnRealDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log, stores := openLog(t, vfs.Default, path)
	store, resume := stores[StreamRaft], make(chan struct{})
	store.beforeCheckpoint = func() error { <-resume; return nil }
	// Three records and their headers fill a segment.
	const capacity = 3 * maxSegmentCount
	for range capacity {
		require.NoError(t, store.appendNext(log, StreamRaft, MaxPayloadSize))
	}
	results := make(chan error, 1)
	go func() { results <- store.appendNext(log, StreamRaft, MaxPayloadSize) }()
	file, err := ReadFile(vfs.Default, path)
	require.NoError(t, err)
	require.Len(t, file.ListPayloads(file.Header.Salt, StreamRaft), capacity)
	require.Empty(t, results)
	close(resume)
	require.NoError(t, <-results)
	require.NoError(t, log.Close())

	log, stores = openLog(t, vfs.Default, path)
	require.NoError(t, log.Close())
	require.True(t, stores[StreamRaft].replayed[capacity+1])
	require.False(t, stores[StreamRaft].replayed[1], "the first segment was not reused")
	log, stores = openLog(t, vfs.Default, path)
	require.NoError(t, log.Close())
	require.Empty(t, stores[StreamRaft].replayed, "opening did not empty the log")
}

func TestFailedSyncFailsAllLaterAppends(t *testing.T) {
	var isFailing atomic.Bool
	log, stores := openLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && isFailing.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	})), "/log")
	isFailing.Store(true)
	for _, stream := range testStreams {
		require.ErrorIs(t, stores[stream].appendNext(log, stream, 8), errorfs.ErrInjected)
	}
	require.NoError(t, log.Close())
}

func TestFailedCheckpointFreesNoSegment(t *testing.T) {
	fs := vfs.NewMem()
	log, stores := openLog(t, fs, "/log")
	store := stores[StreamPack]
	store.beforeCheckpoint = func() error { return errorfs.ErrInjected }
	var err error
	for err == nil {
		err = store.appendNext(log, StreamPack, MaxPayloadSize)
	}
	require.ErrorIs(t, err, errorfs.ErrInjected)
	require.NoError(t, log.Close())
	log, stores = openLog(t, fs, "/log")
	require.NoError(t, log.Close())
	require.Len(t, stores[StreamPack].replayed, int(store.acknowledged.Load()))
}

func encodeTestFile(salt uint64, payloads ...[]byte) []byte {
	data := appendFileHeader(make([]byte, 0, segmentSize), formatVersion, salt, 1)[:blockSize]
	for index, payload := range payloads {
		data = appendRecord(data, salt, record{uint64(index + 1), StreamPack, payload})
		data = data[:roundUpToBlock(len(data))]
	}
	return data
}

func TestDamagedRecordHidesNoLaterBlockAndRevealsNoForgedOne(t *testing.T) {
	forged := appendRecord(make([]byte, blockSize-recordHeaderSize), 0, record{9, StreamRaft, []byte("forged")})
	data := encodeTestFile(77, forged, []byte("second"))
	data[blockSize] ^= 1
	require.Equal(t, []record{{2, StreamPack, []byte("second")}}, decodeRecords(data, 77))
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	_, err := decodeHeader(appendFileHeader(nil, formatVersion+1, 1, 1))
	require.ErrorContains(t, err, "format version 2")
}

func FuzzDecodeFile(f *testing.F) {
	f.Add(encodeTestFile(5, []byte("first"), []byte("second")))
	f.Fuzz(func(t *testing.T, data []byte) {
		header, _ := decodeHeader(data)
		file := File{header, data}
		salt := file.FindSalt()
		_, _ = file.CheckProgress(Progress{Salt: salt}), file.CheckWithoutProgress()
		for _, found := range decodeRecords(data, salt) {
			require.True(t, bytes.Contains(data, appendRecord(nil, salt, found)))
		}
	})
}

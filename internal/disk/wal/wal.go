// Package wal is the write-ahead log that a node's stores share, so that one sync serves all of them.
//
// A store makes a small change without a sync, and appends a record from which it can repeat the
// change. A checkpoint asks every store to sync, after which the records' space is reused. See
// journal/write-ahead-log.md.
package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/disk/monitor"
)

// StreamID identifies the store that a record belongs to. The values are part of the format.
type StreamID uint8

// The streams of a node.
const (
	StreamRaft StreamID = iota + 1
	StreamPack
)

const (
	// MaxPayloadSize is the limit for one record. A larger change is cheaper to sync than to write twice.
	MaxPayloadSize = 256 << 10
	// checkpointDelay bounds the time for which a change depends on the log alone.
	checkpointDelay = time.Second
	// checkpointBytes of log start a checkpoint. A larger one occupies the disk for longer, which delays commits.
	checkpointBytes = 1 << 20
)

// Options configures a Log.
type Options struct {
	FS   vfs.FS
	Path string
	// Streams lists the streams that must be opened before the first append completes.
	Streams []StreamID
	// Owner identifies the node in the file's header.
	Owner uint64
	// Progress and Watcher may be nil.
	Progress ProgressStore
	Watcher  *monitor.FileWatcher
}

// Store is the owner of a stream.
type Store interface {
	// Replay repeats the changes of the records that survived from the previous run, in order, and makes
	// them durable. It must tolerate changes that are already durable, and gaps.
	Replay(payloads [][]byte) error
	// Checkpoint makes the changes of all records appended so far durable. It runs on its own goroutine.
	Checkpoint() error
}

type pendingRecord struct {
	record
	done func(error)
}

// Log is safe for concurrent use.
type Log struct {
	// writeStartTime is the clock.ReadClock of the start of the last write.
	writeStartTime atomic.Int64
	writeLatencies clock.DurationMean

	options Options
	salt    uint64
	job     *eventloop.Job
	// activity counts the appends that have not completed and the running checkpoint.
	activity sync.WaitGroup

	mutex     sync.Mutex
	recovered []record
	stores    map[StreamID]Store
	// device is nil until all streams are open.
	device   *device
	watch    *monitor.FileWatch
	progress Progress
	segments segmentTable
	// writtenBytes counts the writes since the start of the last checkpoint.
	writtenBytes         int
	lastSequence         uint64
	waiting              []pendingRecord
	isWriting            bool
	isCheckpointing      bool
	isCheckpointDue      bool
	isCheckpointTimerSet bool
	isOverwriteDue       bool
	// overwriteSequence is that of the last record that has overwritten a stale segment.
	overwriteSequence uint64
	// failure fails all later appends: after a failed sync, a repeated one would prove nothing.
	failure error

	// writing holds the records of the running write.
	writing []pendingRecord
}

var errClosed = errors.New("the write-ahead log is closed")

// Open reads the intact records of the previous run, without File.CheckProgress. The directory of options.Path must exist.
func Open(options Options) (*Log, error) {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // It is documented never to fail.
	l := &Log{options: options, salt: binary.BigEndian.Uint64(salt[:]), stores: map[StreamID]Store{}}
	l.job = eventloop.NewJob(eventloop.PriorityOutput, l.startWrite)
	file, err := ReadFile(options.FS, options.Path)
	if err != nil {
		return nil, err
	}
	if options.Progress == nil {
		l.options.Progress = discardedProgress{file.Header.Salt}
	}
	l.progress = l.options.Progress.GetProgress()
	l.recovered = decodeRecords(file.data, l.progress.Salt)
	return l, nil
}

// OpenStream replays the records of a stream. After the last stream it replaces the file by an empty one.
func (l *Log) OpenStream(id StreamID, store Store) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.options.Streams, id) || l.stores[id] != nil {
		return fmt.Errorf("stream %d is already open or not among the streams %v", id, l.options.Streams)
	}
	if err := store.Replay(selectPayloads(l.recovered, id)); err != nil {
		return fmt.Errorf("replay the write-ahead log %s: %w", l.options.Path, err)
	}
	if l.stores[id] = store; len(l.stores) < len(l.options.Streams) {
		return nil
	}
	if err := l.replaceFile(); err != nil {
		return fmt.Errorf("create the write-ahead log %s: %w", l.options.Path, err)
	}
	l.recovered = nil
	l.job.Schedule()
	return nil
}

// replaceFile requires the mutex.
func (l *Log) replaceFile() (err error) {
	if err := l.syncProgress(Progress{Salt: l.salt}); err != nil {
		return err
	}
	if l.device, err = createDevice(l.options, l.salt, l.finishWrite); err != nil {
		return err
	}
	l.watch = l.options.Watcher.Watch(l.options.Path, l.device.file)
	l.watch.SetLength(blockSize)
	return l.syncProgress(Progress{IsInUse: true, Salt: l.salt, Length: blockSize})
}

func (l *Log) syncProgress(progress Progress) error {
	l.progress = progress
	return errors.Join(l.options.Progress.SetProgress(progress), l.options.Progress.Sync())
}

// Append calls done once payload is durable, or with an error after which no append succeeds. The
// store must have made the change before, so that a checkpoint covers it. It may have one append
// pending, of at most MaxPayloadSize bytes, which it must not modify until done. done must not block.
func (l *Log) Append(stream StreamID, payload []byte, done func(error)) {
	l.mutex.Lock()
	failure := l.failure
	if failure == nil {
		l.queueRecord(stream, payload, done)
	}
	isWriting := l.isWriting
	l.mutex.Unlock()
	if failure != nil {
		done(failure)
	} else if !isWriting {
		l.job.Schedule()
	}
}

// queueRecord requires the mutex.
func (l *Log) queueRecord(stream StreamID, payload []byte, done func(error)) {
	l.activity.Add(1)
	l.lastSequence++
	l.waiting = append(l.waiting, pendingRecord{record{l.lastSequence, stream, payload}, done})
}

// startWrite is the log's job. It writes all waiting records at once.
func (l *Log) startWrite() {
	l.mutex.Lock()
	l.prepareOverwrite()
	if l.isWriting || len(l.waiting) == 0 || l.device == nil && l.failure == nil {
		l.mutex.Unlock()
		return
	}
	count, length := countWriteRecords(l.waiting)
	failure := l.failure
	offset, isExtension, hasSpace := l.segments.reserveSpace(length)
	l.writtenBytes += length
	l.isCheckpointDue = l.isCheckpointDue || !hasSpace
	l.startCheckpointIfDue()
	if !hasSpace && failure == nil {
		l.mutex.Unlock()
		return
	}
	isOverwrite := l.segments.takeStale(length)
	if isOverwrite {
		l.overwriteSequence = l.waiting[0].sequence
	}
	l.isWriting, l.writing, l.waiting = true, l.waiting[:count], append(l.writing[:0], l.waiting[count:]...)
	l.mutex.Unlock()
	if failure != nil {
		l.finishWrite(failure)
		return
	}
	buffer := l.device.getBuffer()
	for _, writing := range l.writing {
		buffer = appendRecord(buffer, l.salt, writing.record)
	}
	if isExtension || isOverwrite {
		length = segmentSize
	}
	clear(buffer[len(buffer):length])
	l.writeStartTime.Store(int64(clock.ReadClock()))
	l.device.startWrite(buffer[:length], offset, isExtension)
}

// recordWrite precedes the acknowledgements of a write.
func (l *Log) recordWrite() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.progress.Length, l.progress.AcknowledgedSequence = getSegmentOffset(l.segments.count), l.writing[len(l.writing)-1].sequence
	l.watch.SetLength(l.progress.Length)
	return l.options.Progress.SetProgress(l.progress)
}

// TakeWriteLatency returns the mean duration of the writes since its last call.
func (l *Log) TakeWriteLatency() time.Duration { return l.writeLatencies.TakeMean() }

func (l *Log) finishWrite(err error) {
	l.writeLatencies.AddDuration(clock.ReadClock() - time.Duration(l.writeStartTime.Load()))
	if err == nil {
		err = l.recordWrite()
	}
	for _, written := range l.writing {
		written.done(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil && l.failure == nil {
		l.failure = err
	}
	if !l.isCheckpointTimerSet {
		l.isCheckpointTimerSet = true
		time.AfterFunc(checkpointDelay, l.requestCheckpoint)
	}
	l.activity.Add(-len(l.writing))
	clear(l.writing)
	if l.isWriting = false; len(l.waiting) > 0 {
		l.job.Schedule()
	}
}

func (l *Log) requestCheckpoint() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isCheckpointTimerSet, l.isCheckpointDue = false, true
	l.startCheckpointIfDue()
}

// startCheckpointIfDue requires the mutex.
func (l *Log) startCheckpointIfDue() {
	if l.isCheckpointing || l.failure != nil || !l.isCheckpointDue && l.writtenBytes < checkpointBytes {
		return
	}
	l.writtenBytes = 0
	l.isCheckpointing, l.isCheckpointDue = true, false
	l.segments.beginCheckpoint()
	sequence := l.lastSequence
	l.activity.Go(func() {
		err := l.runCheckpoint(sequence)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.isCheckpointing = false; err == nil {
			l.segments.endCheckpoint()
		} else if l.failure == nil {
			l.failure = fmt.Errorf("checkpoint of the write-ahead log: %w", err)
		}
		l.startCheckpointIfDue()
		l.job.Schedule()
	})
}

// runCheckpoint makes the records up to sequence obsolete. The ProgressStore must know that before they are overwritten.
func (l *Log) runCheckpoint(sequence uint64) (err error) {
	for _, store := range l.stores {
		err = errors.Join(err, store.Checkpoint())
	}
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.progress.CheckpointedSequence = sequence
	err = l.options.Progress.SetProgress(l.progress)
	l.mutex.Unlock()
	return errors.Join(err, l.options.Progress.Sync())
}

// CloseWithCheckpoint is Close and a last checkpoint, after which the next start does not need the file.
func (l *Log) CloseWithCheckpoint() error {
	if err := l.Close(); err != nil || l.device == nil {
		return err
	}
	if err := l.runCheckpoint(l.lastSequence); err != nil {
		return err
	}
	progress := l.progress
	progress.IsInUse = false
	return l.syncProgress(progress)
}

// Close fails the appends that have not started, and waits for the running write and checkpoint.
func (l *Log) Close() error {
	l.mutex.Lock()
	l.failure = errClosed
	l.mutex.Unlock()
	l.job.Schedule()
	l.activity.Wait()
	if l.device == nil {
		return nil
	}
	defer l.watch.Stop()
	return errors.Join(l.watch.Restore(), l.device.close())
}

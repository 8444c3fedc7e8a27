package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/disk/wal"
)

// logWrite is one group's share of a group commit. It may have no data, only responses that must
// follow the group's earlier writes.
type logWrite struct {
	group     *Group
	entries   []*raftpb.Entry
	hardState *StoredHardState
	// previousLastIndex is where the log ended before entries, which replace any conflicting suffix.
	previousLastIndex uint64
	// The writer sends remoteResponses itself, which saves a follower one goroutine switch per append.
	remoteResponses []routedMessage
	localResponses  []*raftpb.Message
	// isUrgent is false if localResponses can wait for the group's next event.
	isUrgent bool
	// barrier is set instead of all other fields, and is closed once all earlier writes are durable.
	barrier chan struct{}
	// raisesCounter makes a barrier count as data.
	raisesCounter bool
}

func (w *logWrite) hasData() bool { return len(w.entries) > 0 || w.hardState != nil || w.raisesCounter }

// logWriter makes the writes of all groups durable in order, with one fsync for all that are queued.
// The queue is bounded by Raft's flow control and by the state machines' limits on their proposals.
type logWriter struct {
	host *Host
	job  *eventloop.Job
	// failed is closed after a storage error.
	failed chan struct{}

	// These belong to the running commit, or else to job.
	committing        []*logWrite
	hasData           bool
	outbox            outbox
	keyBuffer, record []byte

	// Every MsgApp of the node passes through appends, so that none overtakes another.
	appendMutex sync.Mutex
	appends     outbox

	mutex        sync.Mutex
	queue        []*logWrite
	isCommitting bool
}

func newLogWriter(host *Host) *logWriter {
	w := &logWriter{host: host, failed: make(chan struct{})}
	w.job = eventloop.NewJob(eventloop.PriorityBatch, w.startCommit)
	return w
}

func (w *logWriter) submit(write *logWrite) {
	w.mutex.Lock()
	w.queue = append(w.queue, write)
	w.mutex.Unlock()
	w.job.Schedule()
}

// queueAppend holds a MsgApp until sendAppends, which precedes every group commit.
func (w *logWriter) queueAppend(routed routedMessage) {
	w.appendMutex.Lock()
	defer w.appendMutex.Unlock()
	w.appends.add(routed)
}

func (w *logWriter) sendAppends() {
	w.appendMutex.Lock()
	defer w.appendMutex.Unlock()
	w.appends.sendFrames(w.host)
}

// waitForWrites returns once all submitted writes are durable in the DB itself.
func (w *logWriter) waitForWrites() error {
	barrier := make(chan struct{})
	w.submit(&logWrite{barrier: barrier})
	select {
	case <-barrier:
		return w.host.logWrites.syncWrites()
	case <-w.failed:
		return errors.New("the Raft log writer has stopped")
	}
}

// close commits the queued writes. It ignores an error, which was reported as fatal.
func (w *logWriter) close() { _ = w.waitForWrites() }

// startCommit is the writer's job.
func (w *logWriter) startCommit() {
	w.mutex.Lock()
	if w.isCommitting {
		w.mutex.Unlock()
		return
	}
	w.committing, w.queue, w.isCommitting = w.queue, clearSlice(w.committing), true
	w.mutex.Unlock()
	w.sendAppends()
	w.hasData = slices.ContainsFunc(w.committing, (*logWrite).hasData)
	if !w.hasData {
		w.finishCommit(nil)
		return
	}
	batch := w.host.options.DB.NewBatch()
	defer batch.Close()
	recordID, err := w.host.disk.prepareCommit(batch)
	for _, write := range w.committing {
		err = errors.Join(err, w.putWrite(batch, write))
	}
	if err == nil {
		err = w.host.logWrites.addBatch(batch)
	}
	switch log := w.host.options.Log; {
	case err != nil:
		w.finishCommit(err)
	case log == nil || logRecordHeaderSize+batch.Len() > wal.MaxPayloadSize:
		go func() { w.finishCommit(w.host.logWrites.syncWrites()) }()
	default:
		w.record = appendLogRecord(w.record[:0], recordID, batch)
		log.Append(wal.StreamRaft, w.record, w.finishCommit)
	}
}

func (w *logWriter) finishCommit(err error) {
	if err != nil {
		w.host.options.OnFatal(fmt.Errorf("write the Raft log: %w", err))
		close(w.failed)
		return
	}
	if w.hasData {
		w.host.disk.raiseCounter()
		if onRaised := w.host.options.OnCounterRaised; onRaised != nil {
			onRaised(w.host.GetDiskCounter())
		}
	}
	w.deliverResponses(w.committing)
	w.mutex.Lock()
	w.isCommitting = false
	hasWork := len(w.queue) > 0 || w.hasAppends()
	w.mutex.Unlock()
	if hasWork {
		w.job.Schedule()
	}
}

func (w *logWriter) hasAppends() bool {
	w.appendMutex.Lock()
	defer w.appendMutex.Unlock()
	return len(w.appends.messages) > 0
}

func (w *logWriter) putWrite(batch *pebble.Batch, write *logWrite) error {
	if write.hardState != nil {
		if err := putRecord(batch, write.group.keys.hardState, write.hardState); err != nil {
			return err
		}
	}
	var lastIndex uint64
	for _, entry := range write.entries {
		lastIndex = entry.GetIndex()
		w.keyBuffer = write.group.keys.appendEntryKey(w.keyBuffer[:0], lastIndex)
		if err := putRecord(batch, w.keyBuffer, encodeEntry(entry)); err != nil {
			return err
		}
	}
	if len(write.entries) > 0 && lastIndex < write.previousLastIndex {
		return deleteRange(batch, write.group.keys.getEntryRange(lastIndex+1, write.previousLastIndex+1))
	}
	return nil
}

func (w *logWriter) deliverResponses(writes []*logWrite) {
	for _, write := range writes {
		for _, response := range write.remoteResponses {
			w.outbox.add(response)
		}
	}
	w.outbox.sendFrames(w.host)
	for _, write := range writes {
		if write.barrier != nil {
			close(write.barrier)
		} else {
			write.group.mailbox.postCompletedWrite(write)
		}
	}
}

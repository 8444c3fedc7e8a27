package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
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
}

func (w *logWrite) hasData() bool { return len(w.entries) > 0 || w.hardState != nil }

// logWriter makes the writes of all groups durable in order, with one fsync for all that are queued.
// The queue is bounded by Raft's flow control and by the state machines' limits on their proposals.
type logWriter struct {
	host *Host
	// notification has capacity 1.
	notification chan struct{}
	stopped      chan struct{}
	outbox       outbox
	keyBuffer    []byte

	isSeenSaveScheduled, isSeenSaveDue atomic.Bool

	// Every MsgApp of the node passes through appends, so that none overtakes another.
	appendMutex sync.Mutex
	appends     outbox

	mutex     sync.Mutex
	queue     []*logWrite
	isClosing bool
}

func newLogWriter(host *Host) *logWriter {
	return &logWriter{host: host, notification: make(chan struct{}, 1), stopped: make(chan struct{})}
}

func (w *logWriter) submit(write *logWrite) {
	w.mutex.Lock()
	w.queue = append(w.queue, write)
	w.mutex.Unlock()
	notify(w.notification)
}

// scheduleSeenSave stores the seen disk states even if no group commit follows. They are the only evidence
// of a rollback of the last commit before an idle period.
func (w *logWriter) scheduleSeenSave() {
	if !w.isSeenSaveScheduled.Swap(true) {
		time.AfterFunc(tickInterval, func() {
			w.isSeenSaveScheduled.Store(false)
			w.isSeenSaveDue.Store(true)
			notify(w.notification)
		})
	}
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

// waitForWrites returns once all submitted writes are durable.
func (w *logWriter) waitForWrites() error {
	barrier := make(chan struct{})
	w.submit(&logWrite{barrier: barrier})
	select {
	case <-barrier:
		return nil
	case <-w.stopped:
		return errors.New("the Raft log writer has stopped")
	}
}

// close commits the queued writes and the seen disk states.
func (w *logWriter) close() {
	w.mutex.Lock()
	w.isClosing = true
	w.mutex.Unlock()
	notify(w.notification)
	<-w.stopped
}

func (w *logWriter) run() {
	defer close(w.stopped)
	var writes []*logWrite
	var nextSyncTime time.Duration
	for isClosing := false; !isClosing; writes = clearSlice(writes) {
		<-w.notification
		time.Sleep(nextSyncTime - readClock())
		w.mutex.Lock()
		writes, w.queue, isClosing = w.queue, writes, w.isClosing
		w.mutex.Unlock()
		w.sendAppends()
		var err error
		if isSaveDue := w.isSeenSaveDue.Swap(false); isClosing || slices.ContainsFunc(writes, (*logWrite).hasData) {
			nextSyncTime = readClock() + w.host.options.MinSyncInterval
			err = w.commitWrites(writes)
		} else if isSaveDue {
			err = w.host.disk.saveSeen()
		}
		if err != nil {
			w.host.options.OnFatal(fmt.Errorf("write the Raft log: %w", err))
			return
		}
		w.deliverResponses(writes)
	}
}

func (w *logWriter) commitWrites(writes []*logWrite) error {
	return w.host.disk.commitSynced(func(batch *pebble.Batch) error {
		for _, write := range writes {
			if err := w.putWrite(batch, write); err != nil {
				return err
			}
		}
		return nil
	})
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

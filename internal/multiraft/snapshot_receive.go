package multiraft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/net/transport"
)

// maxIncomingSnapshots bounds a node's memory and temporary files.
const maxIncomingSnapshots = 4

// snapshotRefusalDelay limits the rate at which a leader repeats a snapshot that does not fit.
const snapshotRefusalDelay = 250 * time.Millisecond

type chunkCall struct {
	chunk   *SnapshotChunk
	request *transport.Request
}

// incomingTransfer passes chunks to the goroutine of one transfer.
type incomingTransfer struct {
	group *Group
	// calls has capacity 1. It is closed when the transfer is removed from snapshotReceiver.transfers.
	calls chan chunkCall
}

// snapshotReceiver writes incoming snapshots to sstables and hands them to their groups.
type snapshotReceiver struct {
	host       *Host
	goroutines sync.WaitGroup

	mutex     sync.Mutex
	transfers map[uint64]incomingTransfer
	isClosed  bool

	// installMutex serializes the installations. lastFlush is closed once the DB has flushed the last one, and is nil before the first.
	installMutex syncutil.ChannelMutex
	lastFlush    <-chan struct{}
}

func newSnapshotReceiver(host *Host) (*snapshotReceiver, error) {
	fs, directory := host.options.FS, host.options.SnapshotDirectory
	if err := errors.Join(fs.RemoveAll(directory), fs.MkdirAll(directory, 0o700)); err != nil {
		return nil, fmt.Errorf("prepare SnapshotDirectory %q: %w", directory, err)
	}
	return &snapshotReceiver{host: host, transfers: map[uint64]incomingTransfer{}}, nil
}

func (r *snapshotReceiver) close() {
	r.mutex.Lock()
	r.isClosed = true
	for id := range r.transfers {
		r.removeTransferLocked(id)
	}
	r.mutex.Unlock()
	r.goroutines.Wait()
}

func (r *snapshotReceiver) removeTransferLocked(id uint64) {
	if transfer, ok := r.transfers[id]; ok {
		close(transfer.calls)
		delete(r.transfers, id)
	}
}

func (r *snapshotReceiver) handleChunk(request *transport.Request) {
	call := chunkCall{&SnapshotChunk{}, request}
	err := call.chunk.UnmarshalVT(request.Payload)
	if err == nil {
		err = r.routeChunk(call)
	}
	if err != nil {
		request.Fail(err)
	}
}

func (r *snapshotReceiver) routeChunk(call chunkCall) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if call.chunk.Sequence == 0 {
		if err := r.startTransferLocked(call); err != nil {
			return err
		}
	}
	select {
	case r.transfers[call.chunk.TransferId].calls <- call:
		return nil
	default:
		return fmt.Errorf("snapshot transfer %#x does not expect chunk %d", call.chunk.TransferId, call.chunk.Sequence)
	}
}

func (r *snapshotReceiver) startTransferLocked(first chunkCall) error {
	id, message := first.chunk.TransferId, first.chunk.Message
	if message.GetType() != int32(raftpb.MsgSnap) || message.Term == 0 || len(first.chunk.Applied.GetVoters()) == 0 {
		return errors.New("the first snapshot chunk has no MsgSnap, term or voters")
	}
	group := r.host.findRecipient(message)
	if group == nil || r.isClosed {
		return fmt.Errorf("no replica of group %d with generation %d and incarnation %d", message.Group, message.Generation, message.ToIncarnation)
	}
	for otherID, other := range r.transfers {
		if other.group == group || otherID == id { // Its sender has failed or been replaced.
			r.removeTransferLocked(otherID)
		}
	}
	if len(r.transfers) >= maxIncomingSnapshots {
		return fmt.Errorf("already receiving %d snapshots", len(r.transfers))
	}
	transfer := incomingTransfer{group, make(chan chunkCall, 1)}
	r.transfers[id] = transfer
	r.goroutines.Go(func() {
		staged := newStagedSnapshot(group, first)
		if err := r.receiveChunks(staged, transfer.calls); err != nil {
			slog.Info("incoming snapshot was discarded", "group", group.id, "error", err)
		}
		staged.removeFiles()
		r.mutex.Lock()
		r.removeTransferLocked(id)
		r.mutex.Unlock()
		for unanswered := range transfer.calls {
			unanswered.request.Fail(errors.New("snapshot transfer has ended"))
		}
	})
	return nil
}

func (r *snapshotReceiver) receiveChunks(staged *stagedSnapshot, calls <-chan chunkCall) error {
	for sequence := uint64(0); ; sequence++ {
		var call chunkCall
		select {
		case call = <-calls:
		case <-time.After(snapshotChunkTimeout):
		}
		if call.chunk == nil {
			return fmt.Errorf("the transfer was replaced, closed or timed out before chunk %d", sequence)
		}
		if err := r.receiveChunk(staged, call.chunk, sequence); err != nil {
			call.request.Fail(err)
			return err
		}
		if call.request.Reply(); call.chunk.IsLast {
			return nil
		}
	}
}

func (r *snapshotReceiver) receiveChunk(staged *stagedSnapshot, chunk *SnapshotChunk, expectedSequence uint64) error {
	if chunk.Sequence != expectedSequence || len(chunk.Keys) != len(chunk.Values) {
		return fmt.Errorf("expected snapshot chunk %d, got chunk %d with %d keys and %d values",
			expectedSequence, chunk.Sequence, len(chunk.Keys), len(chunk.Values))
	}
	if canStore := staged.group.host.options.CanStoreSnapshot; canStore != nil && !canStore(staged.group.id) {
		time.Sleep(snapshotRefusalDelay)
		return fmt.Errorf("no disk space for snapshot chunk %d", chunk.Sequence)
	}
	for i, key := range chunk.Keys {
		if err := staged.addKey(key, chunk.Values[i]); err != nil {
			return err
		}
	}
	if !chunk.IsLast {
		return nil
	}
	if err := staged.finishTable(); err != nil {
		return err
	}
	return r.offerAfterFlush(staged)
}

// offerAfterFlush keeps installations from filling the DB's queue of memtables. An ingestion that finds
// the queue full waits for a flush, and blocks the writes of all groups meanwhile.
func (r *snapshotReceiver) offerAfterFlush(staged *stagedSnapshot) error {
	timeout := time.After(snapshotChunkTimeout)
	r.installMutex.Lock()
	defer r.installMutex.Unlock()
	if r.lastFlush != nil {
		select {
		case <-r.lastFlush:
		case <-timeout:
			return fmt.Errorf("the flush of the previous snapshot took more than %s", snapshotChunkTimeout)
		}
	}
	// No timeout: the files must exist until the group has finished with them.
	_, err := callGroup(context.Background(), staged.group, func() (struct{}, error) {
		staged.group.offerSnapshot(staged)
		return struct{}{}, nil
	})
	if err == nil {
		r.lastFlush, err = r.host.options.DB.AsyncFlush()
	}
	return err
}

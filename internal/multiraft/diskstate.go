package multiraft

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/base/syncutil"
)

// DiskState identifies a disk and a point in its history. A disk whose Counter is below one that
// another node has seen with the same StoreID was rolled back.
type DiskState struct {
	// StoreID is random and nonzero.
	StoreID uint64
	// Counter is the number of group commits. A value is visible only once it is durable.
	Counter uint64
}

// diskStates holds the DiskState of this node and the number of its last commit.
type diskStates struct {
	db *pebble.DB
	// recordNumber counts the commits, including those without data of earlier releases. It belongs to the log writer.
	recordNumber uint64
	// changes has capacity 1, and is notified when own changes.
	changes chan struct{}

	mutex sync.Mutex
	own   DiskState
}

// loadDiskStates checks the format version, or initializes a new disk.
func loadDiskStates(db *pebble.DB) (*diskStates, error) {
	d := &diskStates{db: db, changes: make(chan struct{}, 1)}
	var format StoredFormat
	err := getRecord(db, []byte(formatKey), &format)
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return d, d.resetDisk()
	case err != nil:
	case format.Version == 1:
		err = commitBatch(db, pebble.Sync, putFormat)
	case format.Version != formatVersion:
		err = fmt.Errorf("records DB has Raft format version %d, but this build supports only 1 to %d", format.Version, formatVersion)
	}
	if err != nil {
		return nil, err
	}
	return d, d.readStates()
}

func putFormat(batch *pebble.Batch) error {
	return putRecord(batch, []byte(formatKey), &StoredFormat{Version: formatVersion})
}

func (d *diskStates) readStates() error {
	var stored, position StoredDiskState
	if err := getRecord(d.db, []byte(diskStateKey), &stored); err != nil {
		return err
	}
	if err := getRecord(d.db, []byte(recordNumberKey), &position); err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	d.recordNumber = position.Counter
	d.own = DiskState{stored.StoreId, stored.Counter}
	return nil
}

// resetDisk atomically deletes all keys of this package and assigns a new StoreID.
func (d *diskStates) resetDisk() error {
	state := DiskState{StoreID: rand.Uint64N(math.MaxUint64) + 1} //nolint:gosec // An identifier, not a secret.
	err := commitBatch(d.db, pebble.Sync, func(batch *pebble.Batch) error {
		for _, prefix := range []string{statePrefix, raftPrefix, replicaPrefix, seenDiskStatePrefix} {
			if err := deleteRange(batch, getPrefixRange([]byte(prefix))); err != nil {
				return err
			}
		}
		return errors.Join(putFormat(batch), putDiskState(batch, []byte(diskStateKey), state), batch.Delete([]byte(recordNumberKey), nil))
	})
	if err != nil {
		return fmt.Errorf("initialize the Raft store: %w", err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.own, d.recordNumber = state, 0
	syncutil.Notify(d.changes)
	return nil
}

func putDiskState(batch *pebble.Batch, key []byte, state DiskState) error {
	return putRecord(batch, key, &StoredDiskState{StoreId: state.StoreID, Counter: state.Counter})
}

func (d *diskStates) getOwn() DiskState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.own
}

// prepareCommit adds the next record number and the next counter value.
func (d *diskStates) prepareCommit(batch *pebble.Batch) (recordID DiskState, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.recordNumber++
	recordID = DiskState{d.own.StoreID, d.recordNumber}
	return recordID, errors.Join(putDiskState(batch, []byte(recordNumberKey), recordID), putDiskState(batch, []byte(diskStateKey), DiskState{d.own.StoreID, d.own.Counter + 1}))
}

// raiseCounter follows each durable commit with data.
func (d *diskStates) raiseCounter() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.own.Counter++
	syncutil.Notify(d.changes)
}

// GetDiskCounter returns the fields of GetDiskState.
func (h *Host) GetDiskCounter() (storeID, counter uint64) {
	state := h.disk.getOwn()
	return state.StoreID, state.Counter
}

// RaiseDiskCounter starts a group commit without data, unless the Host is not running or is changing its groups. It does not block.
func (h *Host) RaiseDiskCounter() {
	if !h.mutex.TryLock() {
		return
	}
	defer h.mutex.Unlock()
	if h.isStarted && !h.isClosed {
		h.writer.submit(&logWrite{barrier: make(chan struct{}), raisesCounter: true})
	}
}

// GetDiskChanges returns a channel that is notified after each change of GetDiskState. It is for one receiver.
func (h *Host) GetDiskChanges() <-chan struct{} { return h.disk.changes }

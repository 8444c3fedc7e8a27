package multiraft

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/ids"
)

// DiskState identifies a disk and a point in its history. A disk whose Counter is below one that
// another node has seen with the same StoreID was rolled back.
type DiskState struct {
	// StoreID is random and nonzero.
	StoreID uint64
	// Counter is the number of group commits. A value is visible only once it is durable.
	Counter uint64
}

// diskStates holds the DiskState of this node and the last one seen from each other node.
type diskStates struct {
	db *pebble.DB

	mutex   sync.Mutex
	own     DiskState
	seen    map[ids.NodeID]DiskState
	unsaved map[ids.NodeID]struct{}
}

// loadDiskStates checks the format version, or initializes a new disk.
func loadDiskStates(db *pebble.DB) (*diskStates, error) {
	d := &diskStates{db: db, seen: map[ids.NodeID]DiskState{}, unsaved: map[ids.NodeID]struct{}{}}
	var format StoredFormat
	switch err := getRecord(db, []byte(formatKey), &format); {
	case errors.Is(err, pebble.ErrNotFound):
		return d, d.resetDisk()
	case err != nil:
		return nil, err
	case format.Version != formatVersion:
		return nil, fmt.Errorf("records DB has Raft format version %d, but this build supports only %d", format.Version, formatVersion)
	}
	var stored StoredDiskState
	if err := getRecord(db, []byte(diskStateKey), &stored); err != nil {
		return nil, err
	}
	d.own = DiskState{stored.StoreId, stored.Counter}
	return d, scanRange(db, getPrefixRange([]byte(seenDiskStatePrefix)), func(key, value []byte) (bool, error) {
		var seen StoredDiskState
		node, err := decodeIDKey(seenDiskStatePrefix, key)
		err = errors.Join(err, seen.UnmarshalVT(value))
		d.seen[ids.NodeID(node)] = DiskState{seen.StoreId, seen.Counter}
		return true, err
	})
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
		return errors.Join(
			putRecord(batch, []byte(formatKey), &StoredFormat{Version: formatVersion}),
			putDiskState(batch, []byte(diskStateKey), state))
	})
	if err != nil {
		return fmt.Errorf("initialize the Raft store: %w", err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.own = state
	clear(d.seen)
	clear(d.unsaved)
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

func (d *diskStates) getSeen(node ids.NodeID) DiskState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.seen[node]
}

func (d *diskStates) recordSeen(node ids.NodeID, state DiskState) (hasChanged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if previous := d.seen[node]; state.StoreID != previous.StoreID || state.Counter > previous.Counter {
		d.seen[node], d.unsaved[node] = state, struct{}{}
		return true
	}
	return false
}

// commitSynced makes the writes of fill durable together with the next counter value and the states
// seen since the previous call. Calls must not overlap.
func (d *diskStates) commitSynced(fill func(*pebble.Batch) error) error {
	next := d.getOwn()
	next.Counter++
	err := commitBatch(d.db, pebble.Sync, func(batch *pebble.Batch) error {
		return errors.Join(fill(batch), d.putUnsaved(batch), putDiskState(batch, []byte(diskStateKey), next))
	})
	if err == nil {
		d.mutex.Lock()
		d.own.Counter++
		d.mutex.Unlock()
	}
	return err
}

// saveSeen makes the seen states durable. It leaves the counter unchanged, or idle nodes would make each
// other write forever. It must not overlap with commitSynced.
func (d *diskStates) saveSeen() error { return commitBatch(d.db, pebble.Sync, d.putUnsaved) }

func (d *diskStates) putUnsaved(batch *pebble.Batch) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for node := range d.unsaved {
		if err := putDiskState(batch, encodeIDKey(seenDiskStatePrefix, node), d.seen[node]); err != nil {
			return err
		}
	}
	clear(d.unsaved)
	return nil
}

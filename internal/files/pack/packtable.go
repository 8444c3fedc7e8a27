package pack

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"serafin.example/store/internal/base/syncutil"
)

// See journal/pack-compaction.md.
const (
	// maxCopiedPerFreed is the number of bytes that compaction may copy for each byte that it frees.
	maxCopiedPerFreed = 3
	// copyAllowanceBytes may be copied in addition, so a small store keeps no deleted file on disk.
	copyAllowanceBytes = 8 << 20
	// minDeadBytes applies to a pack without a dead file, whose dead bytes are renewals and tombstones.
	minDeadBytes = 1 << 20

	packKeyLength   = 13
	packStateLength = 25
)

type packFlags uint8

const (
	flagHasDeadFile packFlags = 1 << iota
	// flagHasUntrackedCopy means that the pack may hold a valid copy that is neither in the index nor
	// named by a tombstone. While it exists, compaction keeps the tombstones of all absent files.
	flagHasUntrackedCopy
	// flagIsDamaged means that the scrub must verify the pack's files before compaction can remove it.
	flagIsDamaged
	// flagHasUnreadRange means that the replay has skipped unreadable sectors, whose files are not indexed.
	flagHasUnreadRange
)

// packState is the accounting of one log pack.
type packState struct {
	// length is the end of the last indexed record.
	length int64
	// liveBytes is the exact length of the records to which index entries refer.
	liveBytes int64
	// retainedBytes is the length of the records without payload that compaction has copied here.
	retainedBytes int64
	// damagedCount is the number of index entries that refer to a damaged copy in this pack.
	damagedCount int64
	flags        packFlags
	// isErasureRequested is not stored.
	isErasureRequested bool
}

func (p *packState) isCompactionDue() bool {
	copiedBytes := p.liveBytes + p.retainedBytes
	deadBytes := p.length - preambleLength - copiedBytes
	switch {
	case p.damagedCount > 0, p.flags&flagHasUnreadRange != 0:
		// The pack may hold the last copy of a file.
		return false
	case p.flags&flagHasUntrackedCopy != 0, p.isErasureRequested:
		return true
	case p.flags&flagHasDeadFile != 0:
		return copiedBytes <= maxCopiedPerFreed*deadBytes+copyAllowanceBytes
	default:
		return deadBytes >= minDeadBytes && copiedBytes <= maxCopiedPerFreed*deadBytes
	}
}

// packTable holds the state of every log pack. Checkpoints save it together with the entries. A start
// reads only the rows that the replay changes; background work calls loadStates first.
type packTable struct {
	db *indexDB
	// dueAdded is signaled when a pack enters due.
	dueAdded   chan struct{}
	loadStates func() error

	mutex sync.Mutex
	// states holds nil for a removed pack while its row may be in Pebble.
	states map[packID]*packState
	// latest is the last pack in log order that states has held.
	latest packID
	// changed holds the packs that were changed since the last call of freezeChanges.
	changed, due map[packID]struct{}
	// untracked holds the packs with flagHasUntrackedCopy.
	untracked map[packID]struct{}
	// frozen is the last result of freezeChanges.
	frozen map[packID]*packState
	// readErr is the first failure to read a row. The accounting is unreliable afterwards.
	readErr error
}

func newPackTable(db *indexDB) *packTable {
	t := &packTable{
		db: db, dueAdded: make(chan struct{}, 1),
		states: map[packID]*packState{}, changed: map[packID]struct{}{}, due: map[packID]struct{}{}, untracked: map[packID]struct{}{},
	}
	t.loadStates = sync.OnceValue(func() error {
		return db.visitPackStates([]byte{packPrefix}, []byte{packPrefix + 1}, func(id packID, state *packState) {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if _, isLoaded := t.states[id]; !isLoaded {
				t.states[id] = state
				t.trackStateLocked(id, state)
			}
		})
	})
	return t
}

// trackStateLocked updates latest, untracked and due.
func (t *packTable) trackStateLocked(id packID, state *packState) {
	if comparePacks(id, t.latest) > 0 {
		t.latest = id
	}
	if state.flags&flagHasUntrackedCopy != 0 {
		t.untracked[id] = struct{}{}
	}
	if !state.isCompactionDue() {
		delete(t.due, id)
		return
	}
	t.due[id] = struct{}{}
	syncutil.Notify(t.dueAdded)
}

// updateState ignores streamed packs and the zero id.
func (t *packTable) updateState(id packID, update func(*packState)) {
	if id.isStreamed() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state, isLoaded := t.states[id]
	if state == nil {
		state = new(packState)
		t.states[id] = state
	}
	if !isLoaded {
		key := encodePackKey(id)
		if err := t.db.visitPackStates(key, append(key, 0), func(_ packID, stored *packState) { *state = *stored }); err != nil {
			t.readErr = err
		}
	}
	update(state)
	t.changed[id] = struct{}{}
	t.trackStateLocked(id, state)
}

func (t *packTable) extendPack(end location) {
	t.updateState(end.pack, func(state *packState) { state.length = max(state.length, int64(end.offset)) })
}

// replaceEntry accounts for the change of an index entry from previous to next.
func (t *packTable) replaceEntry(previous, next entry) {
	if next.isDamaged {
		t.updateState(next.pack, func(state *packState) { state.damagedCount++ })
	}
	if previous.isDamaged {
		t.updateState(previous.pack, func(state *packState) { state.damagedCount-- })
	}
	if previous.location == next.location {
		return
	}
	t.updateState(previous.pack, func(state *packState) {
		state.liveBytes -= headerLength + previous.size
		if state.flags |= flagHasDeadFile; next.isPresent() {
			state.flags |= flagHasUntrackedCopy
		}
	})
	t.updateState(next.pack, func(state *packState) { state.liveBytes += headerLength + next.size })
}

func (t *packTable) markUntrackedCopy(id packID) {
	t.updateState(id, func(state *packState) { state.flags |= flagHasUntrackedCopy })
}

func (t *packTable) markDamaged(id packID) {
	t.updateState(id, func(state *packState) { state.flags |= flagIsDamaged })
}

func (t *packTable) removePack(id packID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.states[id], t.changed[id] = nil, struct{}{}
	delete(t.due, id)
	delete(t.untracked, id)
}

// hasUntrackedCopyOutside requires loadStates. It reports whether a pack other than id has flagHasUntrackedCopy.
func (t *packTable) hasUntrackedCopyOutside(id packID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isUntracked := t.untracked[id]
	return len(t.untracked) > 1 || len(t.untracked) == 1 && !isUntracked
}

// getState requires loadStates.
func (t *packTable) getState(id packID) (state packState, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.states[id]; found != nil {
		return *found, true
	}
	return packState{}, false
}

// listPacks requires loadStates. It returns the packs that follow after, in log order.
func (t *packTable) listPacks(after packID) (packs []packID) {
	t.mutex.Lock()
	if after != t.latest {
		for id, state := range t.states {
			if state != nil && comparePacks(id, after) > 0 {
				packs = append(packs, id)
			}
		}
	}
	t.mutex.Unlock()
	slices.SortFunc(packs, comparePacks)
	return packs
}

func (t *packTable) getDueCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.due)
}

// selectDuePack returns the oldest pack with an untracked copy, else the oldest due pack with at most
// maxCopiedBytes to copy, else the zero id. It skips excludedPacks, and returns ErrDiskFull if packs are due but none of those fits.
func (t *packTable) selectDuePack(maxCopiedBytes int64, excludedPacks map[packID]bool) (packID, error) {
	if err := t.loadStates(); err != nil {
		return packID{}, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	due := slices.DeleteFunc(slices.SortedFunc(maps.Keys(t.due), comparePacks), func(id packID) bool { return excludedPacks[id] })
	if len(due) == 0 {
		return packID{}, t.readErr
	}
	if index := slices.IndexFunc(due, func(id packID) bool { return t.states[id].flags&flagHasUntrackedCopy != 0 }); index >= 0 {
		due = due[index : index+1]
	}
	for _, id := range due {
		if state := t.states[id]; state.liveBytes+state.retainedBytes <= maxCopiedBytes {
			return id, t.readErr
		}
	}
	return packID{}, fmt.Errorf("%w: the live files of each due pack exceed the %d bytes that compaction may use", ErrDiskFull, maxCopiedBytes)
}

// freezeChanges returns copies of the changed states. The previous checkpoint must have been written.
func (t *packTable) freezeChanges() map[packID]*packState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, state := range t.frozen {
		if _, isChanged := t.changed[id]; state == nil && !isChanged {
			delete(t.states, id)
		}
	}
	t.frozen = make(map[packID]*packState, len(t.changed))
	for id := range t.changed {
		if t.frozen[id] = nil; t.states[id] != nil {
			t.frozen[id] = new(*t.states[id])
		}
	}
	clear(t.changed)
	return t.frozen
}

func encodePackKey(id packID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{packPrefix}, id.number), id.marker)
}

func writePackStates(table *sstable.Writer, states map[packID]*packState) (err error) {
	for _, id := range slices.SortedFunc(maps.Keys(states), comparePacks) {
		if state := states[id]; state == nil {
			err = table.Delete(encodePackKey(id))
		} else {
			value := binary.LittleEndian.AppendUint64(nil, uint64(state.length))
			value = binary.LittleEndian.AppendUint64(value, uint64(state.liveBytes))
			value = binary.LittleEndian.AppendUint64(value, uint64(state.retainedBytes))
			if value = append(value, byte(state.flags)); state.damagedCount > 0 {
				value = binary.AppendVarint(value, state.damagedCount)
			}
			err = table.Set(encodePackKey(id), value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitPackStates calls visit for the rows with start <= key < end.
func (x *indexDB) visitPackStates(start, end []byte, visit func(packID, *packState)) error {
	return x.useIterator(&pebble.IterOptions{LowerBound: start, UpperBound: end}, func(iterator *pebble.Iterator) error {
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			key, value := iterator.Key(), iterator.Value()
			if len(key) != packKeyLength || len(value) < packStateLength {
				return fmt.Errorf("pack row has a key of %d and a value of %d bytes, expected %d and %d", len(key), len(value), packKeyLength, packStateLength)
			}
			damagedCount, _ := binary.Varint(value[packStateLength:]) // 0 if absent
			visit(packID{number: binary.BigEndian.Uint32(key[1:]), marker: binary.BigEndian.Uint64(key[5:])}, &packState{
				length: int64(binary.LittleEndian.Uint64(value)), liveBytes: int64(binary.LittleEndian.Uint64(value[8:])),
				retainedBytes: int64(binary.LittleEndian.Uint64(value[16:])), flags: packFlags(value[24]), damagedCount: damagedCount,
			})
		}
		return nil
	})
}

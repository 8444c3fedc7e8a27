package blob

// Tombstones are saved in the background, so the stored table can have one that an upload has ended. Each therefore records the
// upload time of the node's copy. Whatever ends a tombstone raises that time durably, and a start drops those whose time differs.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/files/pack"
)

const (
	// A stored tombstone is a file key and an upload time in microseconds. A checksum follows the last one.
	tombstoneRecordLength = ids.FileKeyLength + 8
	// The pause after a save is minSavePause plus savePausePerByte for each byte, which limits the writes to 500 KB/s.
	minSavePause     = 100 * time.Millisecond
	savePausePerByte = 2 * time.Microsecond
	// saveRetryDelay follows a failed save.
	saveRetryDelay = 10 * time.Second
)

// tombstoneTable holds the latest collectedKeyCount tombstones.
type tombstoneTable struct {
	// changed wakes runTombstoneSaves.
	changed chan struct{}

	mutex sync.Mutex
	// uploadTimes has the zero time for a file of which the node has no copy.
	uploadTimes *simplelru.LRU[ids.FileKey, time.Time]
	// revivedKeys indexes, by file group, the keys of uploadTimes whose time is not zero.
	revivedKeys [ids.FileGroupCount]map[ids.FileKey]struct{}
}

func newTombstoneTable() *tombstoneTable {
	t := &tombstoneTable{changed: make(chan struct{}, 1)}
	onRemoval := func(key ids.FileKey, _ time.Time) { delete(t.revivedKeys[key.GetGroup()], key) }
	t.uploadTimes, _ = simplelru.NewLRU(collectedKeyCount, onRemoval) // fails only for a size below 1
	return t
}

func (t *tombstoneTable) setKeyLocked(key ids.FileKey, uploadTime time.Time) {
	t.uploadTimes.Add(key, uploadTime)
	switch group := key.GetGroup(); {
	case uploadTime.IsZero():
		delete(t.revivedKeys[group], key)
	case t.revivedKeys[group] == nil:
		t.revivedKeys[group] = map[ids.FileKey]struct{}{key: {}}
	default:
		t.revivedKeys[group][key] = struct{}{}
	}
	syncutil.Notify(t.changed)
}

// listRevivedKeys returns the keys of group for which the node has both a tombstone and a copy.
func (t *tombstoneTable) listRevivedKeys(group ids.FileGroup) []ids.FileKey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.revivedKeys[group]))
}

func (t *tombstoneTable) addKey(key ids.FileKey, uploadTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setKeyLocked(key, uploadTime)
}

// updateKey is addKey for a key that the table has.
func (t *tombstoneTable) updateKey(key ids.FileKey, uploadTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.uploadTimes.Contains(key) {
		t.setKeyLocked(key, uploadTime)
	}
}

func (t *tombstoneTable) removeKey(key ids.FileKey) (isRemoved bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isRemoved = t.uploadTimes.Remove(key); isRemoved {
		syncutil.Notify(t.changed)
	}
	return isRemoved
}

func (t *tombstoneTable) hasKey(key ids.FileKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.uploadTimes.Contains(key)
}

// encodeRecords puts the oldest tombstone first.
func (t *tombstoneTable) encodeRecords() []byte {
	t.mutex.Lock()
	keys, uploadTimes := t.uploadTimes.Keys(), t.uploadTimes.Values()
	t.mutex.Unlock()
	records := make([]byte, 0, len(keys)*tombstoneRecordLength)
	for index, key := range keys {
		records = binary.BigEndian.AppendUint64(append(records, key[:]...), uint64(uploadTimes[index].UnixMicro()))
	}
	return records
}

// ClearTombstones removes all tombstones. It does not block.
func (r *LocalReplica) ClearTombstones() {
	t := r.tombstones
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.uploadTimes.Len() > 0 {
		t.uploadTimes.Purge()
		syncutil.Notify(t.changed)
	}
}

// appendStoreChecksum makes the table of another Options.StoreID count as damaged.
func (r *LocalReplica) appendStoreChecksum(records []byte) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(records), xxh3.HashSeed(records, r.options.StoreID))
}

// loadTombstones starts empty after an error, because a missing tombstone hides no file.
func (r *LocalReplica) loadTombstones() {
	data, err := atomicfile.ReadFile(r.options.FS, r.options.TombstonePath)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	records := data[:len(data)-len(data)%tombstoneRecordLength]
	if err != nil || !bytes.Equal(r.appendStoreChecksum(records), data) {
		slog.Warn("ignoring a list of deleted files that is damaged or belongs to another disk", "path", r.options.TombstonePath, "error", err)
		syncutil.Notify(r.tombstones.changed)
		return
	}
	for record := range slices.Chunk(records, tombstoneRecordLength) {
		r.addTombstone(ids.FileKey(record), time.UnixMicro(int64(binary.BigEndian.Uint64(record[ids.FileKeyLength:]))))
	}
}

// addTombstone takes the upload time of the node's copy, or the zero time for none. It yields to an upload that has arrived since.
func (r *LocalReplica) addTombstone(key ids.FileKey, uploadTime time.Time) {
	r.tombstones.addKey(key, uploadTime)
	info, err := r.options.Packs.Stat(key)
	if err != nil && (!errors.Is(err, pack.ErrNotFound) || r.options.Packs.HasDamagedCopy(key)) || !info.UploadTime.Equal(uploadTime) {
		r.tombstones.removeKey(key)
	}
}

// saveTombstones returns the pause before the next save.
func (r *LocalReplica) saveTombstones() time.Duration {
	data := r.appendStoreChecksum(r.tombstones.encodeRecords())
	if err := atomicfile.WriteTo(r.options.FS, r.options.TombstonePath, data, atomicfile.Sync); err != nil {
		slog.Warn("cannot store the list of deleted files", "error", err)
		syncutil.Notify(r.tombstones.changed)
		return saveRetryDelay
	}
	return minSavePause + time.Duration(len(data))*savePausePerByte
}

// runTombstoneSaves also saves the changes that are pending when ctx ends.
func (r *LocalReplica) runTombstoneSaves(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-r.tombstones.changed:
			_ = clock.Sleep(ctx, r.saveTombstones()) // The loop's condition notices the end of ctx.
		case <-ctx.Done():
		}
	}
	if len(r.tombstones.changed) > 0 {
		r.saveTombstones()
	}
}

package pack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/ids"
)

// A small batch becomes durable through the node's write-ahead log, whose sync the Raft logs need anyway.
// Its record there is the pack's number (4 bytes) and marker (8), an offset (4) and the bytes at that offset.
const redoHeaderSize = 16

func appendRedoHeader(buffer []byte, id packID, offset int64) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(buffer, id.number), id.marker), uint32(offset))
}

// redoStore is the wal.Store of the log packs.
type redoStore struct {
	disk *disk
	// syncMutex is held during a sync, so that nobody closes the file or assumes that it is synced.
	syncMutex sync.Mutex

	mutex sync.Mutex
	// unsynced is the active pack if it has bytes that only the write-ahead log makes durable.
	unsynced *diskFile
}

func (r *redoStore) setUnsynced(file *diskFile) (previous *diskFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, r.unsynced = r.unsynced, file
	return previous
}

func (r *redoStore) Checkpoint() error {
	r.syncMutex.Lock()
	defer r.syncMutex.Unlock()
	if file := r.setUnsynced(nil); file != nil {
		return r.disk.checkSync(file.path, file.SyncData())
	}
	// The log must keep its records if an earlier sync has failed.
	return r.disk.getFatalError()
}

func (r *redoStore) Replay(payloads [][]byte) error {
	files := map[packID]vfs.File{}
	var err error
	for index := 0; index < len(payloads) && err == nil; index++ {
		err = r.replayRecord(files, payloads[index])
	}
	for _, file := range files {
		err = errors.Join(err, file.SyncData(), file.Close())
	}
	return err
}

func (r *redoStore) replayRecord(files map[packID]vfs.File, payload []byte) error {
	if len(payload) < redoHeaderSize {
		return fmt.Errorf("a pack record has only %d bytes", len(payload))
	}
	id := packID{number: binary.LittleEndian.Uint32(payload), marker: binary.LittleEndian.Uint64(payload[4:])}
	if files[id] == nil {
		path := r.disk.getPackPath(id, ids.FileKey{})
		// A pack is durable under its name before its first record, so a missing one was compacted or lost.
		if _, err := r.disk.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		file, err := r.disk.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		files[id] = file
	}
	offset := int64(binary.LittleEndian.Uint32(payload[12:]))
	// The bytes before offset were synced or have been replayed, so no crash explains their absence.
	info, err := files[id].Stat()
	if err == nil && info.Size() < offset {
		err = r.disk.recordTruncation(id)
	}
	if err == nil {
		_, err = files[id].WriteAt(payload[redoHeaderSize:], offset)
	}
	return err
}

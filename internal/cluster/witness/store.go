package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/disk/anchor"
)

// The file is a checksum of the rest (8 bytes), the format version (4) and a StoreFile. Every later
// format must keep the first two fields, or this version would take it for a corrupt file.
const (
	storeFileName      = "ledger"
	storeFormatVersion = 1
	checksumSize       = 8
	storeHeaderSize    = checksumSize + 4
)

// LockPath is the file in its data directory that a running witness of any release locks.
const LockPath = "LOCK"

var errCorrupt = errors.New("file is corrupt")

func encodeStoreFile(file *StoreFile) ([]byte, error) {
	payload, err := file.MarshalVT()
	encoded := append(binary.BigEndian.AppendUint32(make([]byte, checksumSize), storeFormatVersion), payload...)
	binary.BigEndian.PutUint64(encoded, xxh3.Hash(encoded[checksumSize:]))
	return encoded, err
}

func decodeStoreFile(encoded []byte) (*StoreFile, error) {
	if len(encoded) < storeHeaderSize || binary.BigEndian.Uint64(encoded) != xxh3.Hash(encoded[checksumSize:]) {
		return nil, fmt.Errorf("%w: the checksum of its %d bytes does not match", errCorrupt, len(encoded))
	}
	if version := binary.BigEndian.Uint32(encoded[checksumSize:]); version != storeFormatVersion {
		return nil, fmt.Errorf("format version %d is not the supported version %d", version, storeFormatVersion)
	}
	file := &StoreFile{}
	if err := file.UnmarshalVT(encoded[storeHeaderSize:]); err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return file, nil
}

// anchorStampIndex follows the record of the counter.
const anchorStampIndex = 1

// store keeps a LedgerState in one small file, which each save replaces atomically.
type store struct {
	fileSystem vfs.FS
	path       string
	clusterID  string
	directory  vfs.File
	lock       io.Closer
	// anchor may be nil.
	anchor *anchor.StampedFile
}

func openStore(fileSystem vfs.FS, directory, clusterID string) (*store, error) {
	if err := atomicfile.CreateDirectory(fileSystem, directory); err != nil {
		return nil, fmt.Errorf("create witness directory: %w", err)
	}
	// The entry of a directory that existed before must be durable too.
	err := atomicfile.SyncPath(fileSystem, fileSystem.PathJoin(directory, ".."))
	if err != nil {
		return nil, fmt.Errorf("sync parent of witness directory %q: %w", directory, err)
	}
	s := &store{fileSystem: fileSystem, path: fileSystem.PathJoin(directory, storeFileName), clusterID: clusterID}
	if s.lock, err = fileSystem.Lock(fileSystem.PathJoin(directory, LockPath)); err != nil {
		return nil, fmt.Errorf("lock witness directory %q: %w", directory, err)
	}
	if s.directory, err = fileSystem.OpenDir(directory); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	return s, nil
}

func (s *store) close() error { return errors.Join(s.directory.Close(), s.lock.Close()) }

// loadState returns nil if the file is missing or corrupt.
func (s *store) loadState(shardCount int) (*StoreFile, error) {
	file, err := s.readFile()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, errCorrupt):
		slog.Error("witness state counts as empty", "path", s.path, "error", err)
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("read witness state %q: %w", s.path, err)
	case file.ClusterId != s.clusterID || len(file.Ledger.GetShards()) != shardCount:
		return nil, fmt.Errorf("witness state %q belongs to cluster %q with %d shards, not to cluster %q with %d shards",
			s.path, file.ClusterId, len(file.Ledger.GetShards()), s.clusterID, shardCount)
	}
	return file, nil
}

func (s *store) readFile() (*StoreFile, error) {
	file, err := s.fileSystem.Open(s.path)
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return decodeStoreFile(encoded)
}

// saveState returns once state is durable.
func (s *store) saveState(state *LedgerState, observations []byte) error {
	encoded, err := encodeStoreFile(&StoreFile{ClusterId: s.clusterID, Ledger: state, Observations: observations})
	if err != nil {
		return err
	}
	temporaryPath := s.path + ".tmp"
	file, err := s.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := s.fileSystem.Rename(temporaryPath, s.path); err != nil {
		return err
	}
	if err = s.directory.Sync(); err == nil && s.anchor != nil {
		s.anchor.WriteRecord(0, anchor.Record{state.Counter})
	}
	return err
}

func (s *store) readAnchorCounter() uint64 {
	if s.anchor == nil {
		return 0
	}
	return s.anchor.ReadRecord(0)[0]
}

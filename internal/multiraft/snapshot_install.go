package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxSnapshotTableBytes bounds the index and Bloom filter that an sstable writer holds in memory.
const maxSnapshotTableBytes = 64 << 20

// stagedSnapshot is a received snapshot, in sstables that are not yet part of the DB.
type stagedSnapshot struct {
	group      *Group
	transferID uint64
	from       Member
	message    *WireMessage
	applied    *AppliedState

	paths []string
	// table is the open writer of the last path, or nil.
	table      *sstable.Writer
	tableBytes int
	keyBuffer  []byte
}

func newStagedSnapshot(group *Group, first chunkCall) *stagedSnapshot {
	message, applied := first.chunk.Message, first.chunk.Applied
	return &stagedSnapshot{
		group: group, transferID: first.chunk.TransferId, from: Member{first.request.From, message.FromIncarnation}, message: message,
		applied: newTrimmedState(applied.Index, applied.Term, applied.Voters, applied.Learners),
	}
}

func (s *stagedSnapshot) startTable() error {
	options := &s.group.host.options
	path := options.FS.PathJoin(options.SnapshotDirectory, fmt.Sprintf("%016x-%d.sst", s.transferID, len(s.paths)))
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.paths, s.tableBytes = append(s.paths, path), 0
	s.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), newDBOptions(options.FS, DefaultCacheBytes).MakeWriterOptions(0, options.DB.TableFormat()))
	return nil
}

// finishTable syncs and closes the open table, if there is one.
func (s *stagedSnapshot) finishTable() error {
	table := s.table
	if s.table = nil; table == nil {
		return nil
	}
	return table.Close()
}

// addKey fails unless key, which lacks the group's prefix, is above the previous key of the table.
func (s *stagedSnapshot) addKey(key, value []byte) error {
	if s.table == nil {
		if err := s.startTable(); err != nil {
			return err
		}
	}
	s.keyBuffer = append(append(s.keyBuffer[:0], s.group.GetKeyPrefix()...), key...)
	if err := s.table.Set(s.keyBuffer, value); err != nil {
		return err
	}
	if s.tableBytes += len(s.keyBuffer) + len(value); s.tableBytes >= maxSnapshotTableBytes {
		return s.finishTable()
	}
	return nil
}

// addRaftTable adds the table that empties the log and sets the applied state and hardState.
func (s *stagedSnapshot) addRaftTable(hardState *StoredHardState) error {
	keys := s.group.keys
	encodedApplied, appliedErr := s.applied.MarshalVT()
	encodedHardState, hardStateErr := hardState.MarshalVT()
	if err := errors.Join(appliedErr, hardStateErr, s.startTable()); err != nil {
		return err
	}
	return errors.Join(
		s.table.Set(keys.applied, encodedApplied),
		s.table.Set(keys.hardState, encodedHardState),
		s.table.DeleteRange(keys.log.Start, keys.log.End),
		s.finishTable())
}

// removeFiles deletes the tables that the DB has not consumed.
func (s *stagedSnapshot) removeFiles() {
	err := s.finishTable()
	for _, path := range s.paths {
		if removeErr := s.group.host.options.FS.Remove(path); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	if err != nil {
		s.group.logger.Warn("cleanup of a snapshot's temporary files failed", "error", err)
	}
}

// offerSnapshot passes a snapshot to Raft, which ignores it if it is obsolete.
func (g *Group) offerSnapshot(staged *stagedSnapshot) {
	if !g.admitMessage(staged.from.getRaftID(), staged.message) {
		return
	}
	g.stagedSnapshot = staged
	message := decodeMessage(staged.from.getRaftID(), g.self.getRaftID(), staged.message)
	message.Snapshot = staged.applied.getSnapshot()
	g.stepRemoteMessage(message, staged.message)
	g.processReady()
	g.stagedSnapshot = nil
}

// installSnapshot replaces the state machine's keys, the log and the Raft state in one atomic, durable
// ingestion. Earlier writes must be complete, or they would add entries to the emptied log.
func (g *Group) installSnapshot() {
	staged := g.stagedSnapshot
	g.commitWrites()
	err := errors.Join(g.host.writer.waitForWrites(), staged.addRaftTable(g.log.hardState))
	if err == nil {
		_, err = g.host.options.DB.IngestAndExcise(context.Background(), staged.paths, nil, nil, g.keys.state)
	}
	if err == nil {
		err = g.log.load()
	}
	if err != nil {
		g.fail(fmt.Errorf("install snapshot at index %d: %w", staged.applied.Index, err))
	}
	g.logger.Info("installed snapshot", "index", staged.applied.Index, "from", staged.from.String())
	g.restoreMachine()
}

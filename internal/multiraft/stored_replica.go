package multiraft

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// KeyScanner visits the keys of a records DB in [start, end) in order, until visit returns false. The
// slices are valid only during the visit. After an error, keys may have been skipped.
type KeyScanner func(start, end []byte, visit func(key, value []byte) bool) error

// NewKeyScanner returns the KeyScanner of an open DB.
func NewKeyScanner(db *pebble.DB) KeyScanner {
	return func(start, end []byte, visit func(key, value []byte) bool) error {
		return scanRange(db, pebble.KeyRange{Start: start, End: end}, func(key, value []byte) (bool, error) { return visit(key, value), nil })
	}
}

// getValue returns nil if key is absent.
func (scan KeyScanner) getValue(key []byte) (found []byte, err error) {
	err = scan(key, slices.Concat(key, []byte{0}), func(_, value []byte) bool {
		found = append([]byte{}, value...)
		return false
	})
	return found, err
}

// readRecord leaves value unchanged if key is absent.
func (scan KeyScanner) readRecord(key []byte, value record) error {
	encoded, err := scan.getValue(key)
	return errors.Join(err, value.UnmarshalVT(encoded))
}

// ListGroups returns the groups that have any key, in ascending order, and does so even with an error.
func (scan KeyScanner) ListGroups() (groups []GroupID, err error) {
	for _, prefix := range []string{replicaPrefix, raftPrefix, statePrefix} {
		for remaining := getPrefixRange([]byte(prefix)); remaining.Start != nil && bytes.Compare(remaining.Start, remaining.End) < 0; {
			start := remaining.Start
			remaining.Start = nil
			err = errors.Join(err, scan(start, remaining.End, func(key, _ []byte) bool {
				if len(key) < len(prefix)+4 {
					return true
				}
				id := GroupID(binary.BigEndian.Uint32(key[len(prefix):]))
				groups, remaining.Start = append(groups, id), getPrefixRange(encodeIDKey(prefix, id)).End
				return false
			}))
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups), err
}

// ReadStoreID returns 0 if the record of the store id is lost.
func (scan KeyScanner) ReadStoreID() (uint64, error) {
	var disk StoredDiskState
	err := scan.readRecord([]byte(diskStateKey), &disk)
	return disk.StoreId, err
}

// GetReplicaSpans returns the key ranges that hold a replica.
func GetReplicaSpans(id GroupID) []pebble.CheckpointSpan {
	keys := newGroupKeys(id)
	return []pebble.CheckpointSpan{pebble.CheckpointSpan(keys.state), pebble.CheckpointSpan(getPrefixRange(keys.replica)), pebble.CheckpointSpan(keys.raft)}
}

// GetNodeSpan returns the key range of the node's own records.
func GetNodeSpan() pebble.CheckpointSpan {
	return pebble.CheckpointSpan(getPrefixRange([]byte(diskStateKey[:1])))
}

// ReplicaReader reads a replica that is not running.
type ReplicaReader struct {
	scan KeyScanner
	keys *groupKeys
}

// NewReplicaReader returns a reader of the replica of group id.
func NewReplicaReader(scan KeyScanner, id GroupID) ReplicaReader {
	return ReplicaReader{scan, newGroupKeys(id)}
}

// GetIdentity returns the arguments of Host.CreateReplica, or zero values if their record is lost.
func (r ReplicaReader) GetIdentity() (generation uint64, self Member, err error) {
	var stored StoredReplica
	err = r.scan.readRecord(r.keys.replica, &stored)
	return stored.Generation, decodeMember(stored.RaftId), err
}

// ReadVoters returns the voters as of appliedIndex.
func (r ReplicaReader) ReadVoters() (voters []Member, appliedIndex uint64, err error) {
	var applied AppliedState
	err = r.scan.readRecord(r.keys.applied, &applied)
	for _, raftID := range applied.Voters {
		voters = append(voters, decodeMember(raftID))
	}
	return voters, applied.Index, err
}

// Get returns the value of a key of the state machine, which lacks the group's prefix, or nil.
func (r ReplicaReader) Get(key []byte) ([]byte, error) {
	return r.scan.getValue(slices.Concat(r.keys.state.Start, key))
}

// Scan is a KeyScanner of the state machine's keys without the group's prefix. A nil end is unbounded.
func (r ReplicaReader) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	prefix, upperBound := r.keys.state.Start, r.keys.state.End
	if end != nil {
		upperBound = slices.Concat(prefix, end)
	}
	return r.scan(slices.Concat(prefix, start), upperBound, func(key, value []byte) bool { return visit(key[len(prefix):], value) })
}

// ScanCommands visits the logged commands after the applied index in order, until visit returns false.
// Any of them may have been committed. It stops with an error at a missing entry. visit may retain command.
func (r ReplicaReader) ScanCommands(visit func(command []byte) bool) error {
	return r.scanIndexedCommands(func(_ uint64, command []byte) bool { return visit(command) })
}

// CountCommittedCommands returns how many of the first commands of ScanCommands the stored commit index covers.
// Damage, which ScanCommands reports, only lowers the count.
func (r ReplicaReader) CountCommittedCommands() (count int) {
	var hardState StoredHardState
	if r.scan.readRecord(r.keys.hardState, &hardState) != nil {
		return 0
	}
	_ = r.scanIndexedCommands(func(index uint64, _ []byte) bool {
		if index <= hardState.Commit {
			count++
		}
		return index < hardState.Commit
	})
	return count
}

func (r ReplicaReader) scanIndexedCommands(visit func(index uint64, command []byte) bool) error {
	var applied AppliedState
	appliedErr := r.scan.readRecord(r.keys.applied, &applied)
	nextIndex := applied.Index + 1
	var entryErr error
	scanErr := r.scan(r.keys.appendEntryKey(nil, nextIndex), r.keys.log.End, func(key, value []byte) bool {
		var entry LogEntry
		index, err := r.keys.decodeEntryKey(key)
		if entryErr = errors.Join(err, entry.UnmarshalVT(value)); entryErr == nil && index != nextIndex {
			entryErr = fmt.Errorf("log entry %d is missing from the disk", nextIndex)
		}
		nextIndex++
		return entryErr == nil && (raftpb.EntryType(entry.Type) != raftpb.EntryNormal || entry.Data == nil || visit(index, entry.Data))
	})
	return errors.Join(appliedErr, scanErr, entryErr)
}

// ReadLastTerm returns the term of the last readable log entry, and does so even with an error.
func (r ReplicaReader) ReadLastTerm() (uint64, error) {
	var applied AppliedState
	err := r.scan.readRecord(r.keys.applied, &applied)
	lastTerm := applied.Term
	scanErr := r.scan(r.keys.appendEntryKey(nil, applied.Index+1), r.keys.log.End, func(_, value []byte) bool {
		var entry LogEntry
		err = errors.Join(err, entry.UnmarshalVT(value))
		lastTerm = max(lastTerm, entry.Term)
		return true
	})
	return lastTerm, errors.Join(err, scanErr)
}

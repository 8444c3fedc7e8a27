package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxCachedBytes limits the cache, except that entries stay in it until they have applied.
	maxCachedBytes = 256 << 10
	// entryOverhead estimates the bytes that an entry takes besides its data.
	entryOverhead = 128
)

func getEntrySize(entry *raftpb.Entry) uint64 { return uint64(len(entry.Data)) + entryOverhead }

// logStore is a group's raft.Storage. It includes entries from the moment they are submitted to the
// log writer. Raft does not ask for them until they are durable.
type logStore struct {
	db   *pebble.DB
	keys *groupKeys
	// fail does not return.
	fail func(error)
	// commitWrites makes the entries that have left the cache readable in db.
	commitWrites func()

	applied   *AppliedState
	hardState *StoredHardState
	lastIndex uint64
	// All entries from lastTermIndex to lastIndex have lastTerm.
	lastTerm, lastTermIndex uint64
	// cache is empty or ends at lastIndex.
	cache       []*raftpb.Entry
	cachedBytes uint64
}

// newTrimmedState returns the state of a replica whose log is empty and starts after index.
func newTrimmedState(index, term uint64, voters, learners []uint64) *AppliedState {
	return &AppliedState{
		Index: index, Term: term, Voters: voters, Learners: learners,
		TrimmedIndex: index, TrimmedTerm: term, NextTrimIndex: index, NextTrimTerm: term,
	}
}

func (s *AppliedState) getSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.Index), Term: new(s.Term), ConfState: s.getConfState()}}
}

func (s *AppliedState) getConfState() *raftpb.ConfState {
	return raftpb.EnsureConfState(&raftpb.ConfState{Voters: slices.Clone(s.Voters), Learners: slices.Clone(s.Learners)})
}

// load reads the replica's state and its last entry.
func (s *logStore) load() error {
	s.applied, s.hardState = &AppliedState{}, &StoredHardState{}
	if err := errors.Join(getRecord(s.db, s.keys.applied, s.applied), getRecord(s.db, s.keys.hardState, s.hardState)); err != nil {
		return err
	}
	s.hardState.Commit = max(s.hardState.Commit, s.applied.Index)
	s.cache, s.cachedBytes = nil, 0
	s.lastIndex, s.lastTerm = s.applied.TrimmedIndex, s.applied.TrimmedTerm
	iterator, err := newIterator(s.db, s.keys.log)
	if err != nil {
		return err
	}
	if iterator.Last() {
		var last LogEntry
		s.lastIndex, err = s.keys.decodeEntryKey(iterator.Key())
		err = errors.Join(err, last.UnmarshalVT(iterator.Value()))
		s.lastTerm = last.Term
	}
	s.lastTermIndex = s.lastIndex
	if err == nil && s.lastIndex < s.hardState.Commit {
		err = fmt.Errorf("%w: it ends at index %d, before the commit index %d", ErrDamagedLog, s.lastIndex, s.hardState.Commit)
	}
	return errors.Join(err, iterator.Close())
}

func (s *logStore) getFirstCachedIndex() uint64 { return s.lastIndex + 1 - uint64(len(s.cache)) }

// appendEntries replaces the log from the index of entries[0], which must exist.
func (s *logStore) appendEntries(entries []*raftpb.Entry) {
	firstIndex := entries[0].GetIndex()
	for len(s.cache) > 0 && s.cache[len(s.cache)-1].GetIndex() >= firstIndex {
		s.cachedBytes -= getEntrySize(s.cache[len(s.cache)-1])
		s.cache = s.cache[:len(s.cache)-1]
	}
	for _, entry := range entries {
		s.lastIndex = entry.GetIndex()
		if entry.GetTerm() != s.lastTerm || s.lastIndex < s.lastTermIndex {
			s.lastTerm, s.lastTermIndex = entry.GetTerm(), s.lastIndex
		}
		s.cachedBytes += getEntrySize(entry)
	}
	s.cache = append(s.cache, entries...)
}

// evictEntries removes applied entries from the cache until it holds at most maxBytes.
func (s *logStore) evictEntries(maxBytes uint64) {
	for s.cachedBytes > maxBytes && s.cache[0].GetIndex() <= s.applied.Index {
		s.cachedBytes -= getEntrySize(s.cache[0])
		s.cache[0], s.cache = nil, s.cache[1:]
	}
}

func (s *logStore) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.hardState.Term), Vote: new(s.hardState.Vote), Commit: new(s.hardState.Commit)}, s.applied.getConfState(), nil
}

func (s *logStore) FirstIndex() (uint64, error) { return s.applied.TrimmedIndex + 1, nil }

func (s *logStore) LastIndex() (uint64, error) { return s.lastIndex, nil }

// Snapshot returns only metadata. The data is read when the MsgSnap is sent.
func (s *logStore) Snapshot() (*raftpb.Snapshot, error) { return s.applied.getSnapshot(), nil }

func (s *logStore) Term(index uint64) (uint64, error) {
	switch {
	case index < s.applied.TrimmedIndex:
		return 0, raft.ErrCompacted
	case index > s.lastIndex:
		return 0, raft.ErrUnavailable
	case index == s.applied.TrimmedIndex:
		return s.applied.TrimmedTerm, nil
	case index >= s.lastTermIndex:
		return s.lastTerm, nil
	}
	entries, err := s.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

func (s *logStore) Entries(startIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	switch {
	case startIndex <= s.applied.TrimmedIndex:
		return nil, raft.ErrCompacted
	case endIndex > s.lastIndex+1:
		return nil, raft.ErrUnavailable
	}
	result := entryList{nextIndex: startIndex, maxBytes: maxBytes}
	firstCachedIndex := s.getFirstCachedIndex()
	if startIndex < firstCachedIndex {
		s.commitWrites()
		if err := s.readEntries(&result, min(endIndex, firstCachedIndex)); err != nil {
			s.fail(err)
		}
	}
	for !result.isFull && result.nextIndex < endIndex {
		result.add(s.cache[result.nextIndex-firstCachedIndex])
	}
	return result.entries, nil
}

// readEntries extends result from the disk until it is full or reaches endIndex.
func (s *logStore) readEntries(result *entryList, endIndex uint64) error {
	err := scanRange(s.db, s.keys.getEntryRange(result.nextIndex, endIndex), func(key, value []byte) (bool, error) {
		var stored LogEntry
		index, err := s.keys.decodeEntryKey(key)
		if err = errors.Join(err, stored.UnmarshalVT(value)); err != nil || index != result.nextIndex {
			return false, err
		}
		result.add(decodeEntry(index, &stored))
		return !result.isFull, nil
	})
	if err == nil && !result.isFull && result.nextIndex < endIndex {
		return fmt.Errorf("%w: entry %d is missing from the disk", ErrDamagedLog, result.nextIndex)
	}
	return err
}

// entryList collects consecutive entries up to maxBytes, but at least one.
type entryList struct {
	entries             []*raftpb.Entry
	nextIndex           uint64
	byteCount, maxBytes uint64
	isFull              bool
}

func (l *entryList) add(entry *raftpb.Entry) {
	l.byteCount += getEntrySize(entry)
	if l.isFull = len(l.entries) > 0 && l.byteCount > l.maxBytes; !l.isFull {
		l.entries = append(l.entries, entry)
		l.nextIndex++
	}
}

package multiraft

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// formatVersion identifies this key layout and the stored messages. Integers are big-endian.
//
//	g GROUP ...      the state machine's keys
//	n d              StoredDiskState of this disk
//	n f              StoredFormat
//	n l              the number of the last record of the write-ahead log that the DB includes
//	n r GROUP        StoredReplica
//	n s NODE         unused; written by releases 0.1 and 0.2
//	r GROUP a        AppliedState
//	r GROUP d        the reason for which the state machine's keys are damaged, if they are
//	r GROUP h        StoredHardState
//	r GROUP l INDEX  LogEntry
//
// Version 1 lacks only "n l" and the write-ahead log, so opening it just raises the version.
const formatVersion = 2

const (
	statePrefix         = "g"
	diskStateKey        = "nd"
	formatKey           = "nf"
	recordNumberKey     = "nl"
	replicaPrefix       = "nr"
	seenDiskStatePrefix = "ns"
	raftPrefix          = "r"
)

func encodeIDKey[ID ~uint32](prefix string, id ID) []byte {
	return slices.Clip(binary.BigEndian.AppendUint32([]byte(prefix), uint32(id)))
}

func decodeIDKey(prefix string, key []byte) (uint32, error) {
	if len(key) != len(prefix)+4 {
		return 0, fmt.Errorf("key %x is not the prefix %q and a 4-byte id", key, prefix)
	}
	return binary.BigEndian.Uint32(key[len(prefix):]), nil
}

// getPrefixRange returns the range of the keys that start with prefix, whose first byte is not 0xff.
func getPrefixRange(prefix []byte) pebble.KeyRange {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return pebble.KeyRange{Start: prefix, End: end}
}

// groupKeys holds the keys and key ranges of one group.
type groupKeys struct {
	state, raft, log                    pebble.KeyRange
	replica, applied, damage, hardState []byte
}

func newGroupKeys(id GroupID) *groupKeys {
	raftKey := encodeIDKey(raftPrefix, id)
	return &groupKeys{
		state:     getPrefixRange(encodeIDKey(statePrefix, id)),
		raft:      getPrefixRange(raftKey),
		log:       getPrefixRange(slices.Concat(raftKey, []byte("l"))),
		replica:   encodeIDKey(replicaPrefix, id),
		applied:   slices.Concat(raftKey, []byte("a")),
		damage:    slices.Concat(raftKey, []byte("d")),
		hardState: slices.Concat(raftKey, []byte("h")),
	}
}

func (k *groupKeys) appendEntryKey(buffer []byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, k.log.Start...), index)
}

func (k *groupKeys) decodeEntryKey(key []byte) (uint64, error) {
	if len(key) != len(k.log.Start)+8 {
		return 0, fmt.Errorf("log key %x does not end with an 8-byte index", key)
	}
	return binary.BigEndian.Uint64(key[len(k.log.Start):]), nil
}

// getEntryRange returns the keys of the entries from startIndex up to, but not including, endIndex.
func (k *groupKeys) getEntryRange(startIndex, endIndex uint64) pebble.KeyRange {
	return pebble.KeyRange{Start: k.appendEntryKey(nil, startIndex), End: k.appendEntryKey(nil, endIndex)}
}

package multiraft

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// The allocations for the bytes of rows double up to arenaSize, because most sets of a large cluster hold one command.
const arenaSize = 16 << 10

// kindInsert marks a write of InsertKey. The DB sees it as an ordinary one.
const kindInsert = pebble.InternalKeyKindMerge

// InsertKey is batch.Set for a key that does not exist, in the batch of StateMachine.Apply. If the key is
// deleted soon afterwards, neither write reaches the DB.
func InsertKey(batch *pebble.Batch, key, value []byte) error { return batch.Merge(key, value, nil) }

// row is one write. For a range deletion, value is the end key.
type row struct {
	kind       pebble.InternalKeyKind
	key, value []byte
}

// writeSet holds writes that will reach the DB atomically. It does not change once it is submitted.
type writeSet struct {
	rows        []row
	arena       []byte
	byteCount   int
	isCommitted atomic.Bool
}

// addBatch copies the writes of an encoded pebble.Batch.
func (s *writeSet) addBatch(encoded []byte) error {
	if len(encoded) > cap(s.arena)-len(s.arena) {
		s.arena = make([]byte, 0, max(len(encoded), min(s.byteCount, arenaSize)))
	}
	s.arena = append(s.arena, encoded...)
	s.byteCount += len(encoded)
	for reader := batchrepr.Read(s.arena[len(s.arena)-len(encoded):]); ; {
		kind, key, value, hasRow, err := reader.Next()
		switch {
		case !hasRow:
			return err
		case kind != pebble.InternalKeyKindSet && kind != kindInsert && kind != pebble.InternalKeyKindDelete && kind != pebble.InternalKeyKindRangeDelete:
			return fmt.Errorf("batch has a write of the unsupported kind %s", kind)
		}
		s.rows = append(s.rows, row{kind, key, value})
	}
}

// overlaps reports whether a write may affect a key in [start, end).
func (s *writeSet) overlaps(start, end []byte) bool {
	for index := range s.rows {
		written := &s.rows[index]
		if written.kind == pebble.InternalKeyKindRangeDelete {
			if bytes.Compare(written.key, end) < 0 && bytes.Compare(start, written.value) < 0 {
				return true
			}
		} else if bytes.Compare(start, written.key) <= 0 && bytes.Compare(written.key, end) < 0 {
			return true
		}
	}
	return false
}

// addToBatch adds writes with the same effect as the set's: between range deletions, only the last write
// of each key, in key order. The memtable finds the position of a key faster if it follows the previous one.
func (s *writeSet) addToBatch(batch *pebble.Batch) (err error) {
	order := make([]int32, 0, len(s.rows))
	for index := 0; index <= len(s.rows) && err == nil; index++ {
		if index < len(s.rows) && s.rows[index].kind != pebble.InternalKeyKindRangeDelete {
			order = append(order, int32(index))
			continue
		}
		if err, order = s.addPointWrites(batch, order), order[:0]; err == nil && index < len(s.rows) {
			err = batch.DeleteRange(s.rows[index].key, s.rows[index].value, nil)
		}
	}
	return err
}

func (s *writeSet) addPointWrites(batch *pebble.Batch, indexes []int32) (err error) {
	slices.SortFunc(indexes, func(a, b int32) int {
		if order := bytes.Compare(s.rows[a].key, s.rows[b].key); order != 0 {
			return order
		}
		return int(a - b)
	})
	var first *row
	for position := 0; position < len(indexes) && err == nil; position++ {
		written := &s.rows[indexes[position]]
		if first = cmp.Or(first, written); position+1 < len(indexes) && bytes.Equal(written.key, s.rows[indexes[position+1]].key) {
			continue
		}
		if written.kind != pebble.InternalKeyKindDelete {
			err = batch.Set(written.key, written.value, nil)
		} else if first.kind != kindInsert {
			err = batch.Delete(written.key, nil)
		}
		first = nil
	}
	return err
}

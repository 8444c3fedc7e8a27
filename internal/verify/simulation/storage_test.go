package simulation

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/records/shard"
)

type row struct{ key, value []byte }

func (r row) computeHash() uint64 { return xxh3.HashSeed(r.value, xxh3.Hash(r.key)) }

// memoryStorage is a shard.Storage. The bytes of a row never change, so copies share them.
type memoryStorage struct {
	rows []row
	// digest is the XOR of the hashes of all rows.
	digest uint64
}

func (s *memoryStorage) findIndex(key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.rows, key, func(candidate row, key []byte) int { return bytes.Compare(candidate.key, key) })
}

func (s *memoryStorage) getRange(start, end []byte) []row {
	first, _ := s.findIndex(start)
	last, _ := s.findIndex(end)
	return s.rows[first:max(first, last)]
}

func (s *memoryStorage) getPrefix(prefix byte) []row {
	return s.getRange([]byte{prefix}, []byte{prefix + 1})
}

func (s *memoryStorage) Get(key []byte) []byte {
	if index, isFound := s.findIndex(key); isFound {
		return bytes.Clone(s.rows[index].value)
	}
	return nil
}

// Scan overwrites the slices after each visit, which exposes a caller that retains them.
func (s *memoryStorage) Scan(start, end []byte, visit func(key, value []byte) bool) {
	var key, value []byte
	for _, visited := range s.getRange(start, end) {
		key, value = append(key[:0], visited.key...), append(value[:0], visited.value...)
		isContinued := visit(key, value)
		clear(key)
		clear(value)
		if !isContinued {
			return
		}
	}
}

func (s *memoryStorage) cloneStorage() *memoryStorage {
	return &memoryStorage{rows: slices.Clone(s.rows), digest: s.digest}
}

func (s *memoryStorage) NewSnapshot() shard.Snapshot { return s.cloneStorage() }

func (s *memoryStorage) Close() { s.rows = nil }

// commitBatch returns the keys that the batch has set or deleted.
func (s *memoryStorage) commitBatch(batch memoryBatch) (changedKeys [][]byte) {
	for _, next := range batch {
		index, _ := s.findIndex(next.start)
		removed := s.getRange(next.start, next.end)
		if next.isInsert && len(removed) > 0 {
			panic(fmt.Errorf("inserted key %x exists", next.start))
		}
		for _, old := range removed {
			s.digest ^= old.computeHash()
			changedKeys = append(changedKeys, old.key)
		}
		for _, added := range next.rows {
			s.digest ^= added.computeHash()
			changedKeys = append(changedKeys, added.key)
		}
		s.rows = slices.Replace(s.rows, index, index+len(removed), next.rows...)
	}
	return changedKeys
}

// replacement replaces the rows in [start, end).
type replacement struct {
	start, end []byte
	rows       []row
	isInsert   bool
}

// memoryBatch is a shard.Batch. As in a node, its writes are not readable before the commit.
type memoryBatch []replacement

func (b *memoryBatch) replaceKey(key []byte, rows ...row) {
	end := slices.Concat(key, []byte{0})
	*b = append(*b, replacement{start: end[:len(key)], end: end, rows: rows})
}

func (b *memoryBatch) Set(key, value []byte) {
	b.replaceKey(key, row{bytes.Clone(key), append([]byte{}, value...)})
}

func (b *memoryBatch) Insert(key, value []byte) {
	b.Set(key, value)
	(*b)[len(*b)-1].isInsert = true
}

func (b *memoryBatch) Delete(key []byte) { b.replaceKey(key) }

func (b *memoryBatch) DeleteRange(start, end []byte) {
	*b = append(*b, replacement{start: bytes.Clone(start), end: bytes.Clone(end)})
}

type message[T any] interface {
	*T
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

func decodeMessage[T any, P message[T]](encoded []byte) P {
	decoded := P(new(T))
	mustSucceed(decoded.UnmarshalVT(encoded))
	return decoded
}

func cloneMessage[T any, P message[T]](original P) P {
	encoded, err := original.MarshalVT()
	mustSucceed(err)
	return decodeMessage[T, P](encoded)
}

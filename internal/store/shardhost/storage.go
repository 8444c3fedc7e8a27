package shardhost

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/shard"
)

// mustSucceed stops the process: a replica that skips a read or a write would diverge from its group.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Errorf("records database failed: %w", err))
	}
}

// prefixedReader reads the keys under prefix.
type prefixedReader struct {
	source pebble.Reader
	prefix []byte
	// prepareRead makes source current for a key range.
	prepareRead func(start, end []byte)
}

func (r prefixedReader) Get(key []byte) []byte {
	successor := slices.Concat(r.prefix, key, []byte{0})
	key = successor[:len(successor)-1]
	r.prepareRead(key, successor)
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	mustSucceed(err)
	value = bytes.Clone(value)
	mustSucceed(closer.Close())
	return value
}

func (r prefixedReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	start, end = slices.Concat(r.prefix, start), slices.Concat(r.prefix, end)
	r.prepareRead(start, end)
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	mustSucceed(err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		mustSucceed(err)
		if !visit(iterator.Key()[len(r.prefix):], value) {
			break
		}
	}
	mustSucceed(iterator.Close())
}

type prefixedSnapshot struct{ prefixedReader }

func (s prefixedSnapshot) Close() { mustSucceed(s.source.Close()) }

// prefixedBatch writes the keys under prefix.
type prefixedBatch struct {
	batch  *pebble.Batch
	prefix []byte
	// keyBuffer is reused, because the batch copies each key.
	keyBuffer  []byte
	references *referenceIndexState
}

var _ shard.Batch = (*prefixedBatch)(nil)

func (b *prefixedBatch) addPrefix(key []byte) []byte {
	b.keyBuffer = append(append(b.keyBuffer[:0], b.prefix...), key...)
	return b.keyBuffer
}

func (b *prefixedBatch) Set(key, value []byte) {
	if shard.IsReferenceKey(key) {
		b.references.invalidateToken()
	}
	mustSucceed(b.batch.Set(b.addPrefix(key), value, nil))
}

func (b *prefixedBatch) Insert(key, value []byte) {
	mustSucceed(multiraft.InsertKey(b.batch, b.addPrefix(key), value))
}

func (b *prefixedBatch) Delete(key []byte) { mustSucceed(b.batch.Delete(b.addPrefix(key), nil)) }

func (b *prefixedBatch) DeleteRange(start, end []byte) {
	b.references.invalidateToken()
	mustSucceed(b.batch.DeleteRange(b.addPrefix(start), slices.Concat(b.prefix, end), nil))
}

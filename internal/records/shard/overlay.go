package shard

import (
	"bytes"
	"slices"

	"github.com/RaduBerinde/btreemap"
)

const overlayTreeDegree = 16

// rowReader is a Storage without snapshots.
type rowReader interface {
	Reader
	Get(key []byte) []byte
}

// overlay is a Batch in memory, whose writes are readable together with the rows of base.
type overlay struct {
	base rowReader
	// rows has a nil value for a deleted key. deletedRanges applies to base only.
	rows          *btreemap.BTreeMap[[]byte, []byte]
	deletedRanges [][2][]byte
}

func newOverlay(base rowReader) *overlay {
	return &overlay{base: base, rows: btreemap.New[[]byte, []byte](overlayTreeDegree, bytes.Compare)}
}

func (o *overlay) Set(key, value []byte) {
	o.rows.ReplaceOrInsert(bytes.Clone(key), append([]byte{}, value...))
}

func (o *overlay) Insert(key, value []byte) { o.Set(key, value) }

func (o *overlay) Delete(key []byte) { o.rows.ReplaceOrInsert(bytes.Clone(key), nil) }

func (o *overlay) DeleteRange(start, end []byte) {
	for key := range o.rows.Clone().Ascend(btreemap.GE(start), btreemap.LT(end)) {
		o.rows.Delete(key)
	}
	o.deletedRanges = append(o.deletedRanges, [2][]byte{bytes.Clone(start), bytes.Clone(end)})
}

func (o *overlay) isInDeletedRange(key []byte) bool {
	return slices.ContainsFunc(o.deletedRanges, func(bounds [2][]byte) bool {
		return bytes.Compare(bounds[0], key) <= 0 && bytes.Compare(key, bounds[1]) < 0
	})
}

func (o *overlay) Get(key []byte) []byte {
	if _, value, isWritten := o.rows.Get(key); isWritten || o.isInDeletedRange(key) {
		return bytes.Clone(value)
	}
	return o.base.Get(key)
}

func (o *overlay) Scan(start, end []byte, visit func(key, value []byte) bool) {
	isStopped, next := false, bytes.Clone(start)
	// visitWritten visits the written rows from next up to bound.
	visitWritten := func(bound []byte) {
		o.rows.AscendFunc(btreemap.GE(next), btreemap.LT(bound), func(key, value []byte) bool {
			isStopped = isStopped || value != nil && !visit(key, value)
			return !isStopped
		})
		next = append(next[:0], bound...)
	}
	o.base.Scan(start, end, func(key, value []byte) bool {
		visitWritten(key)
		isStopped = isStopped || !o.rows.Has(key) && !o.isInDeletedRange(key) && !visit(key, value)
		return !isStopped
	})
	visitWritten(end)
}

// cloneOverlay takes constant time, because the tree is copied on write.
func (o *overlay) cloneOverlay() *overlay {
	return &overlay{o.base, o.rows.Clone(), slices.Clip(o.deletedRanges)}
}

// Package salvage reads the keys of a Pebble DB directly from its tables and logs. Unlike Pebble it needs
// no manifest, corrects a flipped bit, and goes on after a damaged block or record. Of an intact DB it returns
// what Pebble would. Of a damaged one it may miss a key, or return an older or deleted value.
package salvage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
)

// row is one version of a key.
type row struct {
	key, value []byte
	sequence   uint64
	isDeletion bool
}

func isPointDeletion(kind pebble.InternalKeyKind) bool {
	return kind == pebble.InternalKeyKindDelete || kind == pebble.InternalKeyKindSingleDelete || kind == pebble.InternalKeyKindDeleteSized
}

// compareRows puts the newest version of a key first.
func compareRows(a, b row) int {
	return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.sequence, a.sequence))
}

// Span is the keys in [Start, End).
type Span struct {
	Start []byte `json:"start"`
	End   []byte `json:"end"`
}

func (s Span) contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

func (s Span) intersect(other Span) (common Span, isNonEmpty bool) {
	common = Span{slices.MaxFunc([][]byte{s.Start, other.Start}, bytes.Compare), slices.MinFunc([][]byte{s.End, other.End}, bytes.Compare)}
	return common, bytes.Compare(common.Start, common.End) < 0
}

// rangeDeletion hides the rows in its span that have a lower sequence.
type rangeDeletion struct {
	Span
	sequence uint64
}

// Reader is not safe for concurrent use, but a visit may call Scan.
type Reader struct {
	tables []*table
	spans  []Span
	// rows is sorted. It and deletions hold the writes that no table has.
	rows      []row
	deletions []rangeDeletion
}

// Open reads the logs of layout into memory. If any spans are given, only their keys may be scanned.
func Open(fileSystem vfs.FS, directory string, layout Layout, spans ...Span) (*Reader, error) {
	r := &Reader{spans: spans}
	for _, described := range layout.Tables {
		r.tables = append(r.tables, &table{Table: described, fs: fileSystem, path: fileSystem.PathJoin(directory, described.File)})
	}
	for _, name := range layout.Logs {
		data, err := atomicfile.ReadFile(fileSystem, fileSystem.PathJoin(directory, name))
		if err != nil && !atomicfile.IsDamage(err) {
			return nil, err
		}
		var number uint32
		_, _ = fmt.Sscanf(name, "%d.log", &number) // No chunk has the number 0.
		for batch := range decodeLog(data, number) {
			if header, isValid := batchrepr.ReadHeader(batch); isValid {
				r.addBatch(batch, uint64(header.SeqNum))
			}
		}
	}
	slices.SortFunc(r.rows, compareRows)
	return r, nil
}

// ApplyBatches adds encoded batches that are newer than all files. It may be called once.
func (r *Reader) ApplyBatches(batches [][]byte) {
	sequence := uint64(math.MaxInt64)
	for _, batch := range batches {
		sequence = r.addBatch(batch, sequence)
	}
	slices.SortFunc(r.rows, compareRows)
}

// addBatch returns the sequence that follows the batch.
func (r *Reader) addBatch(batch []byte, sequence uint64) uint64 {
	for reader := batchrepr.Read(batch); ; sequence++ {
		switch kind, key, value, hasRow, _ := reader.Next(); {
		case !hasRow:
			return sequence
		case kind == pebble.InternalKeyKindRangeDelete:
			r.deletions = append(r.deletions, rangeDeletion{Span{bytes.Clone(key), bytes.Clone(value)}, sequence})
		case kind != pebble.InternalKeyKindSet && !isPointDeletion(kind):
		case len(r.spans) == 0 || slices.ContainsFunc(r.spans, func(span Span) bool { return span.contains(key) }):
			r.rows = append(r.rows, row{bytes.Clone(key), bytes.Clone(value), sequence, isPointDeletion(kind)})
		}
	}
}

// Scan visits the readable keys in [start, end) in order, until visit returns false. The slices are valid
// only during the visit. It then returns an error if it has skipped a part of a table.
func (r *Reader) Scan(start, end []byte, visit func(key, value []byte) bool) (err error) {
	span := Span{start, end}
	first, _ := slices.BinarySearchFunc(r.rows, row{key: start, sequence: math.MaxUint64}, compareRows)
	merged := merger{cursors: []cursor{&sliceCursor{r.rows[first:], span}}}
	merged.addDeletions(r.deletions, span)
	for _, source := range r.tables {
		if common, overlaps := span.intersect(source.Span); overlaps {
			opened := source.openCursor(common)
			defer func() { err = errors.Join(err, opened.close()) }()
			merged.cursors = append(merged.cursors, opened)
			merged.addDeletions(source.deletions, common)
		}
	}
	merged.visitKeys(visit)
	return nil
}

// Close closes the tables.
func (r *Reader) Close() (err error) {
	for _, source := range r.tables {
		err = errors.Join(err, source.close())
	}
	return err
}

package salvage

import (
	"bytes"
	"slices"
)

// cursor yields the rows of one source in the order of compareRows.
type cursor interface {
	// getRow returns nil at the end. The row is valid until advance.
	getRow() *row
	advance()
}

type sliceCursor struct {
	rows []row
	span Span
}

func (c *sliceCursor) getRow() *row {
	if len(c.rows) == 0 || !c.span.contains(c.rows[0].key) {
		return nil
	}
	return &c.rows[0]
}

func (c *sliceCursor) advance() { c.rows = c.rows[1:] }

// merger finds the newest version of each key in one scan.
type merger struct {
	// Of rows with equal sequences, that of the earlier cursor wins.
	cursors []cursor
	// A deletion moves from pending to active once the scan has reached its start.
	pending, active []rangeDeletion
}

func (m *merger) addDeletions(deletions []rangeDeletion, span Span) {
	for _, deletion := range deletions {
		if common, overlaps := span.intersect(deletion.Span); overlaps {
			m.pending = append(m.pending, rangeDeletion{common, deletion.sequence})
		}
	}
}

// isDeleted must be called in key order.
func (m *merger) isDeleted(newest *row) bool {
	for len(m.pending) > 0 && bytes.Compare(m.pending[0].Start, newest.key) <= 0 {
		m.active, m.pending = append(m.active, m.pending[0]), m.pending[1:]
	}
	m.active = slices.DeleteFunc(m.active, func(deletion rangeDeletion) bool { return !deletion.contains(newest.key) })
	return newest.isDeletion || slices.ContainsFunc(m.active, func(deletion rangeDeletion) bool { return deletion.sequence > newest.sequence })
}

func (m *merger) visitKeys(visit func(key, value []byte) bool) {
	slices.SortFunc(m.pending, func(a, b rangeDeletion) int { return bytes.Compare(a.Start, b.Start) })
	var key []byte
	for {
		m.cursors = slices.DeleteFunc(m.cursors, func(source cursor) bool { return source.getRow() == nil })
		if len(m.cursors) == 0 {
			return
		}
		newest := slices.MinFunc(m.cursors, func(a, b cursor) int { return compareRows(*a.getRow(), *b.getRow()) }).getRow()
		if !m.isDeleted(newest) && !visit(newest.key, newest.value) {
			return
		}
		key = append(key[:0], newest.key...)
		for _, source := range m.cursors {
			for source.getRow() != nil && bytes.Equal(source.getRow().key, key) {
				source.advance()
			}
		}
	}
}

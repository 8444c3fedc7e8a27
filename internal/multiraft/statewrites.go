package multiraft

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A group submits its writes at each tick, or at these limits. The first bounds the cost of PrepareRead.
const (
	maxOpenRowCount  = 256
	maxOpenByteCount = 256 << 10
)

// stateWrites holds a group's applied writes until they are in the DB.
type stateWrites struct {
	// open is nil or has not been submitted.
	open      *writeSet
	submitted []*writeSet
}

func (g *Group) deferWrites(batch *pebble.Batch) error {
	if g.writes.open == nil {
		g.writes.open = &writeSet{}
	}
	open := g.writes.open
	err := open.addBatch(batch.Repr())
	if err == nil && (len(open.rows) >= maxOpenRowCount || open.byteCount >= maxOpenByteCount) {
		g.submitWrites()
	}
	return err
}

func (g *Group) submitWrites() {
	g.writes.dropCommitted()
	if open := g.writes.open; open != nil {
		g.writes.open, g.writes.submitted = nil, append(g.writes.submitted, open)
		if g.host.writeBack.submitWrites(open) {
			g.commitWrites()
		}
	}
}

func (w *stateWrites) dropCommitted() {
	w.submitted = slices.DeleteFunc(w.submitted, func(set *writeSet) bool { return set.isCommitted.Load() })
}

// commitWrites makes the DB show all applied commands and all stored log entries.
func (g *Group) commitWrites() {
	g.mailbox.job.LeaveLoop()
	g.submitWrites()
	if err := g.host.writeBack.commitQueued(); err != nil {
		g.fail(err)
	}
	g.writes.dropCommitted()
}

// PrepareRead makes the DB show the writes to [start, end) of all commands whose Apply has returned. It
// must be called on the group's goroutine, before each read of the state machine's keys except in Restore.
func (g *Group) PrepareRead(start, end []byte) {
	g.writes.dropCommitted()
	// A search through more than a few sets would take longer than waiting for them.
	const maxSearchedRowCount = 8 * maxOpenRowCount
	rowCount := 0
	needsCommit := func(set *writeSet) bool {
		rowCount += len(set.rows)
		return rowCount > maxSearchedRowCount || set.overlaps(start, end)
	}
	if g.writes.open != nil && needsCommit(g.writes.open) || slices.ContainsFunc(g.writes.submitted, needsCommit) {
		g.commitWrites()
	}
}

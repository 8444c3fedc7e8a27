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

// maxSubmittedByteCount is the backlog above which a group waits for its writes.
const maxSubmittedByteCount = 2 << 20

// stateWrites holds a group's applied writes until they are in the DB.
type stateWrites struct {
	// open is nil or has not been submitted.
	open      *writeSet
	submitted []*writeSet
	queue     writeQueue
}

func (g *Group) deferWrites(batch *pebble.Batch) error {
	if g.writes.open == nil {
		g.writes.open = &writeSet{}
	}
	open := g.writes.open
	err := open.addBatch(batch.Repr())
	if err == nil && (len(open.rows) >= maxOpenRowCount || open.byteCount >= maxOpenByteCount) {
		g.submitWrites((*Group).startCommit)
	}
	return err
}

// queueOpenSet reports whether it has added the open set to an empty queue.
func (w *stateWrites) queueOpenSet() (isFirst bool) {
	open := w.open
	if open == nil {
		return false
	}
	w.open, w.submitted = nil, append(w.submitted, open)
	return w.queue.addSet(open)
}

// submitWrites calls startCommit if commitSubmittedWrites must run.
func (g *Group) submitWrites(startCommit func(*Group)) {
	g.writes.dropCommitted()
	byteCount := 0
	for _, set := range g.writes.submitted {
		byteCount += set.byteCount
	}
	if byteCount > maxSubmittedByteCount {
		g.commitWrites()
	} else if g.writes.queueOpenSet() {
		startCommit(g)
	}
}

func (g *Group) startCommit() { g.goroutines.Go(g.commitSubmittedWrites) }

func (g *Group) commitSubmittedWrites() {
	if err := g.commitQueuedWrites(); err != nil {
		g.host.options.OnFatal(err)
	}
}

// commitQueuedWrites may run on any goroutine. The log's writes go first, because an applied index must
// not pass the end of the log, and a trim must not precede the entries that it deletes.
func (g *Group) commitQueuedWrites() error {
	return g.writes.queue.commitSets(g.host.logWrites.commitWrites)
}

func (w *stateWrites) dropCommitted() {
	w.submitted = slices.DeleteFunc(w.submitted, func(set *writeSet) bool { return set.isCommitted.Load() })
}

// commitWrites makes the DB show all applied commands and all stored log entries.
func (g *Group) commitWrites() {
	g.mailbox.job.LeaveLoop()
	g.writes.queueOpenSet()
	if err := g.commitQueuedWrites(); err != nil {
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

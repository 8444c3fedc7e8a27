package shard

import (
	"bytes"
	"slices"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
)

const (
	owedPageSize      = 128
	maxOwedPages      = 4
	owedRetryInterval = time.Second
)

// drainState walks the owed list, newest first, in alternating passes: one over the files of open
// envelopes, then one over all that remain. The list is replicated, so a new leader starts a new pass.
type drainState struct {
	// cursor is the next key of the pass, or nil before its start.
	cursor         []byte
	isPassFinished bool
	includesClosed bool
	// pageCount counts the pages that are being fetched or settled.
	pageCount    int
	nextPassTime time.Time
	settledPages [][]uint64
}

type owedItem struct {
	sequence uint64
	record   *OwedRecord
}

// readOwedPage returns the records from cursor on, and the next cursor, which is nil at the end.
func (m *machine) readOwedPage(cursor []byte) (items []owedItem, nextCursor []byte) {
	start, end := getPrefixRange(prefixOwed)
	if cursor != nil {
		start = cursor
	}
	m.storage.Scan(start, end, func(key, value []byte) bool {
		if len(items) == owedPageSize {
			nextCursor = bytes.Clone(key)
			return false
		}
		items = append(items, owedItem{getOwedSequence(key), mustDecode[OwedRecord](value)})
		return true
	})
	return items, nextCursor
}

func getOwedFiles(items []owedItem) []ids.FileInfo {
	var set fileSet
	for _, item := range items {
		set.addReferences(item.record.Files)
	}
	return set.files
}

// drainOwedFiles waits for the peer's Resync, because records come before files.
func (l *leader) drainOwedFiles() {
	state := &l.drain
	if !l.machine.owesFiles() || l.peer.isGone() || l.protocol.IsMirrorOpen && !l.peer.isEmpty() {
		return
	}
	if l.isPinEpochStale() {
		l.isDue(l.now.Add(retryDelay))
		return
	}
	if state.isPassFinished && state.pageCount == 0 {
		if state.includesClosed {
			state.nextPassTime = l.now.Add(owedRetryInterval)
		}
		state.isPassFinished, state.includesClosed = false, !state.includesClosed
	}
	for !state.isPassFinished && state.pageCount < maxOwedPages && l.isDue(state.nextPassTime) {
		var items []owedItem
		items, state.cursor = l.machine.readOwedPage(state.cursor)
		state.isPassFinished = state.cursor == nil
		if !state.includesClosed {
			items = slices.DeleteFunc(items, func(item owedItem) bool { return !l.isOpenEnvelope(item.record.EnvelopeKey) })
		}
		l.drainPage(items)
	}
}

// isOpenEnvelope bypasses the cache, so that the backlog does not evict the envelopes in use.
func (l *leader) isOpenEnvelope(key []byte) bool {
	if len(key) == 0 {
		return false
	}
	found := readHistory(l.machine.storage, ids.EnvelopeKey(key))
	return !found.isPurged && !found.state.IsTerminal()
}

func (l *leader) drainPage(items []owedItem) {
	state := &l.drain
	state.pageCount++
	l.environment.DrainFiles(getOwedFiles(items), func(failed []ids.FileInfo) {
		isFailed := map[ids.FileKey]bool{}
		for _, file := range failed {
			isFailed[file.Key] = true
		}
		var settled []uint64
		for _, item := range items {
			if !slices.ContainsFunc(item.record.Files, func(file *FileReference) bool { return isFailed[ids.FileKey(file.Key)] }) {
				settled = append(settled, item.sequence)
			}
		}
		if len(settled) == 0 {
			state.pageCount--
		} else {
			state.settledPages = append(state.settledPages, settled)
		}
	})
}

// addSettledRecords moves the fetched pages into command. It returns nil if there are none.
func (l *leader) addSettledRecords(command *Command) func(*outcome) {
	pageCount := len(l.drain.settledPages)
	if pageCount == 0 {
		return nil
	}
	command.SettledOwedSequences, l.drain.settledPages = slices.Concat(l.drain.settledPages...), nil
	return func(*outcome) { l.drain.pageCount -= pageCount }
}

func (l *leader) declarePeerDestroyed(done func([]service.LostStep, error)) {
	if !l.peer.isGone() && !l.peer.isEmpty() {
		done(nil, problem.Errorf(problem.InvalidTransition, "site %s still answers, so it cannot be declared destroyed", l.machine.getPeerSite()))
		return
	}
	if !l.peer.isGone() && !l.machine.owesFiles() {
		// The empty group seeds itself, and may have finished. A Reseed would make it obsolete.
		l.proposer.runAsLeader(func() { done(nil, nil) })
		return
	}
	l.proposer.proposeCommand(&Command{Reseed: &Reseed{ExpectedClosed: l.protocol.Closed}}, func(result *outcome) {
		if result.seedHeader == nil {
			done(nil, problem.Unavailablef(problem.ReasonStarting, "site %s is being rebuilt", l.machine.getPeerSite()))
			return
		}
		l.source.closeSnapshot()
		l.cutBackPage(nil, nil, done)
	})
}

// findLostFiles returns the files that this site lacks, and makes the others durable and pinned. Without
// the pin, a late delete of an earlier cleanup round could remove a file that is no longer owed.
func (l *leader) findLostFiles(files []ids.FileInfo, done func(absent []ids.FileInfo, err error)) {
	l.environment.FindAbsentFiles(files, func(absent []ids.FileInfo, err error) {
		if err == nil && l.isPinEpochStale() {
			err = problem.Unavailablef(problem.ReasonStarting, "the leader's node has not learned cleanup epoch %d", l.cleanupEpoch)
		}
		if err != nil {
			done(nil, err)
			return
		}
		present := slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool { return slices.Contains(absent, file) })
		l.environment.EnsureFiles(present, false, func(err error) { done(absent, err) })
	})
}

// cutBackPage settles the owed list from cursor on, and removes the steps whose files are lost.
func (l *leader) cutBackPage(cursor []byte, lostSteps []service.LostStep, done func([]service.LostStep, error)) {
	items, nextCursor := l.machine.readOwedPage(cursor)
	l.findLostFiles(getOwedFiles(items), func(absent []ids.FileInfo, err error) {
		if err != nil {
			done(lostSteps, err)
			return
		}
		cutBack := &CutBack{}
		for _, item := range items {
			cutBack.OwedSequences = append(cutBack.OwedSequences, item.sequence)
		}
		for _, file := range absent {
			cutBack.LostFileKeys = append(cutBack.LostFileKeys, file.Key[:])
		}
		l.proposer.proposeCommand(&Command{CutBack: cutBack}, func(result *outcome) {
			lostSteps = append(lostSteps, result.lostSteps...)
			if nextCursor == nil {
				done(lostSteps, nil)
			} else {
				l.cutBackPage(nextCursor, lostSteps, done)
			}
		})
	})
}

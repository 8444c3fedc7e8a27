package shard

import (
	"bytes"
	"math"
	"slices"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
)

const (
	// owedPageSize bounds the time for which reading the owed list occupies the leader.
	owedPageSize = 64
	// A batch ends at owedBatchSize records, or once its files have owedBatchBytes. Fetching it takes a few
	// messages to every node of both sites, so a small batch costs nearly as much CPU time as a large one.
	owedBatchSize  = 512
	owedBatchBytes = 4 << 20
	maxOwedBatches = 3
	// owedRestFactor limits the leaders of one node to an eighth of a core for reading their owed lists.
	owedRestFactor = 7
	// minOwedRest ends the flush after each page.
	minOwedRest       = time.Microsecond
	owedRetryInterval = time.Second
)

// drainState walks the owed list, newest first, in alternating passes: one over the files of open
// envelopes, then one over all that remain. The list is replicated, so a new leader starts a new pass.
type drainState struct {
	// cursor is the next key of the pass, or nil before its start.
	cursor         []byte
	isPassFinished bool
	includesClosed bool
	// nextBatch holds the records that are read and not yet being fetched.
	nextBatch []owedItem
	// batchCount counts the batches that are being fetched or settled.
	batchCount     int
	nextPageTime   time.Time
	settledBatches [][]uint64
}

type owedItem struct {
	sequence uint64
	record   *OwedRecord
}

// readOwedPage returns the records from cursor on, and the next cursor, which is nil at the end.
func (m *machine) readOwedPage(cursor []byte, maxByteCount int64) (items []owedItem, nextCursor []byte) {
	start, end := getPrefixRange(prefixOwed)
	if cursor != nil {
		start = cursor
	}
	var byteCount int64
	m.storage.Scan(start, end, func(key, value []byte) bool {
		if len(items) == owedPageSize || byteCount >= maxByteCount {
			nextCursor = bytes.Clone(key)
			return false
		}
		item := owedItem{getOwedSequence(key), mustDecode[OwedRecord](value)}
		items, byteCount = append(items, item), byteCount+countOwedBytes(item)
		return true
	})
	return items, nextCursor
}

func countOwedBytes(items ...owedItem) (byteCount int64) {
	for _, item := range items {
		for _, file := range item.record.Files {
			byteCount += file.Size
		}
	}
	return byteCount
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
	if state.isPassFinished && state.batchCount == 0 {
		if state.includesClosed {
			state.nextPageTime = l.now.Add(owedRetryInterval)
		}
		state.isPassFinished, state.includesClosed = false, !state.includesClosed
	}
	for !state.isPassFinished && state.batchCount < maxOwedBatches && l.isDue(state.nextPageTime) {
		startTime := l.environment.GetTime()
		if batch, isComplete := state.extendBatch(l.machine); isComplete {
			l.drainBatch(batch)
		}
		rest := l.environment.GetTime().Sub(startTime) * owedRestFactor * time.Duration(l.machine.options.LeadersPerNode)
		state.nextPageTime = l.now.Add(min(max(rest, minOwedRest), owedRetryInterval))
	}
}

// extendBatch reads one page. The last batch of a pass may be empty.
func (s *drainState) extendBatch(source *machine) (batch []owedItem, isComplete bool) {
	var items []owedItem
	items, s.cursor = source.readOwedPage(s.cursor, owedBatchBytes-countOwedBytes(s.nextBatch...))
	s.isPassFinished = s.cursor == nil
	for _, item := range items {
		if s.includesClosed || source.isOpenEnvelope(item.record.EnvelopeKey) {
			s.nextBatch = append(s.nextBatch, item)
		}
	}
	if !s.isPassFinished && len(s.nextBatch) < owedBatchSize && countOwedBytes(s.nextBatch...) < owedBatchBytes {
		return nil, false
	}
	batch, s.nextBatch = s.nextBatch, nil
	return batch, true
}

// isOpenEnvelope bypasses the cache, so that the backlog does not evict the envelopes in use.
func (m *machine) isOpenEnvelope(key []byte) bool {
	if len(key) == 0 {
		return false
	}
	var lastStep []byte
	m.storage.Scan(makeStepKey(ids.EnvelopeKey(key), 1), makeStepKey(ids.EnvelopeKey(key), math.MaxUint32), func(_, value []byte) bool {
		lastStep = append(lastStep[:0], value...)
		return true
	})
	stored := mustDecode[StoredStep](lastStep)
	return !stored.IsPurge && !stored.GetStep().GetStatus().IsTerminal()
}

func (l *leader) drainBatch(items []owedItem) {
	state := &l.drain
	state.batchCount++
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
			state.batchCount--
		} else {
			state.settledBatches = append(state.settledBatches, settled)
		}
	})
}

// addSettledRecords moves the fetched batches into command. It returns nil if there are none.
func (l *leader) addSettledRecords(command *Command) func(*outcome) {
	batchCount := len(l.drain.settledBatches)
	if batchCount == 0 {
		return nil
	}
	command.SettledOwedSequences, l.drain.settledBatches = slices.Concat(l.drain.settledBatches...), nil
	return func(*outcome) { l.drain.batchCount -= batchCount }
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
	items, nextCursor := l.machine.readOwedPage(cursor, math.MaxInt64)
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

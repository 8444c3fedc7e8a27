package shard

import (
	"bytes"
	"log/slog"
	"time"

	"serafin.example/store/internal/ids"
)

const (
	maxSeedPageSize = 256 << 10
	// seedIdleTimeout releases the snapshot of a peer that stopped asking for pages.
	seedIdleTimeout = 30 * time.Second
	// cursorFiles starts the cursor of a page of files. The cursor of a page of rows is a storage key.
	cursorFiles = 0xff
)

// seedSource serves this group's state to the empty group that replaces the peer's.
type seedSource struct {
	seedID uint64
	// needsSnapshot is set from the Reseed command until the next command or Flush.
	needsSnapshot bool
	snapshot      Snapshot
	expiry        time.Time
	nextWarning   time.Time
}

func (s *seedSource) awaitSnapshot() {
	s.closeSnapshot()
	s.needsSnapshot = true
}

func (s *seedSource) captureSnapshot(storage Storage) {
	if s.needsSnapshot {
		s.snapshot, s.needsSnapshot = storage.NewSnapshot(), false
	}
}

func (s *seedSource) closeSnapshot() {
	if s.snapshot != nil {
		s.snapshot.Close()
	}
	s.snapshot, s.seedID = nil, 0
}

func (l *leader) expireSeedSource() {
	if l.source.snapshot != nil && (l.peer.report != nil || l.isDue(l.source.expiry)) {
		l.source.closeSnapshot()
	}
}

func (l *leader) handleSeedRequest(request *SeedRequest, reply func(*Reply)) {
	if l.machine.owesFiles() && !l.now.Before(l.source.nextWarning) {
		l.source.nextWarning = l.now.Add(seedIdleTimeout)
		slog.Warn("the peer's group is empty, but this site still owes files of it; if they are lost, run `serafin site declare-destroyed`",
			"shard", l.machine.options.Shard, "owed_records", l.machine.header.Owed.RecordCount)
	}
	// Records that apply before the Reseed may add owed files.
	mayOweFiles := l.machine.owesFiles() || l.receiver.proposedPosition > l.protocol.MirrorPosition
	if request.ExpectedClosed == nil || *request.ExpectedClosed != l.protocol.Closed || mayOweFiles {
		reply(&Reply{IsRefused: true})
		return
	}
	l.proposer.proposeCommand(&Command{Reseed: &Reseed{ExpectedClosed: *request.ExpectedClosed}}, func(result *outcome) {
		// The snapshot belongs to the latest Reseed.
		if result.seedHeader.GetProtocol().GetDetachNumber() != l.protocol.Closed || result.seedHeader == nil {
			reply(&Reply{IsRefused: true})
			return
		}
		l.source.seedID, l.source.expiry = request.SeedId, l.now.Add(seedIdleTimeout)
		reply(&Reply{SeedHeader: result.seedHeader})
	})
}

// handleSeedPageRequest serves the rows of the snapshot, and then this shard's share of the site's
// files, which includes uploads that no step references.
func (l *leader) handleSeedPageRequest(request *SeedPageRequest, reply func(*Reply)) {
	if l.source.snapshot == nil || request.SeedId != l.source.seedID {
		reply(&Reply{IsRefused: true})
		return
	}
	l.source.expiry = l.now.Add(seedIdleTimeout)
	if fileCursor, isFilePage := bytes.CutPrefix(request.Cursor, []byte{cursorFiles}); isFilePage {
		l.environment.ListFiles(fileCursor, func(files []ids.FileInfo, nextCursor []byte, err error) {
			page := &SeedPage{Files: newFileReferences(files, true)}
			if len(nextCursor) != 0 {
				page.NextCursor = append([]byte{cursorFiles}, nextCursor...)
			}
			if err != nil || l.isPinEpochStale() {
				reply(&Reply{IsRefused: true})
				return
			}
			// The pin stops the late deletes of an earlier cleanup round. The peer would owe such a file forever.
			l.environment.EnsureFiles(files, false, func(err error) { reply(&Reply{SeedPage: page, IsRefused: err != nil}) })
		})
		return
	}
	reply(&Reply{SeedPage: readSeedPage(l.source.snapshot, request.Cursor)})
}

func readSeedPage(snapshot Reader, cursor []byte) *SeedPage {
	page, size := &SeedPage{}, 0
	for _, prefix := range seededPrefixes {
		start, end := getPrefixRange(prefix)
		if bytes.Compare(cursor, start) > 0 {
			start = cursor
		}
		if page.NextCursor != nil || bytes.Compare(start, end) >= 0 {
			continue
		}
		snapshot.Scan(start, end, func(key, value []byte) bool {
			if size >= maxSeedPageSize {
				page.NextCursor = bytes.Clone(key)
				return false
			}
			page.Rows, size = append(page.Rows, &KeyValue{Key: bytes.Clone(key), Value: bytes.Clone(value)}), size+len(key)+len(value)
			return true
		})
	}
	if page.NextCursor == nil {
		page.NextCursor = []byte{cursorFiles}
	}
	return page
}

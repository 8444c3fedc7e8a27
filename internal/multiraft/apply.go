package multiraft

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// The applied part of a log holds between one and two times the retained amount.
const (
	defaultRetainedLogEntries = 32 << 10
	retainedLogBytes          = 16 << 20
	// A leader postpones trimming, up to this multiple of the retained amount, for a follower that is
	// catching up. Otherwise the log could pass a large snapshot while it is sent, again and again.
	catchUpRetentionFactor = 32
)

// maxInlineCommandSize is the size above which a command takes too long to apply for the event loop.
const maxInlineCommandSize = 32 << 10

// applyEntries applies committed entries, which are durable in this replica's log. It needs no fsync:
// a crash loses a suffix of the writes, each with its applied index, and the log then replays them.
func (g *Group) applyEntries(entries []*raftpb.Entry) {
	batch := g.host.options.DB.NewBatch()
	defer batch.Close()
	for _, entry := range entries {
		if len(entry.Data) > maxInlineCommandSize {
			g.mailbox.job.LeaveLoop()
		}
		batch.Reset()
		err := g.applyEntry(batch, entry)
		if err == nil {
			err = g.deferWrites(batch)
		}
		if err == nil && isMembershipChange(entry) {
			// A replica that forgot the change would need the old voters, which may be gone, to learn of its commit.
			g.commitWrites()
			err = g.host.logWrites.syncWrites()
		}
		if err != nil {
			g.fail(fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err))
		}
		g.recordDigest()
		if !g.isServing && !g.election.isTransferring && g.role == raft.StateLeader && entry.GetTerm() == g.term {
			g.startServing()
		}
	}
	g.log.evictEntries(maxCachedBytes)
}

func (g *Group) applyEntry(batch *pebble.Batch, entry *raftpb.Entry) error {
	switch {
	case isMembershipChange(entry):
		if err := g.applyMembershipChange(entry); err != nil {
			return err
		}
	case entry.Data != nil:
		g.machine.Apply(batch, entry.Data)
	}
	applied := g.log.applied
	applied.Index, applied.Term = entry.GetIndex(), entry.GetTerm()
	applied.BytesAfterNextTrim += getEntrySize(entry)
	if g.exceedsRetention(1) && (g.exceedsRetention(catchUpRetentionFactor) || !g.hasLaggingFollower()) {
		if err := g.trimLog(batch); err != nil {
			return err
		}
	}
	return putRecord(batch, g.keys.applied, applied)
}

func (g *Group) exceedsRetention(factor uint64) bool {
	applied := g.log.applied
	return applied.Index-applied.NextTrimIndex >= factor*g.host.options.RetainedLogEntries ||
		applied.BytesAfterNextTrim >= factor*retainedLogBytes
}

// hasLaggingFollower reports whether a responsive follower needs entries that trimLog would delete.
func (g *Group) hasLaggingFollower() (isNeeded bool) {
	if g.role == raft.StateLeader {
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			isNeeded = isNeeded || progress.Match < g.log.applied.NextTrimIndex && g.isResponsive(id)
		})
	}
	return isNeeded
}

// trimLog deletes the entries up to the applied index of the previous trim with one range tombstone.
// It shares the batch of an applied index, so no crash can leave a gap between the state and the log.
func (g *Group) trimLog(batch *pebble.Batch) error {
	applied := g.log.applied
	startIndex, endIndex := applied.TrimmedIndex+1, applied.NextTrimIndex+1
	applied.TrimmedIndex, applied.TrimmedTerm = applied.NextTrimIndex, applied.NextTrimTerm
	applied.NextTrimIndex, applied.NextTrimTerm, applied.BytesAfterNextTrim = applied.Index, applied.Term, 0
	if startIndex == endIndex {
		return nil
	}
	return deleteRange(batch, g.keys.getEntryRange(startIndex, endIndex))
}

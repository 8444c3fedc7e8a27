package shard

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

// Archive is the archive of this site. It runs callbacks as Environment does.
type Archive interface {
	IsArchiveAttached() bool
	// DrainOwedFiles is Files.DrainFiles, except that a file may end in the bundle of its envelope.
	DrainOwedFiles(batch OwedBatch, bases storeapi.Bases, done func([]storeapi.DrainFailure))
	// SelectLostFiles takes the files of batch that are not hot, and returns those whose steps a declaration must remove.
	// It fails without a definite answer of the archive.
	SelectLostFiles(batch OwedBatch, absent []ids.FileInfo, done func(lost []ids.FileInfo, err error))
}

// OwedBatch is a part of the owed list.
type OwedBatch struct {
	Records []*OwedRecord
	// FormerArchiveID is the result of Header.FindFormerArchiveID.
	FormerArchiveID uint64
}

func (m *machine) mayHaveBundles() bool {
	return m.options.Archive != nil && (m.header.getReportedArchiveID() != 0 || m.options.Archive.IsArchiveAttached())
}

func (m *machine) newOwedBatch(items []owedItem) OwedBatch {
	return OwedBatch{getOwedRecords(items), m.header.FindFormerArchiveID(m.options.Archive.IsArchiveAttached())}
}

func getOwedRecords(items []owedItem) (records []*OwedRecord) {
	for _, item := range items {
		records = append(records, item.record)
	}
	return records
}

// ListOwedRecords returns a page of the owed list. A nil cursor is its start and its end.
func ListOwedRecords(storage Reader, cursor []byte) (records []*OwedRecord, nextCursor []byte) {
	items, nextCursor := readOwedPage(storage, cursor, math.MaxInt64)
	return getOwedRecords(items), nextCursor
}

// ErrArchiveChangeRejected means that a part of an ArchiveChange did not apply, because the state had changed since it was read.
var ErrArchiveChangeRejected = errors.New("the shard's archive id or a locator has changed since it was read")

// ProposeArchiveChange calls done once, with nil if all of change has applied.
func (r *Replica) ProposeArchiveChange(change *ArchiveChange, done func(error)) {
	if r.leader == nil || !r.machine.isVersionActive(clusterversion.ExtendedRules) {
		done(ErrNotLeader)
		return
	}
	err := ErrNotLeader
	finish := r.leader.calls.trackCall(func(*Reply) { done(err) })
	r.proposer.proposeCommand(&Command{ArchiveChange: change, TimeUnixMicro: r.proposer.readTime().UnixMicro()}, func(result *outcome) {
		if err = nil; result.isArchiveChangeRejected {
			err = ErrArchiveChangeRejected
		}
		finish(&Reply{})
	})
}

// getReportedArchiveID returns the archive that a group which replaces this one must look for, or 0.
func (h *Header) getReportedArchiveID() uint64 {
	return cmp.Or(h.FormerArchiveId, h.Archive.GetArchiveId())
}

// FindFormerArchiveID returns an archive that the site must attach again, or 0. A site map from old disks may lack the attachment.
func (h *Header) FindFormerArchiveID(isAttached bool) uint64 {
	if isAttached || h == nil {
		return h.GetFormerArchiveId()
	}
	return h.getReportedArchiveID()
}

// recordPeerArchive commits the id of the peer's archive, which the peer forgets if it is wiped.
func (l *leader) recordPeerArchive() {
	id := l.peer.report.GetArchiveId()
	if id == 0 || id == l.machine.header.PeerArchiveId || !l.machine.isVersionActive(clusterversion.ExtendedRules) {
		return
	}
	if !slices.ContainsFunc(l.proposer.inFlight, func(each proposal) bool { return each.command.ArchiveChange.GetPeerArchiveId() != 0 }) {
		l.proposer.proposeCommand(&Command{ArchiveChange: &ArchiveChange{PeerArchiveId: id}})
	}
}

package shard

import (
	"errors"
	"math"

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
type OwedBatch struct{ Records []*OwedRecord }

func (m *machine) mayHaveBundles() bool {
	return m.options.Archive != nil && (m.header.getReportedArchive().ID != 0 || m.options.Archive.IsArchiveAttached())
}

func (m *machine) newOwedBatch(items []owedItem) OwedBatch {
	return OwedBatch{getOwedRecords(items)}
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

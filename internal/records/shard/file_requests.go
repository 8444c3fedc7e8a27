package shard

import (
	"serafin.example/store/internal/base/ids"
)

// handleFileRequest serves a node of this site.
func handleFileRequest(l *leader, request *FileRequest, reply func(*Reply)) {
	switch {
	case len(request.Files) > MaxCleanupKeys || !areValidReferences(request.Files):
		reply(&Reply{IsRefused: true})
	case !request.IsDifference:
		l.proposer.runAsLeader(func() { reply(findReferences(l, request)) })
	default:
		differences := newFileReferences(getDistinctFiles(request.Files), true)
		l.proposer.proposeCommand(&Command{FileDifferences: differences}, func(*outcome) { reply(&Reply{FileReply: &FileReply{}}) })
	}
}

// HasAllReferences reports whether this replica leads and, given a leader's lease, would answer a FileRequest.
func (r *Replica) HasAllReferences() bool { return r.leader != nil && hasAllReferences(r.leader) }

// MayHaveForgottenReferences reports whether this leader answers a FileRequest with UncertainIndexes, which its reference index does not show.
func (r *Replica) MayHaveForgottenReferences() bool {
	return r.leader != nil && r.leader.confirmer.mayHaveForgottenReferences()
}

func hasAllReferences(l *leader) bool { return !l.isStopped && l.confirmer.canServe() }

func findReferences(l *leader, request *FileRequest) *Reply {
	if !hasAllReferences(l) {
		return &Reply{IsRefused: true}
	}
	result := &FileReply{IsReferenced: make([]bool, len(request.Files))}
	locators := l.machine.newLocatorIndex()
	for index, file := range request.Files {
		if request.Filter == FileFilter_FILE_FILTER_UNSPECIFIED {
			result.IsReferenced[index] = l.machine.isReferenced(ids.FileKey(file.Key))
		} else {
			result.IsReferenced[index] = locators.ApplyFilter(request, ids.FileKey(file.Key), result)
		}
		if l.confirmer.mayHaveForgottenReferences() {
			result.UncertainIndexes = append(result.UncertainIndexes, uint32(index))
		}
	}
	return &Reply{FileReply: result}
}

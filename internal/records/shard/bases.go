package shard

// A file of an envelope often starts with an earlier one, its base. This file names probable bases. They are hints,
// on which no result depends. See journal/appended-bytes.md.

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

const maxListedBases = 16

// ListBases returns the newest files of an envelope that the peer site probably holds. Only a leader knows any.
func (r *Replica) ListBases(key ids.EnvelopeKey) []ids.FileInfo {
	l := r.leader
	if l == nil {
		return nil
	}
	target := l.machine.histories.findHistory(key)
	if target == nil {
		return nil
	}
	files := getStepFiles(key, target.steps)
	files = files[max(len(files)-maxListedBases, 0):]
	if !l.peer.mayOweFiles() {
		return files
	}
	owed, now := getStepFiles(key, l.machine.findStepsToPush(target.steps)), l.environment.GetTime()
	return slices.DeleteFunc(files, func(file ids.FileInfo) bool {
		return slices.Contains(owed, file) && !l.evaluator.filesAtPeer.hasFile(now, file.Key)
	})
}

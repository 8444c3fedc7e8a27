package shard

// A file of an envelope often starts with an earlier one, its base. This file names probable bases. They are hints,
// on which no result depends. See journal/appended-bytes.md.

import (
	"bytes"
	"cmp"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	// maxListedBases is the number of preceding files among which a base is looked for.
	maxListedBases = 16
	// These bound the time for which one owed envelope, and one batch, occupy the leader.
	maxScannedVersion   = 128
	maxEnvelopeScanSize = 256 << 10
	maxBatchScanSize    = 4 << 20
)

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

// findOwedBases covers the files of the envelopes of items, up to the limits of its scan. Like readLastStep it bypasses the cache.
func (m *machine) findOwedBases(items []owedItem) storeapi.Bases {
	bases, isScanned := storeapi.Bases{}, map[ids.EnvelopeKey]bool{}
	steps := &meteredReader{Reader: m.storage}
	for _, item := range items {
		if steps.byteCount > maxBatchScanSize {
			break
		}
		if len(item.record.EnvelopeKey) == 0 || countOwedBytes(item) <= storeapi.MinBaseSize || isScanned[ids.EnvelopeKey(item.record.EnvelopeKey)] {
			continue
		}
		key := ids.EnvelopeKey(item.record.EnvelopeKey)
		isScanned[key] = true
		var earlier []*envelope.File
		maxByteCount := steps.byteCount + maxEnvelopeScanSize
		steps.Scan(makeStepKey(key, 1), makeStepKey(key, maxScannedVersion+1), func(_, value []byte) bool {
			files := mustDecode[StoredStep](bytes.Clone(value)).GetStep().GetRequest().GetFiles()
			for _, file := range files {
				if base := selectBase(file, earlier[max(len(earlier)-maxListedBases, 0):]); base != nil {
					baseKey := ids.NewFileKey(key.GetTenant(), ids.Hash(base.Sha256))
					bases[ids.NewFileKey(key.GetTenant(), ids.Hash(file.Sha256))] = ids.FileInfo{Key: baseKey, Size: base.Size}
				}
			}
			earlier = append(earlier, files...)
			return steps.byteCount <= maxByteCount
		})
	}
	return bases
}

// selectBase returns the longest of candidates that is shorter than file, and prefers those with its name. It may return nil.
func selectBase(file *envelope.File, candidates []*envelope.File) *envelope.File {
	var longest, longestWithName *envelope.File
	for _, candidate := range candidates {
		if candidate.Size < storeapi.MinBaseSize || candidate.Size >= file.Size {
			continue
		}
		if candidate.Size > longest.GetSize() {
			longest = candidate
		}
		if candidate.Name == file.Name && candidate.Size > longestWithName.GetSize() {
			longestWithName = candidate
		}
	}
	return cmp.Or(longestWithName, longest)
}

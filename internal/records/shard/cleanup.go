package shard

import (
	"encoding/binary"
	"slices"

	"serafin.example/store/internal/base/ids"
)

const (
	// MaxCleanupKeys bounds the lookups of one CleanupRequest, so that it delays requests by about a millisecond.
	MaxCleanupKeys = 256
	// referenceHashLength bytes of a file's hash are indexed. A collision can only keep a file.
	referenceHashLength = 16
)

// makeReferenceKey puts the envelope key, which starts with the tenant, after the hash. The references
// to one tenant's file are therefore adjacent, and a bulk send updates no shared counter.
func (b *writeBuffers) makeReferenceKey(hash []byte, key ids.EnvelopeKey) []byte {
	b.key = append(append(append(b.key[:0], prefixReference), hash[:referenceHashLength]...), key[:]...)
	return b.key
}

// IsReferenceKey reports whether key is that of a row of the reference index.
func IsReferenceKey(key []byte) bool { return len(key) > 0 && key[0] == prefixReference }

// GetReferenceIndexRange returns the key range of the reference index.
func GetReferenceIndexRange() (start, end []byte) { return getPrefixRange(prefixReference) }

// GetReferenceRange returns the key range that is empty unless an envelope lists file.
func GetReferenceRange(file ids.FileKey) (start, end []byte) {
	return GetReferenceRowRange(ShortenFileKey(file), ShortenFileKey(file))
}

func (m *machine) isReferenced(file ids.FileKey) (isFound bool) {
	start, end := GetReferenceRange(file)
	m.storage.Scan(start, end, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound
}

// releaseFiles drops the references that only the steps after version hold.
func (m *machine) releaseFiles(target *history, version uint32) {
	isKept := map[[referenceHashLength]byte]bool{}
	for _, file := range getStepFiles(target.key, target.steps[:version]) {
		isKept[[referenceHashLength]byte(file.Key[:])] = true
	}
	released := &ReleasedRecord{}
	for _, file := range getStepFiles(target.key, target.steps[version:]) {
		if !isKept[[referenceHashLength]byte(file.Key[:])] {
			m.batch.Delete(m.buffers.makeReferenceKey(file.Key[:], target.key))
			m.removeFileUsage(target.key, file)
			released.FileKeys = append(released.FileKeys, file.Key[:])
		}
	}
	m.addReleasedRecord(released)
}

func (m *machine) addReleasedRecord(released *ReleasedRecord) {
	if len(released.FileKeys) > 0 {
		m.header.ReleasedSequence++
		m.batch.Set(makeNumberedKey(prefixReleased, m.header.ReleasedSequence), mustEncode(released))
	}
}

func (m *machine) applyCleanup(cleanup *Cleanup) {
	m.header.CleanupEpoch = max(m.header.CleanupEpoch, cleanup.Epoch)
	// An idle shard may still hold purges from its snapshot.
	m.completeConfirmedPurges()
	for _, sequence := range cleanup.SettledReleasedSequences {
		m.batch.Delete(makeNumberedKey(prefixReleased, sequence))
	}
}

func (m *machine) readReleasedPage(afterSequence uint64) (page []*ReleasedFiles) {
	keyCount := 0
	_, end := getPrefixRange(prefixReleased)
	m.storage.Scan(makeNumberedKey(prefixReleased, afterSequence+1), end, func(key, value []byte) bool {
		keys := mustDecodeRow[ReleasedRecord](value).FileKeys
		page, keyCount = append(page, &ReleasedFiles{Sequence: binary.BigEndian.Uint64(key[1:]), FileKeys: keys}), keyCount+len(keys)
		return keyCount < MaxCleanupKeys
	})
	return page
}

// isInSync reports whether the index holds every reference for which this site must keep a file. Owed
// files and express copies are not in it, and the peer may still fetch what it owes or the files of a withdrawn create.
// Until a loss is acknowledged, a disk may return with steps whose files are on other disks.
func (l *leader) isInSync() bool {
	report := l.peer.report
	isSelfInSync := l.confirmer.canServe() && !l.protocol.IsRecovering() && !l.protocol.IsDetached && !l.protocol.IsMirrorOpen && !l.machine.owesFiles() &&
		l.machine.header.ExpressPosition <= l.protocol.MirrorPosition && len(l.protocol.WithdrawnPositions) == 0 && !l.machine.header.Loss.IsPending()
	return isSelfInSync && !l.protocol.HasDoubtedBirths() && !l.peer.isAbsent && report != nil && !report.IsDetached && !report.OwesFiles &&
		// Until the peer has mirrored the Resync, the backlog may still add to what it owes.
		report.Closed == l.protocol.DetachNumber
}

func (l *leader) handleCleanup(request *CleanupRequest, reply func(*Reply)) {
	// The request counts as use, so an idle shard obtains a report from the peer. Every round lists the
	// released files, also when it has no work, so that alone does not wake a shard that is in sync.
	isListing := request.Epoch == 0 && len(request.FileKeys) == 0 && len(request.SettledReleasedSequences) == 0
	if !isListing || !l.isInSync() {
		l.lease.lastUseTime = l.now
	}
	isMalformed := len(request.FileKeys) > MaxCleanupKeys || slices.ContainsFunc(request.FileKeys, func(key []byte) bool { return len(key) != ids.FileKeyLength })
	if isMalformed || !l.isInSync() {
		reply(&Reply{IsRefused: true})
		return
	}
	answer := func() {
		if !l.isInSync() {
			reply(&Reply{IsRefused: true})
			return
		}
		result := &CleanupReply{IsReferenced: make([]bool, len(request.FileKeys))}
		for index, key := range request.FileKeys {
			result.IsReferenced[index] = l.machine.isReferenced(ids.FileKey(key))
		}
		if request.ReleasedAfter != nil {
			result.Released = l.machine.readReleasedPage(*request.ReleasedAfter)
		}
		reply(&Reply{CleanupReply: result})
	}
	if isListing {
		// A deposed leader's list is harmless: no file is deleted without an answer under an epoch.
		answer()
		return
	}
	if request.Epoch <= l.machine.header.CleanupEpoch && len(request.SettledReleasedSequences) == 0 {
		l.proposer.runAsLeader(answer)
		return
	}
	if request.Epoch > l.cleanupEpoch {
		l.cleanupEpoch = request.Epoch
		l.express.refuseCopies()
	}
	cleanup := &Cleanup{Epoch: request.Epoch, SettledReleasedSequences: request.SettledReleasedSequences}
	l.proposer.proposeCommand(&Command{Cleanup: cleanup}, func(*outcome) { answer() })
}

package shard

// This file applies the archiver's commands, and maintains the due index and the erasure queue. See docs/archive.md.

import (
	"bytes"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// findLocator returns nil if the envelope has no locator, or a void one.
func (m *machine) findLocator(key ids.EnvelopeKey) *Locator {
	return ReadLocator(m.storage, key, m.header.Archive.GetArchiveId())
}

// addDueRow follows each step. No change of the envelope deletes the row: the archiver settles an obsolete one.
func (m *machine) addDueRow(target *history) {
	if m.header.Archive != nil && target.isArchivable() {
		m.batch.Set(makeQueueKey(prefixDue, target.state.GetLastTime(), target.key[:]), nil)
	}
}

// isArchivable includes an envelope whose purge a takeover may still void.
func (h *history) isArchivable() bool { return h.exists() && !h.isPurged && h.state.IsTerminal() }

func (m *machine) advanceArchiveTime() {
	if state := m.header.Archive; state != nil {
		state.TimeUnixMicro = max(state.TimeUnixMicro, m.commandTimeUnixMicro)
	}
}

// releaseBundles is part of a purge. An envelope without a locator may have a bundle too.
func (m *machine) releaseBundles(key ids.EnvelopeKey) {
	if m.header.Archive == nil {
		return
	}
	if locator := readAnyLocator(m.storage, key); locator != nil {
		m.header.Archive.countLocator(locator, -1)
		m.batch.Delete(makeLocatorKey(key))
	}
	m.addErasureRow(key)
}

// addErasureRow uses a new key each time, so an erasure that is already running does not settle the row.
func (m *machine) addErasureRow(key ids.EnvelopeKey) {
	m.header.Archive.TimeUnixMicro++
	m.batch.Set(makeQueueKey(prefixErasure, m.header.Archive.TimeUnixMicro, key[:]), nil)
}

// countLocator adds locator to the totals if sign is 1, and subtracts it if sign is -1.
func (s *ArchiveState) countLocator(locator *Locator, sign int64) {
	s.LocatorCount += sign
	s.BundleByteCount += sign * locator.BundleSize
	if locator.IsDamaged {
		s.DamagedLocatorCount += sign
	}
}

func (m *machine) applyArchiveChange(change *ArchiveChange) {
	if !m.isVersionActive(clusterversion.ExtendedRules) {
		return
	}
	m.applyArchiveIdentities(change)
	state := m.header.Archive
	if state == nil || state.ArchiveId != change.ArchiveId {
		m.outcome.isArchiveChangeRejected = change.ArchiveId != 0
		return
	}
	m.applyQueueChanges(change)
	for _, locatorChange := range change.Locators {
		m.applyLocatorChange(locatorChange)
	}
	if progress := change.Backfill; progress != nil && state.BackfillCursor != nil && bytes.Equal(progress.Cursor, state.BackfillCursor) {
		state.BackfillCursor = bytes.Clone(progress.NextCursor)
	}
	if change.Audit != nil {
		state.Audit = cloneMessage(change.Audit)
	}
	if change.Scrub != nil {
		state.Scrub = cloneMessage(change.Scrub)
	}
}

func (m *machine) applyQueueChanges(change *ArchiveChange) {
	for _, row := range change.SettledDueRows {
		m.batch.Delete(makeQueueKey(prefixDue, row.TimeUnixMicro, row.EnvelopeKey))
	}
	for _, row := range change.SettledErasureRows {
		m.batch.Delete(makeQueueKey(prefixErasure, row.TimeUnixMicro, row.EnvelopeKey))
	}
	for _, row := range change.AddedDueRows {
		m.batch.Set(makeQueueKey(prefixDue, row.TimeUnixMicro, row.EnvelopeKey), nil)
	}
	for _, key := range change.ErasedEnvelopeKeys {
		if _, isPurged := ReadExistence(m.storage, ids.EnvelopeKey(key)); isPurged {
			m.addErasureRow(ids.EnvelopeKey(key))
		}
	}
}

func (m *machine) applyLocatorChange(change *LocatorChange) {
	key, state := ids.EnvelopeKey(change.EnvelopeKey), m.header.Archive
	isKnown, isPurged := ReadExistence(m.storage, key)
	if isPurged {
		m.addErasureRow(key)
		return
	}
	previous := readAnyLocator(m.storage, key)
	if !bytes.Equal(mustEncode(previous), mustEncode(change.Previous)) {
		// The command may have settled the envelope's due row.
		m.batch.Set(makeQueueKey(prefixDue, m.readLastStep(key[:]).GetStep().GetTimeUnixMicro(), key[:]), nil)
		m.outcome.isArchiveChangeRejected = true
		return
	}
	if previous != nil {
		state.countLocator(previous, -1)
	}
	if change.Next.IsDamaged && !isKnown && len(m.readBranchSteps(key)) == 0 {
		// The envelope's steps were removed, so there is nothing to repair.
		m.batch.Delete(makeLocatorKey(key))
		return
	}
	state.countLocator(change.Next, 1)
	m.batch.Set(makeLocatorKey(key), mustEncode(change.Next))
	owed, released := &OwedRecord{EnvelopeKey: key[:], IsArchiveRepair: true}, &ReleasedRecord{}
	for _, file := range change.Files {
		if change.Next.IsDamaged {
			owed.Files = append(owed.Files, &FileReference{Key: file.Key, Size: file.Size, IsNew: true})
		} else {
			released.FileKeys = append(released.FileKeys, file.Key)
		}
	}
	m.addOwedRecord(owed)
	m.addReleasedRecord(released)
}

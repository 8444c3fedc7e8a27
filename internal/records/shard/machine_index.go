package shard

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
)

// This file maintains the rows that follow from steps: lists, expiry times and the change feed. It runs
// for every step on every replica, so it reads no storage and reuses its buffers.

// envelopeSuffixLength is the length of an envelope key without its tenant.
const envelopeSuffixLength = ids.EnvelopeKeyLength - len(ids.Tenant{})

func getEnvelopeSuffix(key *ids.EnvelopeKey) []byte { return key[len(ids.Tenant{}):] }

func joinEnvelopeKey(tenant ids.Tenant, suffix []byte) (key ids.EnvelopeKey) {
	copy(key[copy(key[:], tenant[:]):], suffix)
	return key
}

// indexEntries describes the list rows and the expiry row of an envelope.
type indexEntries struct {
	// terms and partyTerms are sorted. They keep duplicates, because release 0.2 deletes a row once per
	// duplicate, and the effects hash counts each deletion.
	terms, partyTerms      []envelope.Term
	status                 envelope.Status
	createTime, expiryTime int64
	birthPosition          uint64
}

func compareTerms(a, b envelope.Term) int { return bytes.Compare(a[:], b[:]) }

func sortTerms(terms []envelope.Term) []envelope.Term {
	slices.SortFunc(terms, compareTerms)
	return terms
}

func containsTerm(sortedTerms []envelope.Term, term envelope.Term) bool {
	_, isFound := slices.BinarySearchFunc(sortedTerms, term, compareTerms)
	return isFound
}

// loadEntries gives an envelope no entries once it has a purge.
func (e *indexEntries) loadEntries(source *history) {
	*e = indexEntries{terms: e.terms[:0], partyTerms: e.partyTerms[:0]}
	if state := &source.state; !source.isPurgeOrdered() {
		e.terms, e.partyTerms = sortTerms(state.AppendTerms(e.terms)), sortTerms(state.AppendPartyTerms(e.partyTerms))
		e.status, e.birthPosition = state.GetStatus(), source.getBirth().Position
		e.createTime, e.expiryTime = state.GetCreateTime(), state.GetExpiryTime()
	}
}

// writeBuffers is the scratch space of one machine.
type writeBuffers struct {
	before, after indexEntries
	key, value    []byte
	feedRow       FeedRow
	decoded       decodedStep
	built         StoredStep
	entry         Entry
	// forkRows is nil unless the command has written a fork or a branch step.
	forkRows *overlay
	// custodyRows is nil unless the command has written a CustodyRow.
	custodyRows *overlay
}

// maxRetainedValueSize keeps one large step from occupying memory in every replica for good.
const maxRetainedValueSize = 16 << 10

// releaseMemory runs after each command.
func (b *writeBuffers) releaseMemory() {
	b.built.Step, b.forkRows, b.custodyRows = nil, nil, nil
	b.entry.EnvelopeKey, b.entry.Step, b.decoded = nil, nil, decodedStep{}
	if cap(b.value) > maxRetainedValueSize {
		b.value = nil
	}
}

func (b *writeBuffers) makeStepKey(key ids.EnvelopeKey, version uint32) []byte {
	b.key = appendStepKey(b.key[:0], key, version)
	return b.key
}

func (b *writeBuffers) makeLogKey(position uint64) []byte {
	b.key = appendNumberedKey(b.key[:0], prefixLog, position)
	return b.key
}

func (b *writeBuffers) encodeValue(message encoder) []byte {
	b.value = appendEncoded(b.value[:0], message)
	return b.value
}

// writtenStep locates a step or a purge that a command has added to the feed.
type writtenStep struct {
	tenant   ids.Tenant
	birth    crosssite.Birth
	location crosssite.StepLocation
}

// appendListPrefix combines tenant and term, which are both SHA-256 prefixes, to keep the key short.
func appendListPrefix(key []byte, tenant ids.Tenant, term envelope.Term, status envelope.Status) []byte {
	subtle.XORBytes(term[:], term[:], tenant[:])
	return append(append(append(key, prefixList), term[:]...), byte(status))
}

func appendExpiryPrefix(key []byte, timeUnixMicro int64) []byte {
	return binary.BigEndian.AppendUint64(append(key, prefixExpiry), uint64(timeUnixMicro))
}

func appendFeedKey(key []byte, tenant ids.Tenant, site ids.Site, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(append(key, prefixFeed), tenant[:]...), byte(site)), position)
}

// updateIndexes replaces the rows of m.buffers.before, which the caller loaded before it changed target.
func (m *machine) updateIndexes(target *history) {
	b := &m.buffers
	b.after.loadEntries(target)
	m.replaceListRows(target.key, b.before.terms, b.after.terms)
	if m.isBackfilled(target.key) {
		m.replaceListRows(target.key, b.before.partyTerms, b.after.partyTerms)
	}
	switch expiryTime := b.after.expiryTime; expiryTime {
	case b.before.expiryTime:
	case 0:
		m.batch.Delete(b.makeExpiryKey(target.key, b.before.expiryTime))
	default:
		b.value = binary.BigEndian.AppendUint64(b.value[:0], b.after.birthPosition)
		m.batch.Set(b.makeExpiryKey(target.key, expiryTime), b.value)
		if m.outcome.earliestExpiryTime == 0 || expiryTime < m.outcome.earliestExpiryTime {
			m.outcome.earliestExpiryTime = expiryTime
		}
	}
}

// replaceListRows takes terms of m.buffers.before and of m.buffers.after.
func (m *machine) replaceListRows(key ids.EnvelopeKey, oldTerms, newTerms []envelope.Term) {
	b := &m.buffers
	hasNewStatus := b.before.status != b.after.status
	for _, term := range oldTerms {
		if hasNewStatus || !containsTerm(newTerms, term) {
			m.batch.Delete(b.makeListKey(key, term, &b.before))
		}
	}
	if hasNewStatus {
		oldTerms = nil
	}
	m.insertListRows(key, newTerms, oldTerms)
}

// insertListRows takes terms of m.buffers.after, and omits duplicates and those in storedTerms.
func (m *machine) insertListRows(key ids.EnvelopeKey, terms, storedTerms []envelope.Term) {
	for index, term := range terms {
		if (index == 0 || term != terms[index-1]) && !containsTerm(storedTerms, term) {
			m.batch.Insert(m.buffers.makeListKey(key, term, &m.buffers.after), nil)
		}
	}
}

func (b *writeBuffers) makeListKey(key ids.EnvelopeKey, term envelope.Term, entries *indexEntries) []byte {
	position := newListPosition(entries.createTime, getEnvelopeSuffix(&key))
	b.key = append(appendListPrefix(b.key[:0], key.GetTenant(), term, entries.status), position[:]...)
	return b.key
}

func (b *writeBuffers) makeExpiryKey(key ids.EnvelopeKey, timeUnixMicro int64) []byte {
	b.key = append(appendExpiryPrefix(b.key[:0], timeUnixMicro), key[:]...)
	return b.key
}

func (b *writeBuffers) makeFeedKey(key ids.EnvelopeKey, location crosssite.StepLocation) []byte {
	b.key = appendFeedKey(b.key[:0], key.GetTenant(), location.Site, location.Position)
	return b.key
}

// writeFeedRow records the step or the purge that was just appended to target. A tombstone is neither.
func (m *machine) writeFeedRow(target *history, stored *StoredStep) {
	if target.isPurged {
		return
	}
	b, step, state := &m.buffers, stored.Step, &target.state
	row, location := &b.feedRow, target.getLastStep().location
	if stored.IsPurge {
		location = *target.purge
	}
	row.EnvelopeSuffix, row.Version, row.Type, row.Status = getEnvelopeSuffix(&target.key), step.Version, step.Request.GetType(), state.GetStatus()
	row.TimeUnixMicro, row.PreviousTimeUnixMicro, row.LogicalTime = step.TimeUnixMicro, stored.PreviousTimeUnixMicro, stored.LogicalTime
	row.PartyNumber, row.PendingPartyIndexes = uint32(state.FindParty(step.Request.GetPartyId())+1), state.AppendPendingIndexes(row.PendingPartyIndexes[:0])
	row.HasExtendedEventId, row.RestoreTimeUnixMicro = stored.HasExtendedEventId, stored.Restoration.GetTimeUnixMicro()
	if row.OriginalSite, row.OriginalPosition = 0, stored.Restoration.GetOriginalPosition(); row.OriginalPosition != 0 {
		row.OriginalSite = step.Site
	}
	m.batch.Set(b.makeFeedKey(target.key, location), b.encodeValue(row))
	m.recordFeedRow(target, location, stored.LogicalTime)
}

func (m *machine) recordFeedRow(target *history, location crosssite.StepLocation, logicalTime uint64) {
	m.header.LogicalTime = max(m.header.LogicalTime, logicalTime)
	if m.outcome.isObserved {
		m.outcome.writtenSteps = append(m.outcome.writtenSteps, writtenStep{target.key.GetTenant(), target.getBirth(), location})
	}
}

// deleteFeedRows removes the rows of the steps after version, and that of a purge.
func (m *machine) deleteFeedRows(target *history, version uint32) {
	for _, step := range target.steps[version:] {
		m.batch.Delete(m.buffers.makeFeedKey(target.key, step.location))
	}
	if target.purge != nil {
		m.batch.Delete(m.buffers.makeFeedKey(target.key, *target.purge))
	}
}

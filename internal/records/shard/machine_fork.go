package shard

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
)

// This file stores forks. Beside its chain an envelope may have branch steps, which only a purge deletes. Together
// they form a tree by their hashes. While the fork is open, the two sites may hold different branches as the chain.

// branchReferenceSuffix keeps the file references of branch steps apart from those that the chain releases.
const branchReferenceSuffix = 'b'

// The value of a fork row is one byte for an open fork, and the awaited version for a partial chain.
const (
	openForkRowSize     = 1
	partialChainRowSize = 4
)

func makeForkKey(key ids.EnvelopeKey) []byte { return append([]byte{prefixFork}, key[:]...) }

func makeBranchKey(key ids.EnvelopeKey, version uint32, hash []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append([]byte{prefixBranch}, key[:]...), version), hash...)
}

// getForkRows returns a reader that includes the fork rows that the current command has written.
func (m *machine) getForkRows() rowReader {
	if m.buffers.forkRows != nil {
		return m.buffers.forkRows
	}
	return m.storage
}

func (m *machine) hasForkRow(key []byte) bool { return m.getForkRows().Get(key) != nil }

// writeForkRow deletes the row if value is nil.
func (m *machine) writeForkRow(key, value []byte) {
	if m.buffers.forkRows == nil {
		m.buffers.forkRows = newOverlay(m.storage)
	}
	if m.header.Forks == nil {
		m.header.Forks = &ForkTotals{}
	}
	for _, batch := range []Batch{m.batch, m.buffers.forkRows} {
		if value == nil {
			batch.Delete(key)
		} else {
			batch.Set(key, value)
		}
	}
}

func (m *machine) isForked(key ids.EnvelopeKey) bool {
	return m.header.Forks.GetOpenCount() > 0 && len(m.getForkRows().Get(makeForkKey(key))) == openForkRowSize
}

func (t *ForkTotals) hasBlockedEnvelopes() bool { return t.GetOpenCount()+t.GetPartialCount() > 0 }

// checkUnblocked fails if a client's request on key, which may be empty, concerns a forked envelope or a partial chain.
func (m *machine) checkUnblocked(key []byte, request *envelope.Request) *problem.Error {
	if !m.header.Forks.hasBlockedEnvelopes() || len(key) != ids.EnvelopeKeyLength {
		return nil
	}
	if isCreate(request) {
		key = key[:len(ids.CreateKey{})]
	}
	switch blocked := m.listForks(key, key, 1); {
	case len(blocked) == 0:
		return nil
	case m.isForked(ids.EnvelopeKey(blocked[0])):
		return problem.Unavailablef(problem.ReasonForked, "the envelope has conflicting histories after a recovery, and awaits the operator's choice")
	default:
		return problem.Unavailablef(problem.ReasonEnvelopePartial, "the envelope is being restored, and awaits its steps up to version %d", m.getAwaitedVersion(ids.EnvelopeKey(blocked[0])))
	}
}

// setForked also ends the wait of a partial chain.
func (m *machine) setForked(key ids.EnvelopeKey, isForked bool) {
	switch m.setAwaitedVersion(key, 0); {
	case m.isForked(key) == isForked:
		return
	case isForked:
		slog.Error("envelope has forked; see `serafin fork list`", "shard", m.options.Shard, "envelope_id", key.GetID().String())
		m.writeForkRow(makeForkKey(key), []byte{1})
		m.header.Forks.OpenCount++
	default:
		m.writeForkRow(makeForkKey(key), nil)
		m.header.Forks.OpenCount--
	}
	m.outcome.hasRemovedSteps = true
}

// listForks returns up to limit forked envelopes and partial chains whose keys are at or after start and begin with prefix.
func (m *machine) listForks(prefix, start []byte, limit int) (keys [][]byte) {
	if m.header.Forks.hasBlockedEnvelopes() {
		first, end := getPrefixRange(prefixFork)
		m.getForkRows().Scan(slices.Concat(first, start), end, func(key, _ []byte) bool {
			if !bytes.HasPrefix(key[1:], prefix) {
				return false
			}
			keys = append(keys, bytes.Clone(key[1:]))
			return len(keys) < limit
		})
	}
	return keys
}

func (m *machine) hasForkWithPrefix(prefix []byte) bool {
	return len(m.listForks(prefix, prefix, 1)) > 0
}

func (m *machine) hasBranchStep(key ids.EnvelopeKey, version uint32, hash []byte) bool {
	return m.header.Forks.GetHasBranches() && m.hasForkRow(makeBranchKey(key, version, hash))
}

// readBranchSteps returns encoded steps in ascending order of version.
func (m *machine) readBranchSteps(key ids.EnvelopeKey) (steps [][]byte) {
	if m.header.Forks.GetHasBranches() {
		m.getForkRows().Scan(makeBranchKey(key, 0, nil), makeBranchKey(key, math.MaxUint32, nil), func(_, value []byte) bool {
			steps = append(steps, bytes.Clone(value))
			return true
		})
	}
	return steps
}

func (m *machine) storeBranchStep(key ids.EnvelopeKey, encoded []byte) {
	step := mustDecodeStep(encoded)
	m.writeForkRow(makeBranchKey(key, step.GetVersion(), step.GetHash()), encoded)
	m.header.Forks.HasBranches = true
	for _, file := range step.Request.GetFiles() {
		m.batch.Set(append(m.buffers.makeReferenceKey(file.Sha256, key), branchReferenceSuffix), nil)
	}
}

// deleteBranchSteps is part of a purge.
func (m *machine) deleteBranchSteps(key ids.EnvelopeKey) {
	released := &ReleasedRecord{}
	for _, encoded := range m.readBranchSteps(key) {
		step := mustDecodeStep(encoded)
		m.writeForkRow(makeBranchKey(key, step.GetVersion(), step.GetHash()), nil)
		for _, file := range step.Request.GetFileInfos(key.GetTenant()) {
			m.batch.Delete(append(m.buffers.makeReferenceKey(file.Key[:], key), branchReferenceSuffix))
			released.FileKeys = append(released.FileKeys, file.Key[:])
		}
	}
	m.addReleasedRecord(released)
	m.setForked(key, false)
}

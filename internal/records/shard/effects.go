package shard

import (
	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/clusterversion"
)

// effectsBatch hashes the writes of one command while it passes them on.
type effectsBatch struct {
	target Batch
	// sum does not depend on the order of the writes.
	sum uint64
}

// The odd multipliers that distinguish the kinds of writes, and a key from a value.
const (
	setMultiplier    = 0x9e3779b97f4a7c15
	deleteMultiplier = 0xc2b2ae3d27d4eb4f
)

func (b *effectsBatch) addWrite(multiplier uint64, key, value []byte) {
	b.sum += xxh3.Hash(key)*multiplier ^ xxh3.Hash(value)
}

func (b *effectsBatch) Set(key, value []byte) {
	b.addWrite(setMultiplier, key, value)
	b.target.Set(key, value)
}

func (b *effectsBatch) Insert(key, value []byte) {
	b.addWrite(setMultiplier, key, value)
	b.target.Insert(key, value)
}

func (b *effectsBatch) Delete(key []byte) {
	b.addWrite(deleteMultiplier, key, nil)
	b.target.Delete(key)
}

func (b *effectsBatch) DeleteRange(start, end []byte) {
	b.addWrite(deleteMultiplier, start, end)
	b.target.DeleteRange(start, end)
}

// writeHeader ends a command.
func (m *machine) writeHeader() {
	if m.isVersionActive(clusterversion.Recovery) {
		m.header.EffectsHash = m.header.EffectsHash*setMultiplier + m.effects.sum
	}
	encoded := m.buffers.encodeValue(m.header)
	m.effects.target.Set(headerKey, encoded)
	m.digest = xxh3.Hash(encoded)
}

// GetDigest returns a hash of the stored header, which covers all writes since clusterversion.Recovery. Before
// that version it returns 0. Replicas that have applied the same commands must have the same digest.
func (r *Replica) GetDigest() uint64 { return r.machine.getDigest() }

func (m *machine) getDigest() uint64 {
	if !m.isVersionActive(clusterversion.Recovery) {
		return 0
	}
	if m.digest == 0 {
		m.digest = xxh3.Hash(m.storage.Get(headerKey))
	}
	return m.digest
}

package shard

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
)

// This file maintains each tenant's totals and file ranks. They cover the chains of all envelopes that are not purged.

// maxCachedCounts bounds machine.envelopeCounts between commands.
const maxCachedCounts = 1024

// stepOverheadBytes is what a step counts in addition to its request, for its hashes and its rows in the indexes.
const stepOverheadBytes = 256

// tenantTotals is the value of a row with prefixEnvelopeCount: one varint each, without the second if that is 0.
type tenantTotals struct{ envelopeCount, recordBytes int64 }

func decodeTotals(value []byte) tenantTotals {
	count, length := binary.Varint(value)
	return tenantTotals{count, decodeCount(value[max(length, 0):])}
}

// getRecordBytes is equal at both sites, unlike the stored size.
func (h *history) getRecordBytes() int64 {
	return int64(h.state.GetRequestBytes()) + int64(h.state.GetVersion())*stepOverheadBytes
}

func makeEnvelopeCountKey(tenant ids.Tenant) []byte {
	return append([]byte{prefixEnvelopeCount}, tenant[:]...)
}

func appendFileRankPrefix(key []byte, tenant ids.Tenant, rank uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(key, prefixFileRank), tenant[:]...), rank)
}

func (m *machine) makeFileRankKey(key ids.EnvelopeKey, hash []byte, size int64) []byte {
	// The seed keeps a tenant from choosing files that are never sampled.
	rank := custody.ComputeFileRank(xxh3.HashString(m.options.ClusterID), hash[:referenceHashLength], size)
	m.buffers.key = append(appendFileRankPrefix(m.buffers.key[:0], key.GetTenant(), rank), getEnvelopeSuffix(&key)...)
	return m.buffers.key
}

// decodeCount returns 0 for an absent row.
func decodeCount(value []byte) int64 {
	count, _ := binary.Varint(value)
	return count
}

func (b *writeBuffers) encodeCount(count int64) []byte {
	b.value = binary.AppendVarint(b.value[:0], count)
	return b.value
}

// addUsage takes a step of the envelope's chain, or its tombstone.
func (m *machine) addUsage(key ids.EnvelopeKey, stored *StoredStep) {
	if stored.IsPurge || !m.isVersionActive(clusterversion.ExtendedRules) {
		return
	}
	if stored.Step.Version == 1 {
		m.changeEnvelopeCount(key, 1)
	}
	m.changeRecordBytes(key, int64(stored.Step.Request.SizeVT())+stepOverheadBytes)
	for _, file := range stored.Step.Request.GetFiles() {
		if file.Size > 0 {
			m.batch.Set(m.makeFileRankKey(key, file.Sha256, file.Size), m.buffers.encodeCount(file.Size))
		}
	}
}

func (m *machine) removeFileUsage(key ids.EnvelopeKey, file ids.FileInfo) {
	if file.Size > 0 && m.isVersionActive(clusterversion.ExtendedRules) {
		m.batch.Delete(m.makeFileRankKey(key, file.Key[:], file.Size))
	}
}

// changeEnvelopeCount ignores an envelope that the backfill has yet to count.
func (m *machine) changeEnvelopeCount(key ids.EnvelopeKey, difference int64) {
	if m.isBackfilled(key) {
		m.addTotals(key.GetTenant(), tenantTotals{envelopeCount: difference})
	}
}

// changeRecordBytes ignores an envelope that the second pass of the backfill has yet to count.
func (m *machine) changeRecordBytes(key ids.EnvelopeKey, difference int64) {
	if difference != 0 && m.isRecordCounted(key) {
		m.addTotals(key.GetTenant(), tenantTotals{recordBytes: difference})
	}
}

func (m *machine) addTotals(tenant ids.Tenant, added tenantTotals) {
	countKey := makeEnvelopeCountKey(tenant)
	totals, isCached := m.envelopeCounts[tenant]
	if !isCached {
		totals = decodeTotals(m.storage.Get(countKey))
	}
	if m.envelopeCounts == nil {
		m.envelopeCounts = map[ids.Tenant]tenantTotals{}
	}
	totals = tenantTotals{totals.envelopeCount + added.envelopeCount, totals.recordBytes + added.recordBytes}
	switch m.envelopeCounts[tenant] = totals; {
	case totals == tenantTotals{}:
		m.batch.Delete(countKey)
	case totals.recordBytes == 0:
		m.batch.Set(countKey, m.buffers.encodeCount(totals.envelopeCount))
	default:
		m.buffers.value = binary.AppendVarint(m.buffers.encodeCount(totals.envelopeCount), totals.recordBytes)
		m.batch.Set(countKey, m.buffers.value)
	}
}

// trimEnvelopeCounts runs between commands, when storage has every cached count.
func (m *machine) trimEnvelopeCounts() {
	if len(m.envelopeCounts) > maxCachedCounts {
		m.envelopeCounts = nil
	}
}

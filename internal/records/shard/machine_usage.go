package shard

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
)

// This file maintains each tenant's envelope count and file ranks. They cover the chains of all envelopes that are not purged.

const (
	// maxCachedCounts bounds machine.envelopeCounts between commands.
	maxCachedCounts = 1024
	// One command of the backfill reads steps up to either limit.
	maxUsageBackfillRows = 128
	maxUsageBackfillSize = 256 << 10
)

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
	if !m.header.IsUsageComplete && bytes.Compare(m.buffers.makeStepKey(key, 1), m.header.UsageCursor) >= 0 {
		return
	}
	tenant := key.GetTenant()
	countKey := makeEnvelopeCountKey(tenant)
	count, isCached := m.envelopeCounts[tenant]
	if !isCached {
		count = decodeCount(m.storage.Get(countKey))
	}
	if m.envelopeCounts == nil {
		m.envelopeCounts = map[ids.Tenant]int64{}
	}
	count += difference
	if m.envelopeCounts[tenant] = count; count == 0 {
		m.batch.Delete(countKey)
	} else {
		m.batch.Set(countKey, m.buffers.encodeCount(count))
	}
}

// trimEnvelopeCounts runs between commands, when storage has every cached count.
func (m *machine) trimEnvelopeCounts() {
	if len(m.envelopeCounts) > maxCachedCounts {
		m.envelopeCounts = nil
	}
}

// backfillUsage adds the next steps, which may be from before cluster version 5.
func (m *machine) backfillUsage() {
	if m.header.IsUsageComplete {
		return
	}
	start, end := getPrefixRange(prefixStep)
	if len(m.header.UsageCursor) > 0 {
		start = m.header.UsageCursor
	}
	var rows []*KeyValue
	size := 0
	m.header.UsageCursor, m.header.IsUsageComplete = nil, true
	m.storage.Scan(start, end, func(key, value []byte) bool {
		if len(rows) == maxUsageBackfillRows || size >= maxUsageBackfillSize {
			m.header.UsageCursor, m.header.IsUsageComplete = bytes.Clone(key), false
			return false
		}
		rows, size = append(rows, &KeyValue{Key: bytes.Clone(key), Value: bytes.Clone(value)}), size+len(value)
		return true
	})
	for _, row := range rows {
		m.addUsage(ids.EnvelopeKey(row.Key[1:]), mustDecodeRow[StoredStep](row.Value))
	}
}

package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"serafin.example/store/internal/base/clusterversion"
)

// recordPurgeTime precedes the deletion of a purged envelope's steps. All purges of one second share a row.
func (m *machine) recordPurgeTime(target *history) {
	if !m.isVersionActive(clusterversion.ExtendedRules) {
		return
	}
	timeUnixMicro := m.commandTimeUnixMicro
	if timeUnixMicro == 0 { // A command with only a confirmation has no time. It follows the one that has stored the purge.
		timeUnixMicro = mustDecodeRow[StoredStep](m.storage.Get(makeStepKey(target.key, target.getVersion()+1))).GetStep().GetTimeUnixMicro()
	}
	m.batch.Set(makeNumberedKey(prefixPurgeTime, uint64(time.UnixMicro(timeUnixMicro).Unix())), nil)
}

// addSeededPurgeTime makes a page with a tombstone count as a purge at the present time. The archive and the packs of a
// seeded group may hold envelopes whose purge it has missed. page may be nil.
func addSeededPurgeTime(page *SeedPage, readTime func() time.Time) {
	isPurge := func(row *KeyValue) bool {
		var stored StoredStep
		return len(row.Key) > 0 && row.Key[0] == prefixStep && stored.UnmarshalVTUnsafe(row.Value) == nil && stored.IsPurge
	}
	if slices.ContainsFunc(page.GetRows(), isPurge) {
		page.Rows = append(slices.Clip(page.Rows), &KeyValue{Key: makeNumberedKey(prefixPurgeTime, uint64(readTime().Unix()))})
	}
}

// FindPurgeTime returns the second of the first purge that this site has applied in the second of since or later, or the zero time.
func FindPurgeTime(rows Reader, since time.Time) (found time.Time) {
	_, end := getPrefixRange(prefixPurgeTime)
	rows.Scan(makeNumberedKey(prefixPurgeTime, uint64(since.Unix())), end, func(key, _ []byte) bool {
		found = time.Unix(int64(binary.BigEndian.Uint64(key[1:])), 0).UTC()
		return false
	})
	return found
}

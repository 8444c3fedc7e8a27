package shard

import (
	"serafin.example/store/internal/base/ids"
)

// findDuplicate returns another envelope that has the create key of key, or nil. Its create may be tentative.
func (m *machine) findDuplicate(key ids.EnvelopeKey) *history {
	for _, otherKey := range m.histories.scanCreatedKeys(key.GetCreateKey()) {
		if otherKey == key {
			continue
		}
		if other := m.histories.getCompactHistory(otherKey); other.exists() {
			return other
		}
	}
	return nil
}

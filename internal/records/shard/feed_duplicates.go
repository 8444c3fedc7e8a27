package shard

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// findDuplicateID returns the id of another envelope that has the create key of key and is final, or "".
func (m *machine) findDuplicateID(key ids.EnvelopeKey, evidence crosssite.Evidence) string {
	for _, otherKey := range m.histories.scanCreatedKeys(key.GetCreateKey()) {
		if otherKey == key {
			continue
		}
		if other := m.histories.getCompactHistory(otherKey); other.exists() && m.header.Protocol.IsFinal(other.getBirth(), other.steps[0].location, evidence) {
			return otherKey.GetID().String()
		}
	}
	return ""
}

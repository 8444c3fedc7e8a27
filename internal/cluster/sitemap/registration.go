package sitemap

// FindRegistration identifies the cached map, if that lists storeID as the disk of this node, and otherwise returns zeros.
// It may precede Start.
func (m *Manager) FindRegistration(storeID uint64) (bootstrapID, mapVersion uint64) {
	if record := m.cache.getRecord(); record.isRegistered(m.self, storeID) {
		return record.BootstrapId, record.Version
	}
	return 0, 0
}

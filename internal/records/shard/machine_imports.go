package shard

// hasUnconfirmedImport reports whether a Detach must abandon its creates, although their clients may still wait. An isolated site
// would otherwise keep an import that the peer also accepts after its Takeover (journal/import.md).
func (m *machine) hasUnconfirmedImport() (isFound bool) {
	protocol := m.header.Protocol
	m.storage.Scan(makeLogKey(protocol.ConfirmedPosition+1), makeLogKey(protocol.LogPosition+1), func(_, record []byte) bool {
		entry := mustDecode[Entry](record[recordHashSize:])
		isFound = entry.IsWithdrawable && mustDecodeStep(entry.Step).Request.IsImport()
		return !isFound
	})
	return isFound
}

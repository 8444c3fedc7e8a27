package shard

import (
	"encoding/binary"

	"serafin.example/store/internal/base/ids"
)

// A denial records that this site has no envelope with a create key, and that the peer may be creating one. It bars
// the key here until this site's next Takeover, which voids what the peer has not acknowledged unless it is doubtful.

func makeDenialKey(key ids.CreateKey) []byte { return append([]byte{prefixDenial}, key[:]...) }

func (m *machine) isDenied(key ids.CreateKey) bool {
	if !m.header.HasDenials {
		return false
	}
	takeoverPosition, length := binary.Uvarint(m.storage.Get(makeDenialKey(key)))
	return m.deniedKeys[key] || length > 0 && (takeoverPosition == m.header.Protocol.TakeoverPosition || m.header.Protocol.MergesSkippedSteps())
}

// hasEverDenied is isDenied, but also true after a Takeover has ended the denial.
func (m *machine) hasEverDenied(key ids.CreateKey) bool {
	return m.header.HasDenials && (m.deniedKeys[key] || m.storage.Get(makeDenialKey(key)) != nil)
}

func (m *machine) denyKey(key ids.CreateKey) {
	if m.deniedKeys == nil {
		m.deniedKeys = map[ids.CreateKey]bool{}
	}
	m.deniedKeys[key], m.header.HasDenials = true, true
	m.batch.Set(makeDenialKey(key), binary.AppendUvarint(nil, m.header.Protocol.TakeoverPosition))
}

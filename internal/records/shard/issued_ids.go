package shard

import (
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// This file distinguishes the id of a lost envelope from one that was never issued. journal/simultaneous-creates.md states the rules.

// validGenerationCount includes the generation after the stored one, because the origin's latest raise may be lost with its envelopes.
const validGenerationCount = 2

// newEnvelopeKey returns the key that the create of requested has if this site appends it now.
func (m *machine) newEnvelopeKey(requested ids.EnvelopeKey) ids.EnvelopeKey {
	key := requested.WithOrigin(m.options.Site)
	if !m.isVersionActive(clusterversion.Recovery) {
		return key
	}
	return ids.Issuer{ClusterID: m.options.ClusterID, Generation: m.header.IdGeneration}.IssueKey(key, m.header.IdEpoch)
}

// newUnknownEnvelopeError returns the answer for a key that the state lacks.
func (m *machine) newUnknownEnvelopeError(key ids.EnvelopeKey) *problem.Error {
	generation := m.header.IdGeneration
	if key.GetOrigin() != m.options.Site {
		generation = m.header.PeerIdGeneration
	}
	for offset := range uint32(validGenerationCount) {
		if (ids.Issuer{ClusterID: m.options.ClusterID, Generation: generation + offset}).HasIssued(key) {
			return problem.Unavailablef(problem.ReasonEnvelopeMissing,
				"site %s created envelope %s, but no disk in use holds it; an operator must restore a disk or acknowledge the loss", key.GetOrigin(), key.GetID())
		}
	}
	return problem.Errorf(problem.NotFound, "envelope %q does not exist", key.GetID())
}

// abandonOwnIDs makes the missing envelopes of this origin answer 404. It does nothing until the peer has confirmed
// the previous raise, so the peer is never more than one generation behind. A destroyed peer gets the generation with its seed.
func (m *machine) abandonOwnIDs() {
	if header := m.header; header.IdGenerationPosition <= header.Protocol.ConfirmedPosition || header.Protocol.Recovery.GetIsPeerDestroyed() {
		header.IdGeneration++
		header.IdGenerationPosition = m.appendOwedEntry(&Entry{IdGeneration: header.IdGeneration})
	}
}

// abandonPeerIDs makes the missing envelopes of a destroyed peer answer 404.
func (m *machine) abandonPeerIDs() { m.header.PeerIdGeneration += validGenerationCount }

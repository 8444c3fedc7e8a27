package crosssite

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// After a power loss, the machines of a site that was detached look like restored copies that lack its last steps.
// If the peer and the witness bound the envelopes that such steps can belong to, the group is confirmed, and both sites
// refuse only those envelopes until an operator ends the doubt. The peer learns of them by the next Resync, before
// which it can neither serve nor take over any of them (journal/power-cuts.md).

// maxDoubtedRangeCount bounds the ranges of one origin, because every command writes the header.
const maxDoubtedRangeCount = 4

// HomeEvidence bounds the envelopes that this site may have homed before its cold start.
type HomeEvidence struct {
	// Peer is the state with which the logs were compared.
	Peer *State
	// TakeoverNumber is the highest detach number for which the witness has allowed this site a takeover.
	// It is nil if the witness is silent or has lost its disk.
	TakeoverNumber *uint64
}

// HasDoubtedBirths reports whether envelopes wait for `serafin site recover` at either site.
func (s *State) HasDoubtedBirths() bool {
	return len(s.GetRecovery().GetOwnDoubts()) > 0 || len(s.GetRecovery().GetPeerDoubts()) > 0
}

// isBirthDoubted includes the unknown envelopes of a site with a doubt, which it may have created and forgotten.
func (s *State) isBirthDoubted(birth Birth) bool {
	own, peer := s.Recovery.GetOwnDoubts(), s.Recovery.GetPeerDoubts()
	originDoubts := own
	if birth.Origin != s.getSelf() {
		originDoubts = peer
	}
	containsBirth := func(r *BirthRange) bool {
		return ids.Site(r.Origin) == birth.Origin && r.AfterPosition < birth.Position && birth.Position <= r.LastPosition
	}
	return birth.Position == 0 && len(originDoubts) > 0 || slices.ContainsFunc(own, containsBirth) || slices.ContainsFunc(peer, containsBirth)
}

// RecordBirth takes every new envelope from cluster version 5 on. The zero Birth only initializes BirthLimit.
func (s *State) RecordBirth(birth Birth) {
	if s.BirthLimit == 0 {
		s.BirthLimit = s.LogPosition + 1
	}
	if birth.Origin == s.getSelf() {
		s.BirthLimit = max(s.BirthLimit, birth.Position+1)
	}
}

// forgetVoidedBirths follows the ingestion of takeover. If that voids every envelope that was born after its argument,
// no later state of these machines had a final step of one, so they need no doubt.
func (s *State) forgetVoidedBirths(takeover *Marker) {
	if takeover.Doubt.IsPresent() || s.KeptPosition != 0 || s.HasSoloGrant || s.BirthLimit > s.DetachPosition || s.Recovery.GetHasRunAlone() {
		return
	}
	lastPosition := max(takeover.Argument, RestoredBirthPosition)
	if s.BirthLimit = min(s.BirthLimit, lastPosition+1); s.Recovery != nil {
		s.Recovery.OwnDoubts = slices.DeleteFunc(cloneRanges(s.Recovery.OwnDoubts), func(r *BirthRange) bool { return r.Origin == s.Site && r.AfterPosition >= lastPosition })
	}
}

// boundDoubt returns the envelopes that may have steps which only a later state of these machines had. isBounded is
// false if they are not known, or if other evidence may still confirm or disprove the disks.
func (s *State) boundDoubt(f Findings) (doubts []*BirthRange, isBounded bool) {
	r, v := s.Recovery, f.Voters
	if f.Homes == nil || !v.needsOperator() || s.mustWaitForVoter(f) {
		return nil, false
	}
	own := &BirthRange{Origin: s.Site, AfterPosition: r.PrivatePosition, LastPosition: r.RestartPosition}
	if s.BirthLimit != 0 {
		own.LastPosition = min(own.LastPosition, s.BirthLimit-1)
	}
	taken, peer := &BirthRange{Origin: uint32(s.getSelf().GetPeer())}, f.Homes.Peer
	switch {
	case r.Trust == Trust_TRUST_PARTIAL || f.isCoveredByPeer():
	case f.Peer < PeerUnconfirmed || f.Grant != GrantOpen || f.Homes.TakeoverNumber == nil:
		return nil, false
	case !s.IsDetached || s.DetachNumber > r.RestartDetachNumber && (peer.MirrorPosition < s.DetachPosition || s.IsNewDetachMirrored(peer)):
		// The log has the Resync that ended the last grant, and so every granted step. The peer has granted no later Detach to an earlier run.
	case *f.Homes.TakeoverNumber > peer.Closed && (!s.ExcludesPeerGrant() || s.TakeoverPosition < s.DetachPosition):
		// A forgotten Takeover may have voided steps that the peer would now make final.
		return nil, false
	case !s.HasSoloGrant && peer.TakeoverPosition > s.MirrorPosition && peer.getTakeoverWatermark() != nil:
		// Any forgotten grant has followed the ingestion of that Takeover, which replaces this site's watermarks.
		own.AfterPosition = min(own.AfterPosition, peer.PeerWatermark)
	default:
		own.AfterPosition = min(own.AfterPosition, s.OwnWatermark, peer.PeerWatermark)
		taken.LastPosition = max(s.PeerWatermark, peer.OwnWatermark)
	}
	doubts = slices.DeleteFunc([]*BirthRange{own, taken}, func(r *BirthRange) bool { return r.LastPosition <= r.AfterPosition })
	if len(doubts) == 0 && s.HasWitnessGrant() {
		doubts = s.newDoubtOfUnknownEnvelopes()
	}
	// Without a range, nothing would make the unknown ids wait for a voter that is down.
	return doubts, len(doubts) > 0 || v.Down == 0
}

// needsOperator reports whether every observer has compared the disks without an objection, and too few of them can prove their last writes.
func (v VoterCounts) needsOperator() bool {
	return v.Behind == 0 && v.Unknown == 0 && v.AwaitsWitness == 0 && !v.intersectsQuorums(v.Total-v.MayLackLastWrites)
}

// addDoubts returns the union of both lists, and modifies neither. It may widen the last range of an origin.
func addDoubts(doubts, added []*BirthRange) []*BirthRange {
	doubts = cloneRanges(doubts)
	for _, r := range cloneRanges(added) {
		ofOrigin := slices.DeleteFunc(slices.Clone(doubts), func(other *BirthRange) bool { return other.Origin != r.Origin })
		if count := len(ofOrigin); count == 0 || count < maxDoubtedRangeCount && r.AfterPosition > ofOrigin[count-1].LastPosition {
			doubts = append(doubts, r)
		} else {
			last := ofOrigin[count-1]
			last.AfterPosition, last.LastPosition = min(last.AfterPosition, r.AfterPosition), max(last.LastPosition, r.LastPosition)
		}
	}
	return doubts
}

// inheritDoubts returns the doubts of the site with sources, for a shard that is rebuilt from sources and otherSources.
// A merge does not preserve births, so the ranges cover every restored envelope.
func inheritDoubts(sources, otherSources *Sources) []*BirthRange {
	if sources == nil || !sources.HasOwnDoubts && !otherSources.GetHasPeerDoubts() {
		return nil
	}
	return []*BirthRange{{Origin: uint32(ids.SiteA), LastPosition: RestoredBirthPosition}, {Origin: uint32(ids.SiteB), LastPosition: RestoredBirthPosition}}
}

// endOwnDoubts returns the Detach whose Resync tells the peer, or nil if one is open already.
func (s *State) endOwnDoubts() *Marker {
	if s.Recovery.OwnDoubts = nil; s.IsDetached {
		return nil
	}
	return s.AppendMarker(MarkerKind_MARKER_KIND_DETACH)
}

func cloneRanges(ranges []*BirthRange) (clones []*BirthRange) {
	for _, r := range ranges {
		clones = append(clones, &BirthRange{Origin: r.Origin, AfterPosition: r.AfterPosition, LastPosition: r.LastPosition})
	}
	return clones
}

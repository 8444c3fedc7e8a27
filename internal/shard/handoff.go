package shard

import (
	"log/slog"
	"time"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/witness"
)

const (
	// handoffTimeout is how long after the verdict requests wait for a handoff instead of failing.
	handoffTimeout = 2 * time.Second
	// slowGrantInterval separates requests to the witness once handoffTimeout has passed.
	slowGrantInterval = 500 * time.Millisecond
	// emptyPeerTimeout is how long requests wait for an empty peer group before the shard detaches.
	emptyPeerTimeout = time.Second
	// maxResyncLag is the number of unconfirmed entries at which a detached shard attaches again.
	maxResyncLag = 1024
)

// handoffState drives the protocol's transitions. The protocol is safe whenever they are tried; this
// policy only decides when.
type handoffState struct {
	isProposing       bool
	isRequestingGrant bool
	nextGrantTime     time.Time
	// grant has been received and not yet committed.
	grant witness.Grant
}

func (l *leader) advanceHandoff() {
	state := &l.handoff
	if state.isProposing {
		return
	}
	markerKind, canCommitGrant := l.chooseMarker(), state.grant.Kind != witness.GrantNone && l.isDue(l.lease.issuedExpiry)
	if !canCommitGrant && markerKind == crosssite.MarkerKind_MARKER_KIND_UNSPECIFIED {
		l.requestGrant()
		return
	}
	transition := &Transition{MarkerKind: markerKind}
	if canCommitGrant {
		transition.GrantDetachNumber, transition.WitnessCounter = state.grant.DetachNumber, state.grant.WitnessCounter
		transition.GrantAllowsTakeover = state.grant.Kind == witness.GrantTakeover
		if transition.GrantAllowsTakeover && l.needsTakeover() {
			transition.MarkerKind = crosssite.MarkerKind_MARKER_KIND_TAKEOVER
		}
		state.grant = witness.Grant{}
	}
	state.isProposing = true
	l.proposer.proposeCommand(&Command{ConfirmedPosition: l.peer.confirmedPosition, Transition: transition}, func(*outcome) {
		state.isProposing = false
		slog.Info("shard transition", "shard", l.machine.options.Shard, "marker", transition.MarkerKind.String(),
			"detach_number", l.protocol.DetachNumber, "is_detached", l.protocol.IsDetached, "has_grant", l.protocol.HasSoloGrant)
		l.resumeParkedOperations()
	})
}

// chooseMarker returns the marker that the leader should append now, if any.
func (l *leader) chooseMarker() crosssite.MarkerKind {
	protocol, report := l.protocol, l.peer.report
	chosen := crosssite.MarkerKind_MARKER_KIND_UNSPECIFIED
	switch {
	case !protocol.IsDetached && l.needsDetach():
		chosen = crosssite.MarkerKind_MARKER_KIND_DETACH
	case l.needsTakeover():
		// A Takeover is appended only together with a new grant. A committed one would allow it, but may
		// be from an earlier outage, after which the witness reaches the peer again.
	case l.peer.isAbsent || report == nil:
	case protocol.IsDetached:
		// The command commits the confirmed position that the marker's precondition needs.
		if confirmed := l.peer.confirmedPosition; confirmed >= max(protocol.DetachPosition, protocol.TakeoverPosition) && protocol.LogPosition-confirmed <= maxResyncLag {
			return crosssite.MarkerKind_MARKER_KIND_RESYNC
		}
	case report.IsDetached || report.IsDraining || report.OwesFiles:
	case protocol.PeerWatermark != 0:
		chosen = crosssite.MarkerKind_MARKER_KIND_TRANSFER_BACK
	case l.environment.IsDraining():
		chosen = crosssite.MarkerKind_MARKER_KIND_TRANSFER_OWN
	}
	if !protocol.CanAppendMarker(chosen) {
		return crosssite.MarkerKind_MARKER_KIND_UNSPECIFIED
	}
	return chosen
}

func (l *leader) needsDetach() bool {
	return l.peer.isGone() || l.peer.isEmpty() && l.operations.activeCount > 0 && l.isDue(l.peer.emptyTime.Add(emptyPeerTimeout))
}

// needsTakeover is false once this Detach has a Takeover and nothing of the peer was mirrored since.
func (l *leader) needsTakeover() bool {
	protocol := l.protocol
	isTakenOver := protocol.IsSkipping && protocol.TakeoverPosition > protocol.DetachPosition
	return l.peer.isGone() && protocol.IsDetached && !protocol.IsMirrorOpen && !isTakenOver
}

// isHandoffOverdue reports whether the peer site has been gone for so long that no handoff is imminent.
func (l *leader) isHandoffOverdue() bool {
	return l.peer.isGone() && l.now.Sub(l.peer.goneTime) > handoffTimeout
}

func (l *leader) requestGrant() {
	state, protocol := &l.handoff, l.protocol
	needsSolo := protocol.IsDetached && !protocol.HasSoloGrant && state.grant.Kind == witness.GrantNone
	needsTakeover := l.needsTakeover() && state.grant.Kind != witness.GrantTakeover
	if state.isRequestingGrant || !needsSolo && !needsTakeover || !l.isDue(state.nextGrantTime) {
		return
	}
	state.isRequestingGrant = true
	request := witness.GrantRequest{
		Shard: l.machine.options.Shard, DetachNumber: protocol.DetachNumber, Closed: protocol.Closed, WantsTakeover: needsTakeover,
	}
	l.environment.RequestGrant(request, func(grant witness.Grant) {
		delay := retryDelay
		if !l.peer.isGone() || l.isHandoffOverdue() {
			delay = slowGrantInterval
		}
		state.isRequestingGrant, state.nextGrantTime = false, l.environment.GetTime().Add(delay)
		isNew := grant.Kind == witness.GrantTakeover || !protocol.HasSoloGrant
		if isNew && grant.Kind > state.grant.Kind {
			state.grant = grant
		}
	})
}

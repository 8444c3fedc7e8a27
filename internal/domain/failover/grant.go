// Package failover holds the values that shards and the witness exchange, and the rule that derives from them
// whether the peer site has everything that this site may have acknowledged.
package failover

import "serafin.example/store/internal/base/ids"

// GrantKind is what a grant allows. Each kind includes the lower ones.
type GrantKind uint8

// The kinds of grant.
const (
	// GrantNone is a refusal.
	GrantNone GrantKind = iota
	// GrantSolo lets a detached site finalize the steps of its own envelopes.
	GrantSolo
	// GrantTakeover also lets it become the home of the peer's envelopes.
	GrantTakeover
)

// GrantRequest asks for a grant for the open Detach of a shard.
type GrantRequest struct {
	Shard ids.Shard
	// DetachNumber is the committed number of that Detach. Closed is the number of the last Resync in the
	// site's mirror of the peer.
	DetachNumber, Closed uint64
	WantsTakeover        bool
	// BarredNumber is the highest detach number of the peer that the takeover must bar, or 0 for all.
	BarredNumber uint64
	// QueryNumber is the highest of any witness's query that the shard has answered. It is 0 below cluster version 6.
	QueryNumber uint64
}

// Grant is the best kind that the rules allow for a GrantRequest.
type Grant struct {
	Kind                         GrantKind
	DetachNumber, WitnessCounter uint64
}

// Report is a shard's answer to the recovery query.
type Report struct {
	// WitnessCounter is the highest that the shard has committed with a grant.
	DetachNumber, WitnessCounter uint64
	// AreTakeoversIngested means that no takeover bars a grant of the peer. Otherwise BarredNumber is as in
	// GrantRequest. A site that sets either takes over under no grant that it requested before this report.
	AreTakeoversIngested bool
	BarredNumber         uint64
	// QueryNumber is as in GrantRequest.
	QueryNumber uint64
}

// Trust says how far the numbers of a shard can be relied on.
type Trust uint8

const (
	// TrustNone means that the disk was empty or is known to be old.
	TrustNone Trust = iota
	// TrustDisk means that the ledger is intact, but may be an old copy.
	TrustDisk
	// TrustConfirmed means that no grant exceeds the numbers.
	TrustConfirmed
)

// GrantState is what the witness holds for one shard. The arrays are indexed by ids.Site.
type GrantState struct {
	Granted, Takeover [2]uint64
	// BarredBy is the highest GrantRequest.BarredNumber of a site's takeovers.
	BarredBy [2]uint64
	Trust    Trust
	// QueryNumber is that of the witness's current query.
	QueryNumber uint64
	// MayPeerSiteRun is false if the witness finds the caller's peer gone, as a takeover requires, or is of release 0.3.
	MayPeerSiteRun bool
}

// CheckQueryNumber returns s without its trust if the shard has answered a later query. That witness may have granted since.
func (s GrantState) CheckQueryNumber(answeredNumber uint64) GrantState {
	if answeredNumber > s.QueryNumber {
		s.Trust = TrustNone
	}
	return s
}

package storeapi

// PeerAttempt is what a client says about its earlier attempts of a create at the other site.
type PeerAttempt uint8

const (
	// NoPeerAttempt means that no attempt there can have taken effect.
	NoPeerAttempt PeerAttempt = iota
	// UnknownPeerAttempt has an unknown outcome. The create waits until the other site answers, is taken over or is declared destroyed.
	UnknownPeerAttempt
	// StrictPeerAttempt is UnknownPeerAttempt, but a takeover does not end the wait.
	StrictPeerAttempt
	// StrictForwardedAttempt is NoPeerAttempt, but counts as StrictPeerAttempt for each key that this site may have forwarded.
	StrictForwardedAttempt
)

// NamesPeer reports whether the client itself has sent an attempt to the other site.
func (a PeerAttempt) NamesPeer() bool { return a == UnknownPeerAttempt || a == StrictPeerAttempt }

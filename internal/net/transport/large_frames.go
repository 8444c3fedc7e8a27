package transport

import (
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
)

// LargePayloadSize is the length from which a payload fills a packet of any MTU up to that of a jumbo frame.
const LargePayloadSize = 9000

// LargeFrameCounts counts the payloads of at least LargePayloadSize that have crossed the link between the sites.
type LargeFrameCounts struct {
	// Sent counts only calls that were answered.
	Sent, Received atomic.Uint64
}

// GetLargeFrameCounts returns the live counters of this process.
func (t *Transport) GetLargeFrameCounts() *LargeFrameCounts { return &t.largeFrames }

// countLargeFrames takes a frame from peer, and the call that it answers or nil.
func (t *Transport) countLargeFrames(peer ids.NodeID, received frame, answered *pendingCall) {
	if !t.isInPeerSite(peer) {
		return
	}
	if len(received.payload) >= LargePayloadSize {
		t.largeFrames.Received.Add(1)
	}
	if answered != nil && answered.isLarge {
		t.largeFrames.Sent.Add(1)
	}
}

package transport

import (
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
)

// PeerTraffic tells which frames have arrived from the other site. It omits the methods that a fenced site uses.
type PeerTraffic struct {
	// HasReply counts only calls that succeeded.
	HasReply, HasRequest bool
}

type peerTrafficFlags struct{ hasReply, hasRequest atomic.Bool }

// TakePeerTraffic returns what has arrived since its previous call.
func (t *Transport) TakePeerTraffic() PeerTraffic {
	return PeerTraffic{HasReply: t.peerTraffic.hasReply.Swap(false), HasRequest: t.peerTraffic.hasRequest.Swap(false)}
}

func (t *Transport) recordPeerTraffic(flag *atomic.Bool, peer ids.NodeID, method Method) {
	if t.isInPeerSite(peer) && !flag.Load() && !t.isRecovery[method].Load() {
		flag.Store(true)
	}
}

func (t *Transport) isInPeerSite(node ids.NodeID) bool {
	return node != ids.Witness && node.GetSite() != t.options.Self.GetSite()
}

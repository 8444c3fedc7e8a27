package blob

import (
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
)

// uploadPartnerCount is the number of peer nodes among which a node selects for each upload.
const uploadPartnerCount = 3

// getPartnerAt returns the peer node offset positions after the one with this node's number.
func (e *environment) getPartnerAt(partners []ids.NodeID, offset int) ids.NodeID {
	return partners[(int(e.self.GetNumber())-1+offset)%len(partners)]
}

// prepareWriteConnections reports whether a write to node would need no handshake.
func (e *environment) prepareWriteConnections(node ids.NodeID) bool {
	isEstablished := e.options.Transport.PrepareConnection(node, transport.ChannelBulk)
	return e.options.Transport.PrepareConnection(node, transport.ChannelBulkWrite) && isEstablished
}

// selectUploadPartner is selectPartner, but avoids a partner whose writes are late. The uploads of a
// partner that is degraded or down rotate over the next nodes. See journal/moderately-slow-nodes.md.
func (s *NodeSelector) selectUploadPartner() (ids.NodeID, error) {
	partner, err := s.selectPartner(nil)
	if err != nil {
		return 0, err
	}
	partners, candidates := s.options.GetPeerNodes(), make([]ids.NodeID, 0, uploadPartnerCount)
	for offset, preferredCount := 0, 0; offset < len(partners) && preferredCount < uploadPartnerCount; offset++ {
		if node := s.getPartnerAt(partners, offset); s.isPreferred(node) {
			if preferredCount++; node == partner || s.prepareWriteConnections(node) {
				s.links.WarmUpConnection(node)
				candidates = append(candidates, node)
			}
		}
	}
	if len(candidates) > 0 && partner != s.getPartnerAt(partners, 0) {
		partner = candidates[s.rotationCount.Add(1)%uint64(len(candidates))]
	}
	return s.links.SelectWriteTarget(time.Now(), partner, candidates), nil
}

package blob

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
)

// typicalFileSize stands for the size of a file that has not been read yet.
const typicalFileSize = 400 << 10

// isLiveRead reports whether reads is one chunk that a request waits for.
func isLiveRead(channel transport.Channel, reads []*chunkRead) bool {
	return len(reads) == 1 && channel != transport.ChannelBulkBacklog
}

func (r *chunkRead) estimateSize() int64 {
	if r.index > 0 {
		return pack.ChunkSize
	}
	return typicalFileSize
}

// orderReadNodes is orderNodes, but starts with the preferred replica that has the least read load. This node has none.
func (s *NodeSelector) orderReadNodes(list []ids.NodeID) nodeOrder {
	order := s.orderNodes(list)
	s.demoteOutliers(&order)
	for index := 1; index < order.preferredCount && isReplica(list, order.nodes[index]); index++ {
		if s.options.Health.GetReadLoad(order.nodes[index]).Load() < s.options.Health.GetReadLoad(order.nodes[0]).Load() {
			order.nodes[0], order.nodes[index] = order.nodes[index], order.nodes[0]
		}
	}
	return order
}

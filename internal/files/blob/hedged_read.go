package blob

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// readWithHedge is readFromNode for a node of this site. If a read that a request waits for is late, it also asks another replica.
func (c *QuorumClient) readWithHedge(ctx context.Context, node ids.NodeID, channel transport.Channel, reads []*chunkRead) error {
	if node == c.self || !isLiveRead(channel, reads) {
		return c.readFromNode(ctx, node, channel, reads)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	read, startTime := reads[0], time.Now()
	hedge, hedgeEnded := newChunkRead(read.key, read.index), make(chan struct{})
	delay, isKnown := c.readHedges.getLateLatency(read.estimateSize())
	timer := time.AfterFunc(delay, func() {
		defer close(hedgeEnded)
		other := c.selector.findOtherReplica(hedge.key, node)
		if isKnown && other != 0 && c.readHedges.reserveHedge(time.Now(), hedge.estimateSize()) &&
			c.readFromNode(ctx, other, channel, []*chunkRead{hedge}) == nil && hedge.answer.isHeld() {
			cancel()
		}
	})
	err := c.readFromNode(ctx, node, channel, reads)
	if cancel(); !timer.Stop() {
		if <-hedgeEnded; hedge.answer.isHeld() {
			*read, *hedge, err = *hedge, *read, nil
		}
		hedge.releaseData()
	}
	if read.answer.isHeld() {
		c.readHedges.recordTransfer(startTime, time.Now(), read.estimateSize())
	}
	return err
}

// findOtherReplica returns a preferred replica of key that is neither excluded nor this node, whose read could not be canceled. It may return 0.
func (s *NodeSelector) findOtherReplica(key ids.FileKey, excluded ids.NodeID) ids.NodeID {
	list := s.getFileNodes(key.GetGroup())
	order := s.orderReadNodes(list)
	for _, node := range order.nodes[:order.preferredCount] {
		if node != excluded && node != s.self && isReplica(list, node) {
			return node
		}
	}
	return 0
}

package transport

import (
	"context"
	"iter"
	"maps"

	"serafin.example/store/internal/base/ids"
)

// CallEach calls those of nodes that satisfy isUp in parallel on ChannelRequest, and returns the successful replies.
func (t *Transport) CallEach(ctx context.Context, nodes []ids.NodeID, isUp func(ids.NodeID) bool, method Method, payload []byte) map[ids.NodeID][]byte {
	return maps.Collect(t.StreamReplies(ctx, nodes, isUp, method, payload))
}

// StreamReplies is CallEach, but yields each reply when it arrives. If the loop ends early, the other calls continue until ctx ends.
func (t *Transport) StreamReplies(ctx context.Context, nodes []ids.NodeID, isUp func(ids.NodeID) bool, method Method, payload []byte) iter.Seq2[ids.NodeID, []byte] {
	type callResult struct {
		node  ids.NodeID
		reply []byte
		err   error
	}
	return func(yield func(ids.NodeID, []byte) bool) {
		results, callCount := make(chan callResult, len(nodes)), 0
		for _, node := range nodes {
			if isUp(node) {
				callCount++
				go func() {
					reply, err := t.Call(ctx, node, ChannelRequest, method, payload)
					results <- callResult{node, reply, err}
				}()
			}
		}
		for range callCount {
			if result := <-results; result.err == nil && !yield(result.node, result.reply) {
				return
			}
		}
	}
}

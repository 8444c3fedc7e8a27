package transport

import (
	"context"
	"sync"

	"serafin.example/store/internal/base/ids"
)

// CallEach calls those of nodes that satisfy isUp in parallel on ChannelRequest, and returns the successful replies.
func (t *Transport) CallEach(ctx context.Context, nodes []ids.NodeID, isUp func(ids.NodeID) bool, method Method, payload []byte) map[ids.NodeID][]byte {
	replies := map[ids.NodeID][]byte{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		if !isUp(node) {
			continue
		}
		calls.Go(func() {
			if reply, err := t.Call(ctx, node, ChannelRequest, method, payload); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[node] = reply
			}
		})
	}
	calls.Wait()
	return replies
}

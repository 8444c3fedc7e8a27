package shardhost

import (
	"context"
	"fmt"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

const (
	// maxTransferCalls bounds the seed pages and large express copies that the shards of a node have in flight.
	maxTransferCalls = 16
	// maxInlineCopySize is the size up to which an express copy shares the connection of probes and forwarded requests.
	maxInlineCopySize = 16 << 10
)

// isTransferCall selects the calls on transport.ChannelSnapshot, whose timeout counts from the last received byte.
func isTransferCall(call *shard.Call) bool {
	return call.SeedPageRequest != nil || call.Express.GetCopy().SizeVT() > maxInlineCopySize
}

// startPeerCall is startCall for the peer site. A transfer call first waits up to timeout for one of maxTransferCalls slots.
func (r *router) startPeerCall(id ids.Shard, call *shard.Call, timeout time.Duration, done func(*shard.Reply, error)) {
	site := r.self.GetSite().GetPeer()
	if !isTransferCall(call) {
		r.startCall(site, id, call, timeout, done)
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(r.host.ctx, timeout)
		defer cancel()
		if err := r.transferSlots.Acquire(ctx, 1); err != nil {
			done(nil, fmt.Errorf("%w: %d record transfers are in flight: %w", transport.ErrNotSent, maxTransferCalls, err))
			return
		}
		r.startCall(site, id, call, timeout, func(reply *shard.Reply, err error) {
			r.transferSlots.Release(1)
			done(reply, err)
		})
	}()
}

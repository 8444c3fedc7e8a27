package shardhost

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
)

const (
	methodRecordDeclaration = methodRelay + 1
	declarationTimeout      = time.Second
	// firstVerdictTimeout is ample for a node that has just been admitted to find a dead peer site gone.
	firstVerdictTimeout = 10 * time.Second
)

// PeerDeclaration keeps `serafin site declare-destroyed` for the shards that have no leader yet. It exists
// before the node is admitted, and lasts until a shard of the peer site calls or the process ends.
type PeerDeclaration struct {
	transport  *transport.Transport
	isDeclared atomic.Bool
}

// NewPeerDeclaration accepts the declarations of the site's other nodes from then on.
func NewPeerDeclaration(network *transport.Transport) *PeerDeclaration {
	d := &PeerDeclaration{transport: network}
	network.Handle(methodRecordDeclaration, transport.ScopeSite, func(request *transport.Request) {
		d.isDeclared.Store(true)
		request.Reply()
	})
	return d
}

// RecordOnNodes skips a node that does not answer. If that node comes to lead a shard, `serafin site recover`
// asks for the declaration again.
func (d *PeerDeclaration) RecordOnNodes(ctx context.Context, siteNodes []ids.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, declarationTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range siteNodes {
		calls.Go(func() { _, _ = d.transport.Call(ctx, node, transport.ChannelRequest, methodRecordDeclaration) })
	}
	calls.Wait()
}

// scheduleExpiry is called at admission. The peer site may have been rebuilt before that, and a node that leads no shard gets no call from it.
func (d *PeerDeclaration) scheduleExpiry(isPeerSiteGone func() bool) {
	if !d.isDeclared.Load() {
		return
	}
	time.AfterFunc(firstVerdictTimeout, func() {
		if !isPeerSiteGone() {
			d.observePeerSite()
		}
	})
}

func (d *PeerDeclaration) observePeerSite() {
	if d.isDeclared.Load() {
		d.isDeclared.Store(false)
	}
}

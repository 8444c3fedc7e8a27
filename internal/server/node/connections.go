package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/net/transport"
)

const (
	// maxFullMeshNodeCount is the cluster size up to which a node dials every channel of an action in advance.
	maxFullMeshNodeCount = 20
	// dialInterval spreads the handshakes of a larger cluster, which may share one machine.
	dialInterval = 15 * time.Millisecond
)

// startConnecting saves the first action on each pair of nodes two round trips, and the first load the CPU time of all handshakes.
func (n *node) startConnecting() {
	lifetime, endLifetime := context.WithCancel(context.Background())
	changes := make(chan struct{}, 1)
	n.liveness.Subscribe(func() { syncutil.Notify(changes) })
	var dialing sync.WaitGroup
	dialing.Go(func() {
		for n.connectToLiveNodes(lifetime) == nil {
			select {
			case <-changes:
			case <-lifetime.Done():
				return
			}
		}
	})
	n.cleanups = append(n.cleanups, dialing.Wait, endLifetime)
}

// connectToLiveNodes dials, in a large cluster, only the channels that every pair of nodes uses.
func (n *node) connectToLiveNodes(ctx context.Context) error {
	self := n.process.Self
	nodes := slices.Concat(n.members.GetNodeIDs(self.GetSite()), n.getPeerNodes())
	for offset := range nodes {
		switch other := nodes[(int(self.GetNumber())+offset)%len(nodes)]; {
		case other == self || !n.liveness.IsUp(other):
		case len(nodes) <= maxFullMeshNodeCount:
			n.transport.Connect(other)
		default:
			isConnected := other.GetSite() != self.GetSite() || n.transport.PrepareConnection(other, transport.ChannelBulk)
			if n.transport.PrepareConnection(other, transport.ChannelRequest) && isConnected {
				continue
			}
			if err := clock.Sleep(ctx, dialInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

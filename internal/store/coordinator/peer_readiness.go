package coordinator

// From the loss of the peer site until that site is ready again, load balancers send all requests to this site.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/net/transport"
)

const (
	// methodGetReadiness returns unreadyReply if CheckReadiness fails, and otherwise nothing. Release 0.3 has no handler.
	methodGetReadiness = transport.MethodCoordinatorGetReadiness
	unreadyReply       = 1

	peerReadinessInterval = time.Second
	// peerReadinessHoldTime covers a site that is ready until it has counted its backlog, and the return of its clients.
	peerReadinessHoldTime = 10 * time.Second
)

func (a *StatusAggregator) serveReadiness([]byte) ([]byte, error) {
	if a.CheckReadiness() != nil {
		return []byte{unreadyReply}, nil
	}
	return nil, nil
}

// runPeerReadinessMonitor tells the admission control whether this site serves the clients of both. It sends calls only
// after a loss of the peer site, and returns when ctx ends.
func (a *StatusAggregator) runPeerReadinessMonitor(ctx context.Context) {
	var endTime time.Time
	for clock.SleepUntilTick(ctx, peerReadinessInterval) == nil {
		if a.options.Liveness.IsPeerSiteGone() || time.Now().Before(endTime) && a.isPeerNodeUnready(ctx) {
			endTime = time.Now().Add(peerReadinessHoldTime)
		}
		a.options.Admission.SetServesBothSites(time.Now().Before(endTime))
	}
}

// isPeerNodeUnready asks a random node of the peer site. It is false without a reply.
func (a *StatusAggregator) isPeerNodeUnready(ctx context.Context) bool {
	nodes := a.selectLiveNodes(a.options.GetPeerNodes())
	if len(nodes) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, peerSummaryTimeout)
	defer cancel()
	reply, err := a.options.Transport.Call(ctx, nodes[rand.IntN(len(nodes))], transport.ChannelRequest, methodGetReadiness)
	return err == nil && slices.Contains(reply, unreadyReply)
}

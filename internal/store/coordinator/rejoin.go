package coordinator

import (
	"sync/atomic"
	"time"
)

const (
	// rejoinTimeout bounds the time for which a returning node fails its readiness check.
	rejoinTimeout      = 5 * time.Second
	rejoinPollInterval = 300 * time.Millisecond
)

const (
	rejoinNeeded int32 = iota
	rejoinRunning
	rejoinComplete
)

// rejoinGuard keeps clients at the peer site until this site has ingested the peer's takeovers. Before
// that its shards take themselves for the home, and hold each write until its step is voided.
type rejoinGuard struct{ state atomic.Int32 }

func (g *rejoinGuard) reset() { g.state.Store(rejoinNeeded) }

// isComplete starts to poll hasRejoined in the background, unless that has happened since the last reset.
func (g *rejoinGuard) isComplete(hasRejoined func() bool) bool {
	if g.state.CompareAndSwap(rejoinNeeded, rejoinRunning) {
		go func() {
			for deadline := time.Now().Add(rejoinTimeout); !hasRejoined() && time.Now().Before(deadline); {
				time.Sleep(rejoinPollInterval)
			}
			g.state.CompareAndSwap(rejoinRunning, rejoinComplete)
		}()
	}
	return g.state.Load() == rejoinComplete
}

// hasRejoined is true if the peer site is gone, since clients then have no better choice.
func (a *StatusAggregator) hasRejoined() bool {
	peer := a.fetchPeerSummary()
	if peer == nil {
		return a.options.Liveness.IsPeerSiteGone()
	}
	local := a.collectSiteSummary(false)
	a.backlog.addSample(newBacklogSample(local, peer, a.options.ShardCount), time.Now())
	return !isTakeoverPending(local, peer)
}

// isTakeoverPending also counts a shard that the peer has taken over and that has no local leader yet.
func isTakeoverPending(local, peer *Summary) bool {
	localShards := local.indexShards()
	for index, other := range peer.indexShards() {
		own, protocol := localShards[index].GetHeader().GetProtocol(), other.GetHeader().GetProtocol()
		if protocol.GetPeerWatermark() != 0 && own.GetMirrorPosition() < protocol.GetTakeoverPosition() {
			return true
		}
	}
	return false
}

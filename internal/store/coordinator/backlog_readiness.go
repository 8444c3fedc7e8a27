package coordinator

// A site serves a record only once it has the record's files. So while it owes many, load balancers must use the peer site.

import (
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
)

const (
	backlogCheckInterval = time.Second
	// A backlog is short if it has at most maxShortBacklogSize bytes, and for maxShortBacklogDuration.
	maxShortBacklogSize     = 32 << 20
	maxShortBacklogDuration = 10 * time.Second
)

// backlogSample describes both sites at one time.
type backlogSample struct {
	ownBytes, peerBytes int64
	isPeerServing       bool
	hasLostFiles        bool
}

// newBacklogSample takes a nil peer if that site has not answered.
func newBacklogSample(local, peer *Summary, shardCount int) backlogSample {
	sample := backlogSample{ownBytes: computeStatus(local, peer, shardCount).BytesOwed}
	if peer != nil {
		peerStatus := computeStatus(peer, local, shardCount)
		sample.peerBytes = peerStatus.BytesOwed
		sample.isPeerServing = 2*peer.UnreadyCount < peer.NodeCount && peerStatus.ShardsUnavailable == 0
		sample.hasLostFiles = len(local.LostFileKeys)+len(peer.LostFileKeys) > 0
	}
	return sample
}

// backlogGuard decides whether the peer site is the better one for clients. It never does so at both sites for the same figures.
type backlogGuard struct {
	mutex    sync.Mutex
	ownBytes int64
	// startTime is when ownBytes last left 0, and changeTime when it last changed.
	startTime, changeTime time.Time
	isPeerPreferred       bool
}

func (g *backlogGuard) addSample(sample backlogSample, now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ownBytes == 0 {
		g.startTime = now
	}
	if g.ownBytes != sample.ownBytes {
		g.ownBytes, g.changeTime = sample.ownBytes, now
	}
	// A lost file stays owed, and the peer site cannot serve it either.
	isBlocked := sample.hasLostFiles && now.Sub(g.changeTime) >= blockedCatchUpTimeout
	isLarge := sample.ownBytes > maxShortBacklogSize && sample.peerBytes <= maxShortBacklogSize
	isOld := sample.ownBytes > 0 && sample.peerBytes == 0 && now.Sub(g.startTime) >= maxShortBacklogDuration
	g.isPeerPreferred = sample.isPeerServing && !isBlocked && (isLarge || isOld)
}

func (g *backlogGuard) getState() (ownBytes int64, isPeerPreferred bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.ownBytes, g.isPeerPreferred
}

// runBacklogMonitor sends no call unless a replica on this node owes files, or the site did at the last check. It returns when ctx ends.
func (a *StatusAggregator) runBacklogMonitor(ctx context.Context) {
	for clock.SleepUntilTick(ctx, backlogCheckInterval) == nil {
		switch ownBytes, _ := a.backlog.getState(); {
		case a.options.Liveness.IsPeerSiteGone():
			a.backlog.addSample(backlogSample{}, time.Now())
		case ownBytes > 0 || a.options.Shards.OwesFiles():
			peer := a.fetchPeerSummary()
			a.backlog.addSample(newBacklogSample(a.collectSiteSummary(false), peer, a.options.ShardCount), time.Now())
		}
	}
}

package health

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/net/transport"
)

const (
	routeSampleCount = 3
	// A route is lost if nothing answers on it from before one indirect ping until the end of another that
	// begins routeSilence later. That grows to silenceFactor times the first ping, which covers a new connection.
	routeSilence  = 150 * time.Millisecond
	silenceFactor = 4
	// No action waits for the witness, so its verdict can take longer.
	witnessSilence    = time.Second
	routeCheckTimeout = 2 * time.Second
	// routeCheckInterval is the least pause between two checks.
	routeCheckInterval  = 100 * time.Millisecond
	outageCheckInterval = 300 * time.Millisecond
	// reconnectTimeout covers the redials after an outage, which the nodes of a site end at different times.
	reconnectTimeout = 5 * time.Second
	// maxIndirectPingCount bounds the goroutines that ping for other nodes.
	maxIndirectPingCount = 64
)

// routeState is the result of one check.
type routeState int

const (
	routeWorking routeState = iota
	// routeLost means that other nodes reach the site, and routeUnknown that they do not either.
	routeLost
	routeUnknown
	// routePartlyLost is routeLost for some nodes of this node's own site.
	routePartlyLost
)

// routeWatcher votes against this node while it reaches no process of a site, or lacks several nodes of its own, although
// other nodes reach them. The callers of a single unreachable node relay or choose another, so that needs no verdict.
type routeWatcher struct {
	*environment
	votes *exchange
	// intermediarySite has the nodes that ping site for this node.
	site, intermediarySite ids.Site
	reason                 nodehealth.Reason
	checkRequested         chan struct{}
	replyCount             atomic.Uint64
	// isCut is true during a vote, except while the route works again.
	isCut   atomic.Bool
	backoff voteBackoff
}

func startRouteWatcher(shared *environment, votes *exchange, site ids.Site) *routeWatcher {
	w := &routeWatcher{
		environment: shared, votes: votes, site: site, intermediarySite: shared.self.GetSite(), reason: nodehealth.ReasonPeerUnreachable,
		checkRequested: make(chan struct{}, 1),
	}
	if site == ids.SiteWitness {
		w.reason = nodehealth.ReasonWitnessUnreachable
	} else if site == shared.self.GetSite() {
		w.reason, w.intermediarySite = nodehealth.ReasonSiteUnreachable, site.GetPeer()
	}
	w.startTask(w.runChecks)
	return w
}

func (w *routeWatcher) requestCheck() { syncutil.Notify(w.checkRequested) }

func (w *routeWatcher) recordReply() { w.replyCount.Add(1) }

func (w *routeWatcher) runChecks(ctx context.Context) {
	// An outage that other nodes shared excuses the route until its next reply, or until reconnectDeadline.
	var reconnectDeadline time.Duration
	var outageReplyCount uint64
	for waitForNotification(ctx, w.checkRequested) {
		pause := routeCheckInterval
		switch state := w.checkRoute(ctx); {
		case state == routeUnknown:
			reconnectDeadline, outageReplyCount, pause = clock.ReadClock()+reconnectTimeout, w.replyCount.Load(), outageCheckInterval
		case state == routeLost && w.replyCount.Load() != outageReplyCount, state != routeWorking && clock.ReadClock() > reconnectDeadline:
			w.holdVote(ctx, state)
		}
		_ = clock.Sleep(ctx, pause) // The loop's condition checks ctx.
	}
}

// holdVote ends once the route has worked for the whole backoff, or no other node has it either.
func (w *routeWatcher) holdVote(ctx context.Context, state routeState) {
	withdraw := w.votes.castVote(w.reason)
	defer withdraw()
	defer func() { w.backoff.endVote(clock.ReadClock()) }()
	defer w.setCut(false)
	duration, endTime := w.backoff.startVote(clock.ReadClock()), time.Duration(0)
	for previous := state; state != routeUnknown || previous != routeUnknown; state, previous = w.checkRoute(ctx), state {
		w.setCut(state == routeLost || state != routeWorking && w.isCut.Load())
		if state != routeWorking {
			endTime = clock.ReadClock() + duration
		}
		if clock.ReadClock() > endTime || clock.Sleep(ctx, routeCheckInterval) != nil {
			return
		}
	}
}

func (w *routeWatcher) setCut(isCut bool) {
	switch {
	case w.isCut.Swap(isCut) == isCut:
	case w.reason == nodehealth.ReasonSiteUnreachable:
		w.Liveness.SetCutFromSite(isCut)
	case w.reason == nodehealth.ReasonPeerUnreachable:
		w.Nodes.SetCutFromPeerSite(isCut)
	}
}

// listProcesses returns the nodes of site, or the witness.
func (e *environment) listProcesses(site ids.Site) []ids.NodeID {
	if site >= ids.SiteWitness {
		return []ids.NodeID{ids.Witness}
	}
	return e.GetNodes(site)
}

// pingProcess uses a method that the witness and a node that is not ready answer too.
func (e *environment) pingProcess(ctx context.Context, target ids.NodeID) error {
	if !slices.Contains(e.listProcesses(target.GetSite()), target) {
		return fmt.Errorf("node id %#x is no member of the cluster", uint32(target))
	}
	_, err := e.Transport.QuerySupportedVersion(ctx, target)
	return err
}

// sampleTargets prefers the processes that are up, since one reply settles the check. But a node needs
// nearly all of its own site: with several down it samples only those, and isAnyReplyEnough is false.
func (w *routeWatcher) sampleTargets() (targets []ids.NodeID, isAnyReplyEnough bool) {
	others := slices.DeleteFunc(slices.Clone(w.listProcesses(w.site)), func(node ids.NodeID) bool { return node == w.self })
	shuffleNodes(others)
	targets = slices.DeleteFunc(slices.Clone(others), w.Liveness.IsUp)
	if isAnyReplyEnough = w.reason != nodehealth.ReasonSiteUnreachable || len(targets) < liveness.MinPartialLossCount || len(targets) == len(others); isAnyReplyEnough {
		targets = append(slices.DeleteFunc(others, func(node ids.NodeID) bool { return slices.Contains(targets, node) }), targets...)
	}
	return targets[:min(routeSampleCount, len(targets))], isAnyReplyEnough
}

func (w *routeWatcher) checkRoute(ctx context.Context) routeState {
	if w.site != ids.SiteWitness && w.Liveness.IsPeerSiteGone() {
		return routeUnknown
	}
	ctx, cancel := context.WithTimeout(ctx, w.Transport.ExtendTimeout(routeCheckTimeout))
	defer cancel()
	initialReplyCount := w.replyCount.Load()
	targets, isAnyReplyEnough := w.sampleTargets()
	var hasTargetAnswered atomic.Bool
	for _, target := range targets {
		go func() {
			// The connection to a process that has just started fails until it is dialed again.
			for w.pingProcess(ctx, target) != nil {
				if clock.Sleep(ctx, routeSilence/3) != nil {
					return
				}
			}
			hasTargetAnswered.Store(true)
			cancel()
		}()
	}
	startTime := time.Now()
	isReachedByOthers := w.pingIndirectly(ctx, targets) && clock.Sleep(ctx, w.Transport.ExtendTimeout(w.getSilence(time.Since(startTime)))) == nil && w.pingIndirectly(ctx, targets)
	switch {
	case hasTargetAnswered.Load() || isAnyReplyEnough && w.replyCount.Load() != initialReplyCount:
		return routeWorking
	case isReachedByOthers && isAnyReplyEnough:
		return routeLost
	case isReachedByOthers:
		return routePartlyLost
	default:
		return routeUnknown
	}
}

func (w *routeWatcher) getSilence(indirectLatency time.Duration) time.Duration {
	if w.site == ids.SiteWitness {
		return witnessSilence + silenceFactor*indirectLatency
	}
	return max(routeSilence, silenceFactor*indirectLatency)
}

// pingIndirectly reports whether any of targets answers an intermediary before ctx ends.
func (w *routeWatcher) pingIndirectly(ctx context.Context, targets []ids.NodeID) bool {
	intermediaries := w.listHealthyNodes(w.intermediarySite, w.self)
	shuffleNodes(intermediaries)
	answered := make(chan struct{}, 1)
	for _, intermediary := range intermediaries[:min(intermediaryCount, len(intermediaries))] {
		for _, target := range targets {
			w.Transport.StartCall(intermediary, transport.ChannelControl, methodPingIndirectly, routeCheckTimeout, func(_ []byte, err error) {
				if err == nil {
					syncutil.Notify(answered)
				}
			}, encodeUint32(uint32(target)))
		}
	}
	return waitForNotification(ctx, answered)
}

// serveIndirectPings registers the handler of methodPingIndirectly. A request beyond maxIndirectPingCount gets no reply.
func (e *environment) serveIndirectPings() {
	running := semaphore.NewWeighted(maxIndirectPingCount)
	e.Transport.Handle(methodPingIndirectly, transport.ScopeCluster, func(request *transport.Request) {
		if target, err := decodeUint32(request.Payload); err != nil {
			request.Fail(err)
		} else if running.TryAcquire(1) {
			e.startTask(func(ctx context.Context) {
				defer running.Release(1)
				ctx, cancel := context.WithTimeout(ctx, routeCheckTimeout)
				defer cancel()
				request.Answer(nil, e.pingProcess(ctx, ids.NodeID(target)))
			})
		}
	})
}

func shuffleNodes(nodes []ids.NodeID) {
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
}

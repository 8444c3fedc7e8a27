package shardhost

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

const (
	// maxImmediateRedirects allows a non-member to name a follower, and the follower to name the leader.
	maxImmediateRedirects = 2
	minRetryDelay         = 5 * time.Millisecond
	maxRetryDelay         = 40 * time.Millisecond
	// slowCallTime is the age at which a call makes the failure detector probe its target.
	slowCallTime  = 100 * time.Millisecond
	checkInterval = 25 * time.Millisecond
)

var (
	errTargetDown    = errors.New("the node failed during the call")
	errLeaderChanged = errors.New("another node has become the leader during the call")
	errIsolated      = errors.New("this node cannot reach most of its site")
)

// router finds the leaders of shards at both sites. It repeats a call only while no leader has accepted it.
type router struct {
	host *Host
	self ids.NodeID
	// leaders caches the last known leader, by site and shard.
	leaders       [2][]atomic.Uint32
	transferSlots *semaphore.Weighted

	mutex sync.Mutex
	// inFlight holds the calls that a node has not answered. The timer runs while it is not empty.
	inFlight       map[*routedCall]struct{}
	isTimerRunning bool
}

type routedCall struct {
	site     ids.Site
	shard    ids.Shard
	call     *shard.Call
	group    groupCondition
	deadline time.Time
	done     func(*shard.Reply, error)
	// isRelayed marks a call that this node makes for another node, which is not relayed again.
	// isFromPeer is true if that node belongs to the peer site.
	isRelayed, isFromPeer bool

	// Only the goroutine that has taken the call out of inFlight changes these.
	encoded      []byte
	attemptCount int
	target       ids.NodeID
	sendTime     time.Time
	// isTargetRelay is true if target was asked to relay the call.
	isTargetRelay bool
}

func newRouter(host *Host) *router {
	r := &router{host: host, self: host.options.Transport.GetSelf(), inFlight: map[*routedCall]struct{}{}, transferSlots: semaphore.NewWeighted(maxTransferCalls)}
	for site := range r.leaders {
		r.leaders[site] = make([]atomic.Uint32, host.options.ShardCount)
	}
	return r
}

func (r *router) startCall(site ids.Site, id ids.Shard, call *shard.Call, timeout time.Duration, done func(*shard.Reply, error)) {
	routed := &routedCall{site: site, shard: id, call: call, deadline: time.Now().Add(timeout), done: done}
	if site == r.self.GetSite() {
		routed.group = r.host.getGroupCondition(id)
	}
	r.sendCall(routed, r.chooseNode(site, id, 0))
}

// chooseNode returns the probable leader, or after failed attempts each live candidate in turn. It returns 0 if there is none.
func (r *router) chooseNode(site ids.Site, id ids.Shard, attemptCount int) ids.NodeID {
	options := &r.host.options
	leader := ids.NodeID(r.leaders[site][id].Load())
	if r.isDegraded(leader) {
		// It has probably handed over, and would be slow to say so.
		r.leaders[site][id].CompareAndSwap(uint32(leader), 0)
		leader = 0
	}
	if site == r.self.GetSite() {
		if hosted := r.host.findReplica(id); hosted != nil && hosted.group.GetLeader() != 0 && attemptCount == 0 {
			leader = hosted.group.GetLeader()
		}
	}
	if leader != 0 && options.Liveness.IsUp(leader) {
		return leader
	}
	var candidates []ids.NodeID
	if site != r.self.GetSite() {
		// The peer may have moved the shard. Any of its nodes can say where.
		peerNodes := options.GetPeerNodes()
		candidates = append(slices.Clone(options.GetPeerShardNodes(id)), peerNodes[(int(id)+attemptCount)%len(peerNodes)])
	} else if siteMap := options.GetMap(); siteMap != nil {
		candidates = listSiteCandidates(siteMap.GetShardNodes(id), siteMap.GetNodes(), options.Liveness.IsUp)
	}
	candidates = slices.DeleteFunc(candidates, func(node ids.NodeID) bool { return !options.Liveness.IsUp(node) })
	if len(candidates) == 0 {
		return 0
	}
	if index := slices.IndexFunc(candidates, func(node ids.NodeID) bool { return !r.isDegraded(node) }); index > 0 {
		attemptCount += index
	}
	return candidates[attemptCount%len(candidates)]
}

func (r *router) isDegraded(node ids.NodeID) bool {
	return r.host.options.IsDegraded != nil && r.host.options.IsDegraded(node)
}

// recordPeerLeader takes the sender of a call that only a leader makes. A new leader at the peer site
// calls at once, which is sooner than this node would find the old one down.
func (r *router) recordPeerLeader(id ids.Shard, leader ids.NodeID) {
	if cached := &r.leaders[leader.GetSite()][id]; cached.Load() != uint32(leader) {
		cached.Store(uint32(leader))
		r.checkCalls()
	}
}

// isSuperseded reports whether a call to the peer site went to another node than its known leader.
func (r *router) isSuperseded(routed *routedCall) bool {
	leader := ids.NodeID(r.leaders[routed.site][routed.shard].Load())
	return routed.site != r.self.GetSite() && leader != 0 && leader != routed.target && r.host.options.Liveness.IsUp(leader)
}

// isCutOff reports whether a call needs this site while this node cannot reach most of it.
func (r *router) isCutOff(routed *routedCall) bool {
	return routed.site == r.self.GetSite() && r.host.options.Liveness.IsIsolated()
}

func getChannel(call *shard.Call) transport.Channel {
	switch {
	case call.Shipment != nil:
		return transport.ChannelRecord
	case isTransferCall(call):
		return transport.ChannelSnapshot
	default:
		return transport.ChannelRequest
	}
}

func (r *router) sendCall(routed *routedCall, target ids.NodeID) {
	routed.attemptCount++
	routed.target, routed.sendTime, routed.isTargetRelay = target, time.Now(), false
	if target == 0 {
		r.retryCall(routed)
		return
	}
	if target == r.self {
		r.trackCall(routed)
		r.host.serveCall(routed.shard, routed.call, routed.group, routed.isFromPeer, func(result response) { r.handleResponse(routed, result, nil) })
		return
	}
	if routed.encoded == nil {
		// The call may be shared, so the condition is a second message, which a decoder merges with it.
		condition := routed.group.encodeAsCall()
		routed.encoded = append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(condition)+routed.call.SizeVT()), uint32(routed.shard)), condition...)
		routed.encoded = routed.encoded[:cap(routed.encoded)]
		if _, err := routed.call.MarshalToSizedBufferVT(routed.encoded[4+len(condition):]); err != nil {
			routed.done(nil, fmt.Errorf("%w: %w", transport.ErrNotSent, err))
			return
		}
	}
	method := methodCall
	if routed.isFromPeer {
		method = methodCallForPeer
	}
	r.transmitCall(routed, method, nil)
}

// transmitCall sends header and the encoded call to routed.target.
func (r *router) transmitCall(routed *routedCall, method transport.Method, header []byte) {
	timeout := max(routed.deadline.Sub(routed.sendTime), time.Millisecond)
	r.trackCall(routed)
	r.host.options.Transport.StartCall(routed.target, getChannel(routed.call), method, timeout, func(payload []byte, err error) {
		var result response
		if err == nil {
			result, err = decodeResponse(payload)
		}
		r.handleResponse(routed, result, err)
	}, header, routed.encoded)
}

func (r *router) handleResponse(routed *routedCall, result response, err error) {
	if !r.untrackCall(routed) {
		return
	}
	cached := &r.leaders[routed.site][routed.shard]
	if err == nil && result.reply != nil {
		if cached.Load() != uint32(routed.target) {
			cached.Store(uint32(routed.target))
		}
		routed.done(result.reply, nil)
		return
	}
	cached.CompareAndSwap(uint32(routed.target), 0)
	isUsable := result.redirect != 0 && result.redirect != routed.target && r.host.options.Liveness.IsUp(result.redirect)
	switch {
	case err != nil && !errors.Is(err, transport.ErrNotSent):
		routed.done(nil, err)
	case r.needsRelay(routed, result.redirect != 0 && !isUsable):
		r.relayCall(routed)
	case isUsable && routed.attemptCount%(maxImmediateRedirects+1) != 0:
		r.sendCall(routed, result.redirect)
	default:
		r.retryCall(routed)
	}
}

// retryCall soon leaves a relayed call to its sender, who may know a better route.
func (r *router) retryCall(routed *routedCall) {
	delay := min(time.Duration(routed.attemptCount)*minRetryDelay, maxRetryDelay)
	if time.Until(routed.deadline) < delay || r.isCutOff(routed) || routed.isRelayed && routed.attemptCount >= maxDirectAttempts {
		routed.done(nil, fmt.Errorf("%w: shard %d has no reachable leader at site %s", transport.ErrNotSent, routed.shard, routed.site))
		return
	}
	time.AfterFunc(delay, func() { r.sendCall(routed, r.chooseNode(routed.site, routed.shard, routed.attemptCount)) })
}

func (r *router) trackCall(routed *routedCall) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.inFlight[routed] = struct{}{}
	r.startTimerLocked()
}

func (r *router) startTimerLocked() {
	if r.isTimerRunning || len(r.inFlight) == 0 {
		return
	}
	r.isTimerRunning = true
	eventloop.AfterFunc(checkInterval, func() {
		r.checkCalls()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isTimerRunning = false
		r.startTimerLocked()
	})
}

// untrackCall reports false if checkCalls has already failed the call.
func (r *router) untrackCall(routed *routedCall) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, isTracked := r.inFlight[routed]
	delete(r.inFlight, routed)
	return isTracked
}

// checkCalls fails the calls that are past their deadline or whose target is down. A paused node, and
// any failed node of the peer site, stays silent, so its calls would otherwise wait for their deadline.
func (r *router) checkCalls() {
	monitor, now := r.host.options.Liveness, time.Now()
	failed, slowTargets := map[*routedCall]error{}, map[ids.NodeID]bool{}
	r.mutex.Lock()
	for routed := range r.inFlight {
		switch {
		case now.After(routed.deadline) && (routed.site == r.self.GetSite() || !isTransferCall(routed.call)):
			failed[routed] = transport.ErrTimeout
		case r.isCutOff(routed):
			failed[routed] = errIsolated
		case routed.target == r.self:
		case !monitor.IsUp(routed.target):
			failed[routed] = errTargetDown
		case routed.call.FeedRequest.GetMode() == shard.FeedMode_FEED_MODE_WATCH:
			// A leader holds a watch for seconds, which is no sign of a failure.
		case now.Sub(routed.sendTime) <= slowCallTime:
		case r.isSuperseded(routed):
			failed[routed] = errLeaderChanged
		default:
			slowTargets[routed.target] = true
		}
	}
	for routed := range failed {
		delete(r.inFlight, routed)
	}
	r.mutex.Unlock()
	for target := range slowTargets {
		monitor.ReportFailure(target)
	}
	for routed, err := range failed {
		r.leaders[routed.site][routed.shard].CompareAndSwap(uint32(routed.target), 0)
		routed.done(nil, fmt.Errorf("shard %d on node %s: %w", routed.shard, routed.target, err))
	}
}

package freshness

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// A site that was suspended with all its clocks, or restored with its memory, has a quorum that confirms its old state.
// Only a process outside the site can contradict it. See journal/bugs/time-after-suspension.md.

// methodGetOutsideVersions has the payloads of methodGetVersions.
const methodGetOutsideVersions = transport.MethodFreshnessGetOutsideVersions

const (
	// Outside rounds overlap, so that each takes one round trip. Their starts are minOutsideRoundInterval apart, and
	// maxOutsideRoundCount limits their traffic on a congested link.
	minOutsideRoundInterval = 4 * time.Millisecond
	maxOutsideRoundCount    = 16
	// firstPeerTargetCount lets a round pass one silent machine without a delay.
	firstPeerTargetCount = 2
	// hedgeTickCount is when a round also calls the witness, which may have been suspended together with this site.
	// It allows for new connections to the peer site.
	hedgeTickCount = 5
	// After maxOutsideTickCount without a reply, this node counts as isolated until the next reply.
	maxOutsideTickCount = 40
	outsideCallTimeout  = maxOutsideTickCount * tickInterval
)

var errOutsideTimeout = errors.New("no process outside the site has answered")

// OutsideOptions configures an OutsideChecker.
type OutsideOptions struct {
	Transport *transport.Transport
	// Sources has the same order in all processes.
	Sources []Source
	// ListPeerTargets returns nodes of the peer site that are up, the preferred ones first.
	ListPeerTargets func() []ids.NodeID
	// IsSiteIsolated reports whether the peer site and the witness are both known to be out of reach.
	IsSiteIsolated func() bool
	// RequestSiteRound is Checker.RequestRound. That round runs beside each outside round, because the process
	// that answers may have been suspended together with this node.
	RequestSiteRound func(onEnd func()) <-chan struct{}
}

// OutsideChecker compares the state of this node with one process outside its site. It is safe for concurrent use.
type OutsideChecker struct {
	lifetime context.Context
	options  OutsideOptions
	sources  sourceList
	// roundSlots holds one value for each round in progress.
	roundSlots chan struct{}
	// isUnanswered is set from the timeout of a round until the next reply, or until IsSiteIsolated.
	isUnanswered atomic.Bool

	mutex sync.Mutex
	// nextBatch is nil unless a caller waits for a round that has not begun.
	nextBatch *outsideBatch
	isRunning bool
}

type outsideBatch struct {
	done      chan struct{}
	callbacks []func()
}

// ServeOutsideRounds needs only Source.GetVersion.
func ServeOutsideRounds(network *transport.Transport, sources ...Source) {
	network.Handle(methodGetOutsideVersions, transport.ScopeCluster, sourceList(sources).answerQueries)
}

// NewOutsideChecker also answers the rounds of the peer site. Rounds end with lifetime.
func NewOutsideChecker(lifetime context.Context, options OutsideOptions) *OutsideChecker {
	ServeOutsideRounds(options.Transport, options.Sources...)
	return &OutsideChecker{lifetime: lifetime, options: options, sources: options.Sources, roundSlots: make(chan struct{}, maxOutsideRoundCount)}
}

// RequestRound returns a channel that is closed once this node has caught up with a reply that was requested after the
// call, or has become isolated. onEnd, unless nil, is called after that, and must not block. A node that is isolated
// already must accept creates, so it only waits for RequestSiteRound. The result is nil below clusterversion.CorrectedRules.
func (c *OutsideChecker) RequestRound(onEnd func()) <-chan struct{} {
	if !c.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return nil
	}
	if c.isIsolated() {
		return c.options.RequestSiteRound(onEnd)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextBatch == nil {
		c.nextBatch = &outsideBatch{done: make(chan struct{})}
	}
	if onEnd != nil {
		c.nextBatch.callbacks = append(c.nextBatch.callbacks, onEnd)
	}
	if !c.isRunning {
		c.isRunning = true
		go c.startRounds()
	}
	return c.nextBatch.done
}

func (c *OutsideChecker) isIsolated() bool {
	return c.isUnanswered.Load() || c.options.IsSiteIsolated()
}

func (c *OutsideChecker) takeNextBatch() *outsideBatch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := c.nextBatch
	c.nextBatch, c.isRunning = nil, taken != nil
	return taken
}

func (c *OutsideChecker) startRounds() {
	for {
		c.roundSlots <- struct{}{}
		taken := c.takeNextBatch()
		if taken == nil {
			<-c.roundSlots
			return
		}
		go c.finishBatch(taken)
		_ = clock.Sleep(c.lifetime, minOutsideRoundInterval)
	}
}

// finishBatch leaves taken open if this node cannot catch up or is stopping.
func (c *OutsideChecker) finishBatch(taken *outsideBatch) {
	var err error
	siteRound := c.options.RequestSiteRound(nil)
	if !c.isIsolated() {
		err = c.runRound()
	}
	if siteRound != nil {
		<-siteRound
	}
	<-c.roundSlots
	if errors.Is(err, errOutsideTimeout) && !c.isUnanswered.Swap(true) {
		go c.probeUntilAnswered()
	}
	if err == nil || errors.Is(err, errOutsideTimeout) {
		close(taken.done)
		for _, onEnd := range taken.callbacks {
			onEnd()
		}
	}
}

func (c *OutsideChecker) probeUntilAnswered() {
	defer c.isUnanswered.Store(false)
	for err := errOutsideTimeout; errors.Is(err, errOutsideTimeout); {
		err = c.runRound()
	}
}

// runRound counts ticks, so a pause of this node ends no round.
func (c *OutsideChecker) runRound() error {
	peerTargets := c.options.ListPeerTargets()
	targets := peerTargets[:min(len(peerTargets), firstPeerTargetCount)]
	if len(targets) == 0 {
		targets = []ids.NodeID{ids.Witness}
	}
	// The capacity allows one outcome of each call in progress.
	outcomes := make(chan outcome, len(peerTargets)+1)
	var pendingNodes []ids.NodeID
	callTargets := func() {
		for _, node := range targets {
			if !slices.Contains(pendingNodes, node) {
				pendingNodes = append(pendingNodes, node)
				c.options.Transport.StartCall(node, transport.ChannelControl, methodGetOutsideVersions, outsideCallTimeout, func(reply []byte, err error) {
					outcomes <- outcome{node: node, reply: reply, err: err}
				}, c.sources.encodeQueries(node))
			}
		}
	}
	callTargets()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for tickCount := 0; tickCount < maxOutsideTickCount; {
		select {
		case received := <-outcomes:
			pendingNodes = slices.DeleteFunc(pendingNodes, func(node ids.NodeID) bool { return node == received.node })
			if versions, err := c.sources.decodeParts(received.reply); received.err == nil && err == nil {
				return c.sources.catchUpAll(c.lifetime, received.node, versions)
			}
		case <-ticker.C:
			if c.options.IsSiteIsolated() {
				return nil
			}
			if tickCount++; tickCount == hedgeTickCount {
				targets = slices.Concat(peerTargets, []ids.NodeID{ids.Witness})
			}
			callTargets()
		case <-c.lifetime.Done():
			return c.lifetime.Err()
		}
	}
	return errOutsideTimeout
}

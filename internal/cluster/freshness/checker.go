// Package freshness keeps a node from serving a request with state that a completed command has replaced.
//
// A command succeeds once a quorum of the site has its change. Before a node serves a request, it compares its state
// with that of a quorum, in a round that began after the request arrived, and fetches what it lacks. Any two quorums
// intersect, so the rule needs no clock, and no detection of a pause or a partition.
package freshness

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// methodGetVersions takes one length-prefixed query for each Source, and returns one such version for each.
const methodGetVersions = transport.MethodFreshnessGetVersions

// ErrNoQuorum means that the nodes that have answered are no quorum of the site.
var ErrNoQuorum = errors.New("too few nodes of the site have confirmed this node's state")

// Source is one kind of state. Only CatchUp may block.
type Source struct {
	// NewQuery may be nil.
	NewQuery func(target ids.NodeID) []byte
	// GetVersion describes this node's state.
	GetVersion func(sender ids.NodeID, query []byte) []byte
	// IsCurrent reports whether this node's state includes the state that node has described.
	IsCurrent func(node ids.NodeID, version []byte) bool
	// CatchUp returns nil once it does.
	CatchUp func(ctx context.Context, node ids.NodeID, version []byte) error
}

// Site is a fixed set of members.
type Site interface {
	// GetNodes returns the members in ascending order.
	GetNodes() []ids.NodeID
	// IsQuorum takes distinct nodes.
	IsQuorum(nodes []ids.NodeID) bool
}

// Options configures a Checker.
type Options struct {
	Transport *transport.Transport
	// Method defaults to methodGetVersions. Each Checker of a node needs its own.
	Method transport.Method
	// Sources has the same order on all nodes.
	Sources          []Source
	GetSite          func() Site
	IsUp, IsDegraded func(ids.NodeID) bool
	IsIsolated       func() bool
}

// Checker is safe for concurrent use.
type Checker struct {
	lifetime context.Context
	options  Options
	sources  sourceList
	// hasLastRoundFailed belongs to runRounds.
	hasLastRoundFailed bool

	mutex sync.Mutex
	// nextBatch is nil unless a caller waits for a round that has not begun.
	nextBatch *batch
	isRunning bool
}

// batch is the result of one round for all its callers.
type batch struct {
	done chan struct{}
	err  error
	// needsQuorum means that a caller of ConfirmState has joined.
	needsQuorum bool
	callbacks   []func()
}

// NewChecker answers the rounds of other nodes from now on, so the sources must have caught up after a restart.
// Rounds end with lifetime.
func NewChecker(lifetime context.Context, options Options) *Checker {
	options.Method = cmp.Or(options.Method, methodGetVersions)
	c := &Checker{lifetime: lifetime, options: options, sources: options.Sources}
	options.Transport.Handle(options.Method, transport.ScopeSite, c.sources.answerQueries)
	return c
}

// ConfirmState returns nil once this node has every change that a quorum had before the call. It
// returns nil at once below clusterversion.CorrectedRules, at which other nodes may lack the method.
func (c *Checker) ConfirmState(ctx context.Context) error {
	if !c.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return nil
	}
	joined := c.joinNextBatch()
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// RequestRound is ConfirmState for a caller that must not block, and that continues without a quorum. The result is closed at
// the end of the round, and is nil below clusterversion.CorrectedRules. onEnd, unless nil, is called after that, and must not block.
func (c *Checker) RequestRound(onEnd func()) <-chan struct{} {
	if !c.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	joined := c.scheduleNextBatch()
	if onEnd != nil {
		joined.callbacks = append(joined.callbacks, onEnd)
	}
	return joined.done
}

func (c *Checker) joinNextBatch() *batch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	joined := c.scheduleNextBatch()
	joined.needsQuorum = true
	return joined
}

// scheduleNextBatch requires mutex.
func (c *Checker) scheduleNextBatch() *batch {
	if c.nextBatch == nil {
		c.nextBatch = &batch{done: make(chan struct{})}
	}
	if !c.isRunning {
		c.isRunning = true
		go c.runRounds()
	}
	return c.nextBatch
}

func (c *Checker) takeNextBatch() *batch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := c.nextBatch
	c.nextBatch, c.isRunning = nil, taken != nil
	return taken
}

// runRounds runs one round at a time, so a node's messages do not grow with its requests.
func (c *Checker) runRounds() {
	for taken := c.takeNextBatch(); taken != nil; taken = c.takeNextBatch() {
		maxTicksWithoutQuorum := maxTickCountWithoutQuorum
		if c.hasLastRoundFailed || !taken.needsQuorum {
			maxTicksWithoutQuorum = maxTickCountAfterFailure
		}
		taken.err = c.runRound(maxTicksWithoutQuorum)
		c.hasLastRoundFailed = taken.err != nil
		close(taken.done)
		for _, onEnd := range taken.callbacks {
			onEnd()
		}
	}
}

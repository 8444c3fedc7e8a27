package freshness

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

const (
	// At each tick a round calls every member that has neither confirmed nor a call in progress. Its limits count ticks,
	// so a pause of this node fails no round.
	tickInterval = 50 * time.Millisecond
	// maxTickCount is below the progress timeout of a request.
	maxTickCount = 60
	// maxTickCountWithoutQuorum applies while the members that are up are no quorum. It outlasts a false suspicion on a
	// busy machine. maxTickCountAfterFailure replaces it if the previous round has failed, or no caller needs a quorum.
	maxTickCountWithoutQuorum = 30
	maxTickCountAfterFailure  = 2
	callTimeout               = time.Second
)

// round belongs to the goroutine of runRounds.
type round struct {
	*Checker
	ctx context.Context
	// confirmedNodes have no state that this node lacks. pendingNodes have a call or a catch-up in progress.
	confirmedNodes, pendingNodes []ids.NodeID
	// outcomes has space for one outcome of each member at the start of the round.
	outcomes chan outcome
	// catchUpSlot keeps a node from fetching the same change from every member.
	catchUpSlot chan struct{}
}

// outcome ends a call, or with isCaughtUp a catch-up.
type outcome struct {
	node       ids.NodeID
	reply      []byte
	isCaughtUp bool
	err        error
}

func (c *Checker) runRound(maxTicksWithoutQuorum int) error {
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	site := c.options.GetSite()
	r := &round{
		Checker: c, ctx: ctx, confirmedNodes: []ids.NodeID{c.options.Transport.GetSelf()},
		outcomes: make(chan outcome, len(site.GetNodes())), catchUpSlot: make(chan struct{}, 1),
	}
	r.callNodes(r.chooseFirstTargets(site))
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	// A catch-up can change the members.
	for tickCount := 0; !site.IsQuorum(r.confirmedNodes); site = c.options.GetSite() {
		if c.options.IsIsolated() || tickCount >= maxTickCount || tickCount >= maxTicksWithoutQuorum && !r.isQuorumUp(site) {
			return ErrNoQuorum
		}
		select {
		case received := <-r.outcomes:
			r.handleOutcome(received)
		case <-ticker.C:
			tickCount++
			r.callNodes(site.GetNodes())
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// chooseFirstTargets returns enough members for a majority even if one is silent. It prefers those that
// are up and not degraded, and among equals the successors of this node, which spreads the calls evenly.
func (r *round) chooseFirstTargets(site Site) []ids.NodeID {
	self, nodes := r.options.Transport.GetSelf(), site.GetNodes()
	selfIndex, _ := slices.BinarySearch(nodes, self)
	var healthy, degraded []ids.NodeID
	for offset := range nodes {
		switch node := nodes[(selfIndex+offset)%len(nodes)]; {
		case node == self || !r.options.IsUp(node):
		case r.options.IsDegraded(node):
			degraded = append(degraded, node)
		default:
			healthy = append(healthy, node)
		}
	}
	targets := slices.Concat(healthy, degraded)
	return targets[:min(len(targets), len(nodes)/2+1)]
}

func (r *round) isQuorumUp(site Site) bool {
	return site.IsQuorum(slices.DeleteFunc(slices.Clone(site.GetNodes()), func(node ids.NodeID) bool {
		return !r.options.IsUp(node) && !slices.Contains(r.confirmedNodes, node)
	}))
}

func (r *round) callNodes(nodes []ids.NodeID) {
	for _, node := range nodes {
		if slices.Contains(r.confirmedNodes, node) || slices.Contains(r.pendingNodes, node) || len(r.pendingNodes) == cap(r.outcomes) {
			continue
		}
		r.pendingNodes = append(r.pendingNodes, node)
		r.options.Transport.StartCall(node, transport.ChannelRequest, r.options.Method, callTimeout, func(reply []byte, err error) {
			r.outcomes <- outcome{node: node, reply: reply, err: err}
		}, r.sources.encodeQueries(node))
	}
}

func (r *round) handleOutcome(received outcome) {
	if received.err == nil && !received.isCaughtUp {
		var versions [][]byte
		if versions, received.err = r.sources.decodeParts(received.reply); received.err == nil && !r.sources.areAllCurrent(received.node, versions) {
			go func() {
				r.outcomes <- outcome{node: received.node, isCaughtUp: true, err: r.catchUpSources(received.node, versions)}
			}()
			return
		}
	}
	r.pendingNodes = slices.DeleteFunc(r.pendingNodes, func(node ids.NodeID) bool { return node == received.node })
	if received.err == nil {
		r.confirmedNodes = append(r.confirmedNodes, received.node)
	}
}

// catchUpSources waits for another catch-up for at most tickInterval, because that one's node may have fallen silent.
func (r *round) catchUpSources(node ids.NodeID, versions [][]byte) error {
	select {
	case r.catchUpSlot <- struct{}{}:
		defer func() { <-r.catchUpSlot }()
	case <-time.After(tickInterval):
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
	return r.sources.catchUpAll(r.ctx, node, versions)
}

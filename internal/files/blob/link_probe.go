package blob

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/transport"
)

// probedNodeCount neighbours take turns, so that one slow node does not look like a full link.
const probedNodeCount = 3

const (
	// methodIsOverloaded returns the indexes in listLimiters of those that refuse requests.
	methodIsOverloaded   = transport.MethodBlobIsOverloaded
	overloadQueryTimeout = time.Second
)

func (e *environment) runProbes(ctx context.Context) {
	e.options.Transport.Handle(methodIsOverloaded, transport.ScopeCluster, e.answerOverloadQuery)
	e.options.Admission.RunProbes(ctx, e.startProbe)
}

// startProbe is an admission.StartProbe.
func (e *environment) startProbe(crossesLink bool, done func(admission.ProbeResult)) {
	getNodes := e.options.GetSiteNodes
	if crossesLink {
		getNodes = e.options.GetPeerNodes
	}
	nodes, firstOffset := getNodes(), rand.IntN(probedNodeCount)
	for attempt := range min(probedNodeCount, len(nodes)) {
		if node := nodes[(int(e.self.GetNumber())+(firstOffset+attempt)%probedNodeCount)%len(nodes)]; node != e.self && e.isUp(node) {
			e.queryOverload(node, crossesLink)
			e.links.MeasureRoundTrip(node, func(roundTrip, returnDelay time.Duration) {
				done(admission.ProbeResult{Node: node, RoundTrip: roundTrip, ReturnDelay: returnDelay})
			})
			return
		}
	}
}

// queryOverload ignores failures.
func (e *environment) queryOverload(node ids.NodeID, crossesLink bool) {
	limiters := e.listLimiters(crossesLink)
	if !slices.ContainsFunc(limiters, (*admission.Limiter).IsOverloadSuspected) {
		return
	}
	e.options.Transport.StartCall(node, transport.ChannelControl, methodIsOverloaded, overloadQueryTimeout, func(reply []byte, err error) {
		for index, limiter := range limiters {
			if err == nil && slices.Contains(reply, byte(index)) {
				limiter.RecordRefusingNeighbor()
			}
		}
	})
}

// listLimiters omits the link for a node of the peer site, which sends in the other direction.
func (e *environment) listLimiters(crossesLink bool) []*admission.Limiter {
	if crossesLink {
		return []*admission.Limiter{e.options.Admission.Processing}
	}
	return []*admission.Limiter{e.options.Admission.Processing, e.options.Admission.Link}
}

func (e *environment) answerOverloadQuery(request *transport.Request) {
	var reply []byte
	for index, limiter := range e.listLimiters(false) {
		if limiter.IsRefusing() {
			reply = append(reply, byte(index))
		}
	}
	request.Reply(reply)
}

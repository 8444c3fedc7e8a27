package shardhost

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

// maxDirectAttempts is enough to ask a majority of the replicas.
const maxDirectAttempts = 3

// needsRelay reports whether the node that has just answered should make the call for this node. In a partly
// partitioned site redirects can form a cycle, because a node without a replica only guesses the leader.
func (r *router) needsRelay(routed *routedCall, isRedirectUnusable bool) bool {
	hasCycled := routed.site == r.self.GetSite() && routed.attemptCount > maxDirectAttempts
	return !routed.isRelayed && !routed.isTargetRelay && routed.target != r.self && (isRedirectUnusable || hasCycled)
}

// relayCall reaches a leader to which only this node has lost its route. No election would end that state.
func (r *router) relayCall(routed *routedCall) {
	routed.sendTime, routed.isTargetRelay = time.Now(), true
	timeout := max(routed.deadline.Sub(routed.sendTime), 0)
	r.transmitCall(routed, methodRelay, binary.BigEndian.AppendUint32(nil, uint32(timeout.Milliseconds())))
}

func (h *Host) handleRelay(request *transport.Request) {
	if len(request.Payload) < 4 {
		request.Fail(errors.New("relayed shard call has no timeout"))
		return
	}
	id, call, err := h.decodeCall(request.Payload[4:])
	if err != nil {
		request.Fail(err)
		return
	}
	timeout := time.Duration(binary.BigEndian.Uint32(request.Payload)) * time.Millisecond
	routed := &routedCall{site: h.options.Replica.Site, shard: id, call: call, group: takeGroupCondition(call), deadline: time.Now().Add(timeout), isRelayed: true}
	routed.isFromPeer = request.From.GetSite() != routed.site
	routed.done = func(reply *shard.Reply, err error) {
		// A response without a reply tells the caller that the call had no effect.
		if err == nil || errors.Is(err, transport.ErrNotSent) {
			sendResponse(request, response{reply: reply})
		} else {
			request.Fail(err)
		}
	}
	h.router.sendCall(routed, h.router.chooseNode(routed.site, id, 0))
}

// listSiteCandidates returns a new slice with replicas. If most of them are down for this node, those that
// it reaches may know no leader either, so the result then includes the site's other nodes, which can relay.
func listSiteCandidates(replicas, siteNodes []ids.NodeID, isUp func(ids.NodeID) bool) []ids.NodeID {
	if downCount := len(slices.DeleteFunc(slices.Clone(replicas), isUp)); 2*downCount <= len(replicas) {
		return slices.Clone(replicas)
	}
	others := slices.DeleteFunc(slices.Clone(siteNodes), func(node ids.NodeID) bool { return slices.Contains(replicas, node) })
	return append(others, replicas...)
}

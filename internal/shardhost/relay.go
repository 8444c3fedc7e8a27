package shardhost

import (
	"encoding/binary"
	"errors"
	"time"

	"serafin.example/store/internal/shard"
	"serafin.example/store/internal/transport"
)

// canRelay reports whether the node that has just answered may make the call for this node. Calls to
// the peer site are excluded, because the leader treats them by their sender's site.
func (r *router) canRelay(routed *routedCall) bool {
	return !routed.isRelayed && routed.site == r.self.GetSite() && routed.target != r.self
}

// relayCall reaches a leader to which only this node has lost its route. No election would end that state.
func (r *router) relayCall(routed *routedCall) {
	routed.sendTime = time.Now()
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
	routed := &routedCall{site: h.options.Replica.Site, shard: id, call: call, deadline: time.Now().Add(timeout), isRelayed: true}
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

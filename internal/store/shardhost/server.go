package shardhost

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

// The payload of methodCall is the shard (4 bytes) and a shard.Call. The reply is statusServed and a
// shard.Reply, or statusRedirected and a node id (4 bytes), which is 0 if no leader is known.
const (
	methodCall = transport.MethodShardCall
	// The payload of methodRelay is a timeout in milliseconds (4 bytes) and the payload of methodCall.
	methodRelay = transport.MethodShardRelay
	// methodCallForPeer is methodCall on behalf of a node of the peer site.
	methodCallForPeer = transport.MethodShardCallForPeer

	statusServed     = 0
	statusRedirected = 1
)

// response has a reply from the leader, or else names a node that is closer to it.
type response struct {
	reply    *shard.Reply
	redirect ids.NodeID
}

func decodeResponse(payload []byte) (response, error) {
	switch {
	case len(payload) == 5 && payload[0] == statusRedirected:
		return response{redirect: ids.NodeID(binary.BigEndian.Uint32(payload[1:]))}, nil
	case len(payload) > 0 && payload[0] == statusServed:
		reply := &shard.Reply{}
		return response{reply: reply}, reply.UnmarshalVTUnsafe(payload[1:])
	default:
		return response{}, fmt.Errorf("shard reply of %d bytes has no valid status", len(payload))
	}
}

func (h *Host) decodeCall(payload []byte) (ids.Shard, *shard.Call, error) {
	call := &shard.Call{}
	if len(payload) < 4 || int(binary.BigEndian.Uint32(payload)) >= h.options.ShardCount {
		return 0, nil, errors.New("shard call names no shard of this cluster")
	}
	if err := call.UnmarshalVTUnsafe(payload[4:]); err != nil {
		return 0, nil, fmt.Errorf("decode shard call: %w", err)
	}
	return ids.Shard(binary.BigEndian.Uint32(payload)), call, nil
}

func sendResponse(request *transport.Request, result response) {
	if result.reply == nil {
		request.Reply(binary.BigEndian.AppendUint32([]byte{statusRedirected}, uint32(result.redirect)))
	} else if encoded, err := result.reply.MarshalVT(); err != nil {
		request.Fail(err)
	} else {
		request.Reply([]byte{statusServed}, encoded)
	}
}

func (h *Host) handleRequest(request *transport.Request) {
	h.serveRequest(request, request.From.GetSite() != h.options.Replica.Site)
}

func (h *Host) handleCallForPeer(request *transport.Request) { h.serveRequest(request, true) }

func (h *Host) serveRequest(request *transport.Request, isFromPeer bool) {
	id, call, err := h.decodeCall(request.Payload)
	if err != nil {
		request.Fail(err)
		return
	}
	if request.From.GetSite() != h.options.Replica.Site && call.Report != nil {
		h.router.recordPeerLeader(id, request.From)
	}
	h.serveCall(id, call, takeGroupCondition(call), isFromPeer, func(result response) { sendResponse(request, result) })
}

func isWrite(operation *shard.Operation) bool {
	return operation.GetKind() == shard.OperationKind_OPERATION_KIND_WRITE
}

// WaitForOpenWrites returns once this node's replicas have answered every write. A former leader holds a forwarded
// write until the home has answered, and the end of the process before that would make its outcome unknown.
func (h *Host) WaitForOpenWrites(ctx context.Context) error {
	const pollInterval = 5 * time.Millisecond
	for h.openWriteCount.Load() > 0 {
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("wait for %d calls with writes: %w", h.openWriteCount.Load(), err)
		}
	}
	return nil
}

// serveCall calls respond at most once, from any goroutine.
func (h *Host) serveCall(id ids.Shard, call *shard.Call, condition groupCondition, isFromPeer bool, respond func(response)) {
	if isFromPeer {
		// The transport's fence does not see a relayed call.
		if h.options.Transport.IsIsolated() {
			respond(response{})
			return
		}
		h.options.Recovery.Declaration.observePeerSite()
	}
	if call.Operations != nil {
		h.activity.recordUse()
	}
	if slices.ContainsFunc(call.Operations.GetOperations(), isWrite) {
		h.openWriteCount.Add(1)
		sendResult := respond
		respond = func(result response) {
			sendResult(result)
			h.openWriteCount.Add(-1)
		}
	}
	hosted := h.findReplica(id)
	if hosted != nil && !h.meetsGroupCondition(hosted, condition) {
		respond(response{})
		return
	}
	isQueued := hosted != nil && hosted.group.Do(func() {
		if hosted.replica.IsLeader() {
			hosted.replica.HandleCall(call, isFromPeer, func(reply *shard.Reply) {
				if call.Operations != nil {
					reply.PeerLeader = uint32(h.GetCachedLeader(h.options.Replica.Site.GetPeer(), id))
				}
				respond(response{reply: reply})
			})
			return
		}
		// The caller may be unable to reach the leader, so the group checks it.
		hosted.group.Wake()
		respond(response{redirect: hosted.group.GetLeader()})
	})
	if !isQueued {
		respond(response{redirect: h.router.chooseNode(h.options.Replica.Site, id, 0)})
	}
}

package shardhost

// A survey calls many shards with one message per node. It omits each shard whose leader it cannot confirm in time, and
// its caller then uses StartCall. See journal/site-surveys.md.

import (
	"context"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

// Both methods take and return a SurveyMessage, and need cluster version 5.
const (
	methodSurveyNode = transport.MethodShardSurveyNode
	// methodSurveySite takes only probes.
	methodSurveySite = transport.MethodShardSurveySite
)

const (
	// SurveyShardTimeout is the wait after which a node answers without one of its shards.
	SurveyShardTimeout = 150 * time.Millisecond
	surveyNodeTimeout  = SurveyShardTimeout + slowCallTime
	surveySiteTimeout  = 2 * surveyNodeTimeout
)

// CanSurvey reports whether all nodes serve surveys.
func (h *Host) CanSurvey() bool {
	return h.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules)
}

// HasPartyIndex reports whether all shards evaluate shard.ListQuery.PartyEmailTerm.
func (h *Host) HasPartyIndex() bool {
	return h.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules)
}

// SurveyShards passes calls to shard.Replica.HandleSurveyCall at this site. calls and the result are indexed by shard,
// and both may have nil elements. It needs CanSurvey.
func (h *Host) SurveyShards(ctx context.Context, calls []*shard.Call) []*shard.Reply {
	return h.decodeSurveyReplies(h.surveySite(ctx, encodeSurveyCalls(calls)))
}

// SurveyPeerShards is SurveyShards for probes of the peer site.
func (h *Host) SurveyPeerShards(ctx context.Context, probes []*shard.Call) []*shard.Reply {
	var replies []*SurveyEntry
	nodes := slices.DeleteFunc(slices.Clone(h.options.GetPeerNodes()), func(node ids.NodeID) bool { return !h.options.Liveness.IsUp(node) || h.router.isDegraded(node) })
	if entries := encodeSurveyCalls(probes); len(entries) > 0 && len(nodes) > 0 {
		// A fixed choice needs only one connection to the peer site.
		requests := map[ids.NodeID][]*SurveyEntry{nodes[uint32(h.router.self)%uint32(len(nodes))]: entries}
		h.callSurveyedNodes(ctx, methodSurveySite, requests, surveySiteTimeout, func(reply *SurveyMessage) bool {
			replies = reply.Entries
			return true
		})
	}
	return h.decodeSurveyReplies(replies)
}

func encodeSurveyCalls(calls []*shard.Call) (entries []*SurveyEntry) {
	for id, call := range calls {
		if payload, err := call.MarshalVT(); call != nil && err == nil {
			entries = append(entries, &SurveyEntry{Shard: uint32(id), Payload: payload})
		}
	}
	return entries
}

func (h *Host) decodeSurveyReplies(entries []*SurveyEntry) []*shard.Reply {
	replies := make([]*shard.Reply, h.options.ShardCount)
	for _, entry := range entries {
		if reply := new(shard.Reply); int(entry.Shard) < len(replies) && reply.UnmarshalVTUnsafe(entry.Payload) == nil {
			replies[entry.Shard] = reply
		}
	}
	return replies
}

// surveySite sends each call to all replicas of its shard, and returns the replies of the leaders that a quorum of them confirms.
func (h *Host) surveySite(ctx context.Context, calls []*SurveyEntry) (confirmed []*SurveyEntry) {
	siteMap := h.options.GetMap()
	if siteMap == nil {
		return nil
	}
	requests := map[ids.NodeID][]*SurveyEntry{}
	for _, call := range calls {
		for _, node := range siteMap.GetShardNodes(ids.Shard(call.Shard)) {
			requests[node] = append(requests[node], call)
		}
	}
	var unconfirmed []*SurveyEntry
	terms := multiraft.TermSet{}
	h.callSurveyedNodes(ctx, methodSurveyNode, requests, surveyNodeTimeout, func(reply *SurveyMessage) bool {
		terms.AddReports(slices.DeleteFunc(reply.Terms, siteMap.IsGroupReplaced))
		unconfirmed = slices.DeleteFunc(append(unconfirmed, reply.Entries...), func(entry *SurveyEntry) bool {
			isConfirmed := terms.ConfirmsClaim(entry.Claim)
			if isConfirmed {
				entry.Claim, confirmed = nil, append(confirmed, entry)
			}
			return isConfirmed
		})
		return len(confirmed) >= len(calls)
	})
	return confirmed
}

// callSurveyedNodes passes each reply to handleReply until that returns true, or every other node has failed or is down. It consumes requests.
func (h *Host) callSurveyedNodes(ctx context.Context, method transport.Method, requests map[ids.NodeID][]*SurveyEntry, timeout time.Duration,
	handleReply func(*SurveyMessage) (isComplete bool),
) {
	type nodeReply struct {
		node    ids.NodeID
		payload []byte
	}
	removeDownNodes := func() {
		maps.DeleteFunc(requests, func(node ids.NodeID, _ []*SurveyEntry) bool { return !h.options.Liveness.IsUp(node) })
	}
	removeDownNodes()
	replies := make(chan nodeReply, len(requests))
	for node, entries := range requests {
		payload, _ := (&SurveyMessage{Entries: entries}).MarshalVT() // It cannot fail.
		h.options.Transport.StartCall(node, transport.ChannelRequest, method, timeout, func(reply []byte, _ error) { replies <- nodeReply{node, reply} }, payload)
	}
	ticker := time.NewTicker(slowCallTime)
	defer ticker.Stop()
	for len(requests) > 0 {
		select {
		case received := <-replies:
			delete(requests, received.node)
			if reply := new(SurveyMessage); reply.UnmarshalVT(received.payload) == nil && handleReply(reply) {
				return
			}
		case <-ticker.C:
			removeDownNodes()
			for node := range requests {
				h.options.Liveness.ReportFailure(node)
			}
		case <-ctx.Done():
			return
		}
	}
}

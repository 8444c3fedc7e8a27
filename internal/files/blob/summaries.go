package blob

// This file holds both ends of the calls in repair.proto.

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

type wireMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func (r *Repairer) registerRepairHandlers() {
	handleGroups := func(method transport.Method, serve func([]ids.FileGroup) *SummaryList) {
		r.handleInTask(method, transport.ScopeSite, func(_ context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
			groups, err := decodeGroups(payload)
			if err != nil {
				return nil, err
			}
			return serve(groups).MarshalVT()
		})
	}
	handleGroups(methodGetSummaries, r.local.getLocalSummaries)
	handleGroups(methodGetBuckets, func(groups []ids.FileGroup) *SummaryList { return r.local.getLocalBuckets(groups[0]) })
	handleGroups(methodHint, func(groups []ids.FileGroup) *SummaryList {
		for _, group := range groups {
			r.groups.markStale(group)
		}
		return &SummaryList{}
	})
	r.handleInTask(methodCompareRecent, transport.ScopeSite, func(_ context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
		return r.local.serveRecentComparison(payload)
	})
	r.handleInTask(methodList, transport.ScopeSite, func(_ context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
		return r.local.serveList(payload)
	})
}

func newGroupList(groups ...ids.FileGroup) *GroupList {
	list := &GroupList{Groups: make([]uint32, len(groups))}
	for index, group := range groups {
		list.Groups[index] = uint32(group)
	}
	return list
}

func decodeGroups(payload []byte) ([]ids.FileGroup, error) {
	var list GroupList
	if err := list.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	if len(list.Groups) == 0 || len(list.Groups) > ids.FileGroupCount {
		return nil, fmt.Errorf("group list has invalid length %d", len(list.Groups))
	}
	groups := make([]ids.FileGroup, len(list.Groups))
	for index, group := range list.Groups {
		if group >= ids.FileGroupCount {
			return nil, fmt.Errorf("group %d is not below %d", group, ids.FileGroupCount)
		}
		groups[index] = ids.FileGroup(group)
	}
	return groups, nil
}

func newSetSummary(summary pack.Summary) *SetSummary {
	return &SetSummary{
		FileCount:  summary.FileCount,
		DigestHigh: binary.BigEndian.Uint64(summary.Digest[:8]), DigestLow: binary.BigEndian.Uint64(summary.Digest[8:]),
	}
}

func (x *SetSummary) hasSameFiles(other *SetSummary) bool {
	return x.FileCount == other.FileCount && x.DigestHigh == other.DigestHigh && x.DigestLow == other.DigestLow
}

func (r *LocalReplica) getLocalSummaries(groups []ids.FileGroup) *SummaryList {
	list := &SummaryList{Summaries: make([]*SetSummary, len(groups))}
	for index, group := range groups {
		// The flag is read first: a repair that ends in between must not pair a cleared flag with an old count.
		state, needsRepair := r.groups.getState(group), r.groups.needsRepair(group)
		version := state.placement.Version
		if state.hasFormerCopies && isMember(state.placement, r.self) {
			version = 0 // The move must not make this node a member yet.
		}
		list.Summaries[index] = newSetSummary(r.options.Packs.GetGroupSummary(group))
		list.Summaries[index].NeedsRepair, list.Summaries[index].PlacementVersion = needsRepair, version
	}
	return list
}

func (r *LocalReplica) getLocalBuckets(group ids.FileGroup) *SummaryList {
	return &SummaryList{Summaries: summarizeGroup(r.options.Packs, group, true, nil)}
}

// callNode sends a request that carries no file bytes, on the channel for repair or, if a client
// waits for it, on transport.ChannelBulk.
func (e *environment) callNode(ctx context.Context, node ids.NodeID, channel transport.Channel, method transport.Method, request, reply wireMessage) error {
	payload, err := request.MarshalVT()
	if err != nil {
		return err
	}
	message := transfer.Message{Node: node, Channel: channel, Method: method, Timeout: queryTimeout}
	if e.isPeer(node) {
		message.Timeout = peerCallTimeout
	}
	if payload, err = e.links.BeginCall(message, payload).WaitForReply(ctx); err != nil {
		return err
	}
	return reply.UnmarshalVT(payload)
}

// sampleKey names one node's copy of one group.
type sampleKey struct {
	node  ids.NodeID
	group ids.FileGroup
}

// sample is another node's summary of a group, and this node's at nearly the same moment.
type sample struct{ remote, local *SetSummary }

// sampleGroups asks all nodes in parallel, with one message each. A node that fails has no samples.
func (r *Repairer) sampleGroups(ctx context.Context, channel transport.Channel, plan map[ids.NodeID][]ids.FileGroup) map[sampleKey]sample {
	samples := map[sampleKey]sample{}
	var mutex sync.Mutex
	var running sync.WaitGroup
	for node, groups := range plan {
		running.Go(func() {
			var remote SummaryList
			if r.callNode(ctx, node, channel, methodGetSummaries, newGroupList(groups...), &remote) != nil || len(remote.Summaries) != len(groups) {
				return
			}
			local := r.local.getLocalSummaries(groups)
			mutex.Lock()
			defer mutex.Unlock()
			for index, group := range groups {
				samples[sampleKey{node, group}] = sample{remote.Summaries[index], local.Summaries[index]}
			}
		})
	}
	running.Wait()
	return samples
}

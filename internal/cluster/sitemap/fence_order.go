package sitemap

import (
	"context"
	"errors"
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/net/transport"
)

// Why only a later command ends a pending fence.
//
// Half of the members store the map on which a change of mode or a consent is based, before that is proposed. A pending
// fence is based on the newest map of a majority. So a change that was proposed before the fence has at most the version
// MapVersion+1, and the fence ignores that version. A command that begins after the fence first commits an unchanged map,
// so its change has a higher version. It also learns of the fence from those members, so that a drain or a consent is refused.

// methodPrepareModeChange takes a committed MapRecord, and returns the receiver's pendingFence, if any.
const methodPrepareModeChange = transport.MethodSiteMapPrepareModeChange

// prepareModeChange returns nil once half of the members have stored base, and this node has their pending fences.
func (m *Manager) prepareModeChange(ctx context.Context, base *MapRecord) error {
	roster, payload := base.getRoster(), encodeMessage(base)
	nodes, confirmedCount := roster.GetNodeIDs(), 0
	var failures []error
	for reply := range m.callNodes(ctx, nodes, methodPrepareModeChange, callTimeout, func(ids.NodeID) []byte { return payload }) {
		if reply.err == nil && len(reply.payload) > 0 {
			reply.err = m.installEncodedFence(reply.payload)
		}
		if reply.err != nil && !errors.Is(reply.err, errProposalWithdrawn) {
			failures = append(failures, reply.err)
		} else if confirmedCount++; 2*confirmedCount >= len(nodes) {
			return nil
		}
	}
	return fmt.Errorf("only %d of %d nodes have stored site map version %#x: %w", confirmedCount, len(nodes), base.Version, errors.Join(failures...))
}

func (m *Manager) handlePrepareModeChange(ctx context.Context, request *transport.Request) ([]byte, error) {
	if _, err := m.handleInstallMap(ctx, request); err != nil {
		return nil, err
	}
	if current := m.cache.getMap(); current != nil && current.pendingFence != nil {
		return encodeMessage(current.pendingFence), nil
	}
	return nil, nil
}

// fetchFenceBase returns the map on which to base a pending fence. If only half of the members are up it settles for
// those, since such a fence is obeyed but not confirmed.
func (m *Manager) fetchFenceBase(ctx context.Context) (*MapRecord, error) {
	members := m.cache.getMap().GetNodes()
	liveNodes := m.selectLiveNodes(members)
	replies, err := m.surveyNodes(ctx, liveNodes, 0)
	if err == nil || isMajority(len(replies.states), len(members)) {
		err = m.installNewestMap(ctx, replies)
	}
	if err != nil {
		return nil, problem.Unavailablef(problem.ReasonNoQuorum, "cannot read the newest site map of nodes %v: %v", liveNodes, err)
	}
	return m.cache.getRecord(), nil
}

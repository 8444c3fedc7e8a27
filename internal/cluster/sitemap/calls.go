package sitemap

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
)

// nodeReply is the outcome of a call to one node.
type nodeReply struct {
	node    ids.NodeID
	payload []byte
	err     error
}

// callNodes calls all nodes at once and yields one reply per node, in order of arrival.
// When ctx ends, it yields that error with no node and stops.
func (m *Manager) callNodes(ctx context.Context, nodes []ids.NodeID, method transport.Method, timeout time.Duration, getPayload func(ids.NodeID) []byte) iter.Seq[nodeReply] {
	return func(yield func(nodeReply) bool) {
		replies := make(chan nodeReply, len(nodes))
		for _, node := range nodes {
			m.options.Transport.StartCall(node, transport.ChannelRequest, method, timeout, func(payload []byte, err error) {
				if err != nil {
					err = fmt.Errorf("node %s: %w", node, err)
				}
				replies <- nodeReply{node, payload, err}
			}, getPayload(node))
		}
		for range nodes {
			select {
			case reply := <-replies:
				if !yield(reply) {
					return
				}
			case <-ctx.Done():
				yield(nodeReply{err: ctx.Err()})
				return
			}
		}
	}
}

// surveySite queries all nodes, and asks them to promise ballot unless it is 0. It returns the
// replies, and the first error if the survey is incomplete.
func (m *Manager) surveySite(ctx context.Context, ballot uint32) (survey, error) {
	return m.surveyNodes(ctx, m.getSurveyedNodes(), ballot)
}

func (m *Manager) surveyNodes(ctx context.Context, nodes []ids.NodeID, ballot uint32) (result survey, firstErr error) {
	result = survey{nodeCount: len(nodes), states: map[ids.NodeID]*NodeState{}}
	payload := encodeMessage(&NodeStateRequest{Sender: m.cache.identity, Ballot: ballot})
	timeout := fullSurveyTimeout
	if ballot != 0 {
		timeout = promiseTimeout
	}
	for reply := range m.callNodes(ctx, nodes, methodGetNodeState, timeout, func(ids.NodeID) []byte { return payload }) {
		state := new(NodeState)
		if err := errors.Join(reply.err, state.UnmarshalVT(reply.payload)); err == nil {
			result.states[reply.node] = state
		} else if firstErr == nil {
			firstErr = err
		}
	}
	return result, firstErr
}

func (m *Manager) fetchMap(ctx context.Context, node ids.NodeID) (*MapRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	payload, err := m.options.Transport.Call(ctx, node, transport.ChannelRequest, methodGetMap)
	if err != nil {
		return nil, fmt.Errorf("fetch the site map from node %s: %w", node, err)
	}
	return parseMapRecord(payload, m.options.ShardCount)
}

// installNewestMap fetches the newest map in replies, unless the cache has it or has promised a
// higher ballot. In that case the ballot's map will include it.
func (m *Manager) installNewestMap(ctx context.Context, replies survey) error {
	holder, version := replies.findNewestMap()
	if version <= m.cache.getRecord().GetVersion() || getBallot(version) < m.cache.getPromisedBallot() {
		return nil
	}
	record, err := m.fetchMap(ctx, holder)
	if err != nil {
		return err
	}
	return m.cache.installMap(record)
}

// RequestMap fetches the map of node, which has shown that it has a newer one. It does not block, and
// does nothing while an earlier fetch runs. It serves a node that the site map's leader cannot reach.
func (m *Manager) RequestMap(node ids.NodeID) {
	if m.isFetchingMap.Swap(true) {
		return
	}
	m.startTask(func() {
		defer m.isFetchingMap.Store(false)
		record, err := m.fetchMap(m.lifetime, node)
		if err == nil {
			err = m.cache.installMap(record)
		}
		if err != nil {
			m.logger.Debug("a newer site map was not installed", "error", err)
		}
	})
}

// pushMap sends an encoded, committed map to node. done must not block.
func (m *Manager) pushMap(node ids.NodeID, payload []byte, done func(error)) {
	m.options.Transport.StartCall(node, transport.ChannelRequest, methodInstallMap, callTimeout, func(_ []byte, err error) { done(err) }, payload)
}

// commitMap commits and installs the successor of the cached map. After an error it may still commit,
// unless another map has taken its version.
func (m *Manager) commitMap(ctx context.Context, successor *MapRecord) error {
	if err := m.deliverLostGroups(ctx, successor); err != nil {
		return err
	}
	payload := encodeMessage(successor)
	var failures []error
	for reply := range m.callNodes(ctx, successor.MapGroup.getNodes(), methodProposeMap, callTimeout, func(ids.NodeID) []byte { return payload }) {
		if reply.err == nil {
			return m.cache.installMap(successor)
		}
		failures = append(failures, reply.err)
	}
	return fmt.Errorf("commit site map version %#x: %w", successor.Version, errors.Join(failures...))
}

// queryReplicaStates asks the live nodes of the given groups of map mapVersion for their replicas.
func (m *Manager) queryReplicaStates(ctx context.Context, mapVersion uint64, groups map[multiraft.GroupID]*GroupRecord) map[multiraft.GroupID]replicaStates {
	states, nodeGroups := map[multiraft.GroupID]replicaStates{}, map[ids.NodeID][]uint32{}
	for id, group := range groups {
		states[id] = replicaStates{}
		for _, node := range group.getNodes() {
			if m.isUp(node) {
				nodeGroups[node] = append(nodeGroups[node], uint32(id))
			}
		}
	}
	getPayload := func(node ids.NodeID) []byte {
		return encodeMessage(&ReplicaStatesRequest{MapVersion: mapVersion, Groups: nodeGroups[node]})
	}
	for reply := range m.callNodes(ctx, slices.Collect(maps.Keys(nodeGroups)), methodGetReplicaStates, callTimeout, getPayload) {
		var decoded ReplicaStates
		if err := errors.Join(reply.err, decoded.UnmarshalVT(reply.payload)); err != nil {
			m.logger.Debug("replica states are unavailable", "error", err)
			continue
		}
		for _, id := range nodeGroups[reply.node] {
			states[multiraft.GroupID(id)][reply.node] = decoded.Groups[id]
		}
	}
	return states
}

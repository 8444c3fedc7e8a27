package sitemap

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/freshness"
	"serafin.example/store/internal/multiraft"
)

// IsQuorum reports whether nodes include a majority of the members, or half of them with a majority of the site map's group.
// Any two such sets intersect. Of two separated halves, the one that can change the map is the quorum.
func (m *Map) IsQuorum(nodes []ids.NodeID) bool {
	if memberCount := countNodesIn(nodes, m.nodes); 2*memberCount != len(m.nodes) {
		return isMajority(memberCount, len(m.nodes))
	}
	replicas := m.record.MapGroup.getNodes()
	return isMajority(countNodesIn(nodes, replicas), len(replicas))
}

// GetMinGeneration returns the lowest generation of a group that may answer for shard. The group of a lost shard may not.
func (m *Map) GetMinGeneration(shard ids.Shard) uint64 {
	group := m.record.Shards[shard]
	if group.State == GroupState_GROUP_STATE_LOST {
		return group.Generation + 1
	}
	return group.Generation
}

// IsGroupReplaced reports whether report is from a group that may not answer for its shard.
func (m *Map) IsGroupReplaced(report *multiraft.TermReport) bool {
	return report.Group >= uint64(len(m.record.Shards)) || report.Generation < m.GetMinGeneration(ids.Shard(report.Group))
}

// mapVersion is what a node reports in a freshness round. It is encoded as two numbers of 8 bytes, and then encodedFence.
type mapVersion struct {
	bootstrapID, version uint64
	// encodedFence is empty unless the node has a pendingFence.
	encodedFence []byte
}

const mapVersionLength = 16

func (m *Manager) getMapVersion() (own mapVersion) {
	if current := m.cache.getMap(); current != nil {
		own.bootstrapID, own.version = current.record.BootstrapId, current.record.Version
		if current.pendingFence != nil {
			own.encodedFence = encodeMessage(current.pendingFence)
		}
	}
	return own
}

// decodeMapVersion returns the zero value, which belongs to no bootstrap, if encoded is too short.
func decodeMapVersion(encoded []byte) mapVersion {
	if len(encoded) < mapVersionLength {
		return mapVersion{}
	}
	return mapVersion{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:]), encoded[mapVersionLength:]}
}

// GetFreshnessSource covers the map and the pending fence.
func (m *Manager) GetFreshnessSource() freshness.Source {
	return freshness.Source{
		GetVersion: func(ids.NodeID, []byte) []byte {
			own := m.getMapVersion()
			return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, own.bootstrapID), own.version), own.encodedFence...)
		},
		IsCurrent: func(_ ids.NodeID, encoded []byte) bool {
			own, other := m.getMapVersion(), decodeMapVersion(encoded)
			return own.bootstrapID == other.bootstrapID && own.version >= other.version && (len(other.encodedFence) == 0 || bytes.Equal(own.encodedFence, other.encodedFence))
		},
		CatchUp: func(ctx context.Context, node ids.NodeID, encoded []byte) error {
			return m.installMapVersion(ctx, node, decodeMapVersion(encoded))
		},
	}
}

func (m *Manager) installMapVersion(ctx context.Context, node ids.NodeID, other mapVersion) error {
	own := m.getMapVersion()
	if own.bootstrapID != other.bootstrapID {
		return fmt.Errorf("node %s has bootstrap id %x, expected %x", node, other.bootstrapID, own.bootstrapID)
	}
	if own.version < other.version {
		record, err := m.fetchMap(ctx, node)
		if err == nil {
			err = m.cache.installMap(record)
		}
		if err != nil {
			return err
		}
	}
	if len(other.encodedFence) == 0 {
		return nil
	}
	// A withdrawn proposal means that this node's map has ended the fence.
	if err := m.installEncodedFence(other.encodedFence); !errors.Is(err, errProposalWithdrawn) {
		return err
	}
	return nil
}

// deliverToQuorum returns nil once a quorum has stored delivered or a newer map, so that every later freshness round finds it.
func (m *Manager) deliverToQuorum(ctx context.Context, delivered *Map) error {
	payload := encodeMessage(delivered.record)
	var confirmed []ids.NodeID
	for reply := range m.callNodes(ctx, delivered.nodes, methodInstallMap, callTimeout, func(ids.NodeID) []byte { return payload }) {
		if reply.err != nil {
			continue
		}
		if confirmed = append(confirmed, reply.node); delivered.IsQuorum(confirmed) {
			return nil
		}
	}
	return problem.Unavailablef(problem.ReasonOutcomeUnknown, "the site map is changed, but only nodes %v of %v have stored it; start the others, and repeat the command", confirmed, delivered.nodes)
}

// deliverLostGroups precedes the commit of successor. The replicas of a lost group may still run, and form a Raft quorum. They answer
// no request once a quorum of the site knows that the group is lost, so only then may a new group replace it.
func (m *Manager) deliverLostGroups(ctx context.Context, successor *MapRecord) error {
	current := m.cache.getMap()
	if current == nil {
		return nil
	}
	for shard, group := range current.record.Shards {
		if successor.Shards[shard].Generation != group.Generation {
			return m.deliverToQuorum(ctx, current)
		}
	}
	return nil
}

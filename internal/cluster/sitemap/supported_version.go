package sitemap

import (
	"context"
	"encoding/json"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// methodListVersionExemptNodes returns the JSON array of listVersionExemptNodes.
const methodListVersionExemptNodes = transport.MethodSiteMapListVersionExemptNodes

// QuerySupportedVersion implements versiontracker.QueryFunc. A node does not hold the version if most of its site finds it
// expired and decommissioning, because its removal may need the rules of that version. If it returns with an older program, it is refused.
func (m *Manager) QuerySupportedVersion(ctx context.Context, node ids.NodeID) (clusterversion.Version, error) {
	if node != ids.Witness && m.hasExpired(node) && m.isVersionExempt(ctx, node) {
		return clusterversion.Current, nil
	}
	return m.options.Transport.QuerySupportedVersion(ctx, node)
}

func (m *Manager) hasExpired(node ids.NodeID) bool {
	return !m.isUp(node) && !m.options.Liveness.HasFailedWithin(node, m.options.ReplaceAfter)
}

func (m *Manager) isVersionExempt(ctx context.Context, node ids.NodeID) bool {
	siteNodes, confirmationCount := m.options.Members.GetNodeIDs(node.GetSite()), 0
	for _, reply := range m.options.Transport.CallEach(ctx, siteNodes, m.isUp, methodListVersionExemptNodes, nil) {
		var exemptNodes []ids.NodeID
		if json.Unmarshal(reply, &exemptNodes) == nil && slices.Contains(exemptNodes, node) {
			confirmationCount++
		}
	}
	return isMajority(confirmationCount, len(siteNodes))
}

func (m *Manager) listVersionExemptNodes() (nodes []ids.NodeID) {
	for _, member := range m.cache.getRecord().GetMembers() {
		if node := ids.NodeID(member.Node); member.IsDecommissioning && m.hasExpired(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (m *Manager) handleListVersionExemptNodes(request *transport.Request) {
	request.Answer(json.Marshal(m.listVersionExemptNodes()))
}

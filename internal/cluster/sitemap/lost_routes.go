package sitemap

// A node with a lost route runs, but can neither carry a shard's traffic to the peer site nor support a takeover.
// So it gets no new replica, and counts in no majority on which a stop or a decommission relies.

import (
	"fmt"
	"maps"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/nodehealth"
)

// describeRoutes returns this node's Report.IsSiteReachable.
func (m *Manager) describeRoutes() []bool {
	if m.options.Health == nil {
		return nil
	}
	isReachable := []bool{ids.SiteWitness: m.options.IsWitnessReachable()}
	for site := range ids.SiteWitness {
		members := m.options.Members.GetNodeIDs(site)
		upCount := len(slices.DeleteFunc(slices.Clone(members), func(node ids.NodeID) bool { return !m.options.Health.IsUp(node) }))
		isReachable[site] = 2*upCount >= len(members) && (site == m.self.GetSite() || m.options.Health.HasPeerContact() && !m.options.Health.IsCutFromPeerSite())
	}
	return isReachable
}

// listNodesWithLostRoute takes the health verdict for a node whose report has no routes. The verdicts alone would not do,
// because they follow a node's admission by seconds, and cover at most half of a site.
func (m *Manager) listNodesWithLostRoute(collected reports) []ids.NodeID {
	return slices.DeleteFunc(slices.Sorted(slices.Values(collected.repliedNodes)), func(node ids.NodeID) bool {
		if len(collected.isSiteReachable[node]) > 0 || m.options.Health == nil {
			return !collected.hasLostRoute(node)
		}
		return !slices.Contains([]nodehealth.Reason{
			nodehealth.ReasonSiteUnreachable, nodehealth.ReasonPeerUnreachable, nodehealth.ReasonWitnessUnreachable,
		}, m.options.Health.GetReason(node))
	})
}

// hasLostRoute reports whether node lacks a route that at least half of the reporting nodes have.
// If fewer have it, the destination counts as gone for the whole site.
func (r reports) hasLostRoute(node ids.NodeID) bool {
	for site, isReachable := range r.isSiteReachable[node] {
		if isReachable {
			continue
		}
		surplus := 0
		for _, other := range r.isSiteReachable {
			if site < len(other) && other[site] {
				surplus++
			} else if site < len(other) {
				surplus--
			}
		}
		if surplus >= 0 {
			return true
		}
	}
	return false
}

// excludeNodes returns the reports that the site would give if nodes were down.
func (r reports) excludeNodes(nodes []ids.NodeID) reports {
	isExcluded := func(node ids.NodeID) bool { return slices.Contains(nodes, node) }
	r.repliedNodes = slices.DeleteFunc(slices.Clone(r.repliedNodes), isExcluded)
	r.files, r.ledGroups = maps.Clone(r.files), maps.Clone(r.ledGroups)
	maps.DeleteFunc(r.files, func(replica fileReplica, _ *FileProgressRecord) bool { return isExcluded(replica.node) })
	for id, group := range r.ledGroups {
		currentVoters := slices.DeleteFunc(slices.Clone(group.CurrentVoters), func(node uint32) bool { return isExcluded(ids.NodeID(node)) })
		r.ledGroups[id] = &LedGroup{Voters: group.Voters, CurrentVoters: currentVoters}
	}
	return r
}

// findRouteHazards returns the hazards of a stop if lostRouteNodes count as down. One of those may itself stop, so that it can be repaired.
func findRouteHazards(current *Map, node ids.NodeID, collected reports, lostRouteNodes []ids.NodeID) []string {
	if len(lostRouteNodes) == 0 || slices.Contains(lostRouteNodes, node) || !slices.Contains(collected.repliedNodes, node) {
		return nil
	}
	reasons := findStopHazards(current, node, collected.excludeNodes(lostRouteNodes))
	if len(reasons) == 0 {
		return nil
	}
	return slices.Insert(reasons, 0, fmt.Sprintf("nodes %v have lost their route to a site or to the witness, and count as down; restore it first", lostRouteNodes))
}

// checkRoutesRemain fails if most members would lack a route once node and the other decommissioning members are removed.
func (r *MapRecord) checkRoutesRemain(node ids.NodeID, lostRouteNodes []ids.NodeID) error {
	active := r.listActiveMembers()
	if !slices.Contains(active, node) || slices.Contains(lostRouteNodes, node) || !isMajority(countNodesIn(active, lostRouteNodes), len(active)-1) {
		return nil
	}
	return problem.Errorf(problem.InvalidTransition,
		"nodes %v have no route to a site or to the witness, and would be the majority without node %s; restore their routes first", lostRouteNodes, node)
}

// listUnusableNodes returns the nodes that are up, but get a replica only if an eviction needs them: those with a lost route, and those that have not
// reported their routes, as a new node cannot before its admission. It is empty if the others are too few to hold a group.
func (input repairInput) listUnusableNodes() []ids.NodeID {
	nodes := slices.DeleteFunc(slices.Clone(input.reports.askedNodes), func(node ids.NodeID) bool {
		return slices.Contains(input.reports.repliedNodes, node) && !slices.Contains(input.lostRouteNodes, node)
	})
	if len(input.upNodes)-len(nodes) < config.MinNodesPerSite {
		return nil
	}
	return nodes
}

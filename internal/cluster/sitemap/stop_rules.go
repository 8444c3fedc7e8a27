package sitemap

import (
	"fmt"
	"maps"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

const (
	// minRemainingCopies is the number of current copies that a planned stop must leave.
	minRemainingCopies = 2
	// maxExampleCount is the number of groups that one reason names.
	maxExampleCount = 5
)

const hazardUnmergedData = "the node has quarantined replicas or stray files that may be the only copies; wait until they are merged, which may need the other site"

// findStopHazards returns one sentence per kind of group and hazard, in a fixed order.
func findStopHazards(current *Map, node ids.NodeID, collected reports) (reasons []string) {
	if hazard := findMajorityHazard(current, node, collected); hazard != "" {
		reasons = append(reasons, hazard)
	}
	if collected.hasUnmergedData[node] {
		reasons = append(reasons, hazardUnmergedData)
	} else if slices.Contains(collected.askedNodes, node) && !slices.Contains(collected.repliedNodes, node) {
		reasons = append(reasons, "the node is up, but did not report whether it has the only copies of any data")
	}
	shards, fileGroups := map[string][]int{}, map[string][]int{}
	for id, group := range current.record.iterateGroups() {
		switch hazard := findRaftHazard(group, node, collected.ledGroups[uint32(id)], collected.isFull); {
		case hazard == "":
		case id == GroupID:
			reasons = append(reasons, "the site map "+hazard)
		default:
			shards[hazard] = append(shards[hazard], int(id))
		}
	}
	for index := range current.files.Groups {
		if hazard := findFileHazard(ids.FileGroup(index), &current.files.Groups[index], node, collected); hazard != "" {
			fileGroups[hazard] = append(fileGroups[hazard], index)
		}
	}
	return slices.Concat(reasons, describeHazards("shards", shards), describeHazards("file groups", fileGroups))
}

// findMajorityHazard returns "" if most members run without node, or node is down. A site needs that majority to
// serve and to find its peer gone, even if the other members hold no replica.
func findMajorityHazard(current *Map, node ids.NodeID, collected reports) string {
	remainingCount := len(slices.DeleteFunc(slices.Clone(collected.repliedNodes), func(other ids.NodeID) bool { return other == node }))
	if !slices.Contains(collected.askedNodes, node) || isMajority(remainingCount, len(current.nodes)) {
		return ""
	}
	return fmt.Sprintf("only %d of the site's %d members would run, which is no majority; start or decommission those that are down", remainingCount, len(current.nodes))
}

func describeHazards(kind string, hazards map[string][]int) (reasons []string) {
	for _, hazard := range slices.Sorted(maps.Keys(hazards)) {
		groups := hazards[hazard]
		reasons = append(reasons, fmt.Sprintf("%d of the %s, including %v, %s", len(groups), kind, groups[:min(len(groups), maxExampleCount)], hazard))
	}
	return reasons
}

// findRaftHazard returns "" if the group does not depend on node. leader is nil if none has reported.
func findRaftHazard(group *GroupRecord, node ids.NodeID, leader *LedGroup, isFull map[ids.NodeID]bool) string {
	switch {
	case !slices.Contains(group.getNodes(), node) && !slices.Contains(leader.GetVoters(), uint32(node)):
		return ""
	case leader == nil:
		return "had no leader that answered"
	}
	remaining := slices.DeleteFunc(convertNodes[ids.NodeID](leader.CurrentVoters), func(voter ids.NodeID) bool { return voter == node })
	if len(remaining) < minRemainingCopies || !isMajority(len(remaining), len(leader.Voters)) {
		return "would have no quorum of current replicas"
	}
	// A departing replica can be removed at any moment, so the target must do without it.
	if !isMajority(countNodesIn(remaining, group.getTargetNodes()), len(group.Replicas)) {
		return "would have no quorum after the move that is in progress"
	}
	// A replica on a full disk is current until its group's next write. A full node may stop, as in findFileHazard.
	writable := slices.DeleteFunc(remaining, func(voter ids.NodeID) bool { return isFull[voter] })
	if !isFull[node] && slices.Contains(leader.CurrentVoters, uint32(node)) && !isMajority(len(writable), len(leader.Voters)) {
		return "would have no quorum of nodes with disk space; free space on the full nodes first"
	}
	return ""
}

// findFileHazard returns "" if the group has enough current replicas without node.
func findFileHazard(id ids.FileGroup, group *placement.FileGroup, node ids.NodeID, collected reports) string {
	if !slices.Contains(group.GetMembers(), node) {
		return ""
	}
	currentCount := 0
	for _, replica := range placement.GetReplicas(group.Nodes) {
		if replica != node && collected.findProgress(id, group.Version, replica).GetIsCurrent() {
			currentCount++
		}
	}
	if currentCount < minRemainingCopies {
		return fmt.Sprintf("would have fewer than %d current copies", minRemainingCopies)
	}
	// A full node may stop in any case, so that its disk can be enlarged.
	writable := slices.DeleteFunc(slices.Clone(group.Nodes), func(other ids.NodeID) bool {
		return collected.isFull[other] || !slices.Contains(collected.repliedNodes, other)
	})
	if slices.Contains(writable, node) && len(writable) <= placement.FileWriteQuorum {
		return fmt.Sprintf("would have fewer than %d nodes with disk space; free space on the full nodes first", placement.FileWriteQuorum)
	}
	return ""
}

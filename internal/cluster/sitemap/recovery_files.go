package sitemap

import (
	"fmt"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/domain/placement"
)

// giveUpRemovedMembers ends the wait of file moves for the members of a restored map that roster has removed. No process
// admits such a node again. Its decommission moved its files to the nodes of roster, so those must be up to report them as misplaced files.
func (r *MapRecord) giveUpRemovedMembers(roster membership.Roster, upNodes []ids.NodeID) (hasChanged bool) {
	if !areAllIn(roster.GetNodeIDs(), upNodes) {
		return false
	}
	for _, node := range roster.Removed {
		if member := r.findMember(node); member.GetIsDecommissioning() && !member.AreFilesGivenUp && !slices.Contains(upNodes, node) {
			member.AreFilesGivenUp, hasChanged = true, true
		}
	}
	return hasChanged
}

// findFileQuorumWait returns "" if every file group has placement.FileWriteQuorum nodes in upNodes.
func findFileQuorumWait(files *placement.Files, upNodes []ids.NodeID) string {
	var downNodes []ids.NodeID
	groupCount := 0
	for _, group := range files.Groups {
		if countNodesIn(group.Nodes, upNodes) < placement.GetFileWriteQuorum(len(group.Nodes)) {
			groupCount++
			downNodes = append(downNodes, group.Nodes...)
		}
	}
	if groupCount == 0 {
		return ""
	}
	downNodes = slices.DeleteFunc(downNodes, func(node ids.NodeID) bool { return slices.Contains(upNodes, node) })
	slices.Sort(downNodes)
	return fmt.Sprintf("%d file groups accept no upload until they have moved off nodes %v; if none moves, start all members, "+
		"or replace each lost one with `serafin node add` and `serafin node decommission --confirm-data-loss`", groupCount, slices.Compact(downNodes))
}

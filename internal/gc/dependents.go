package gc

// A file that is the base of a derived copy stays, even if no envelope references it. The copy may be in
// any file group, so a round asks all nodes of its site.

import (
	"fmt"
	"slices"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/placement"
)

// retainBases marks the files that have a dependent, or that may have one which no node has reported.
func retainBases(site site, lists *placement.Files, keys []ids.FileKey, files []fileCopies, epoch uint64) {
	var indexes []int
	var possibleBases []ids.FileKey
	for index := range files {
		if files[index].mayBeBase && !files[index].isRetained() {
			indexes, possibleBases = append(indexes, index), append(possibleBases, keys[index])
		}
	}
	if len(indexes) == 0 {
		return
	}
	hasDependent, isComplete := findDependents(site, lists, possibleBases, epoch)
	for position, index := range indexes {
		if hasDependent[position] || !isComplete {
			files[index].retainedCount++
		}
	}
}

func findDependents(site site, lists *placement.Files, keys []ids.FileKey, epoch uint64) (hasDependent []bool, isComplete bool) {
	requests, reports := map[ids.NodeID]*Request{}, map[ids.NodeID]*DependentReport{}
	for _, node := range site.getNodes() {
		requests[node] = &Request{Action: Action_ACTION_FIND_DEPENDENTS, FileKeys: ids.JoinFileKeys(keys), Epoch: epoch, PlacementVersion: lists.Version}
	}
	hasDependent = make([]bool, len(keys))
	for node, reply := range site.callNodes(requests) {
		if len(reply.GetDependents().GetHasDependent()) != len(keys) {
			continue
		}
		reports[node] = reply.Dependents
		for index, isReported := range reply.Dependents.HasDependent {
			hasDependent[index] = hasDependent[index] || isReported
		}
	}
	for group := range lists.Groups {
		if !isGroupReported(group, lists.Groups[group].GetMembers(), reports) {
			return hasDependent, false
		}
	}
	return hasDependent, true
}

// isGroupReported reports whether each acknowledged file of a group has a copy on a node that has listed
// all its copies. One member may be down or have an incomplete index, if all that answer have settled the group.
func isGroupReported(group int, members []ids.NodeID, reports map[ids.NodeID]*DependentReport) bool {
	missing := slices.DeleteFunc(slices.Clone(members), func(node ids.NodeID) bool { return reports[node].GetIsIndexComplete() })
	if len(missing) == 0 || len(missing) > min(maxSilentNodes, len(members)-1) {
		return len(missing) == 0
	}
	return !slices.ContainsFunc(members, func(node ids.NodeID) bool {
		report := reports[node]
		if report == nil {
			return false
		}
		// A node that is only slow may still be the second holder of new files.
		mayBeSlow := reports[missing[0]] == nil && !slices.Contains(report.DownNodes, uint32(missing[0]))
		return mayBeSlow || group >= len(report.IsGroupSettled) || !report.IsGroupSettled[group]
	})
}

// reportDependents reads the epoch and the state of the groups first: both vouch for the listing that follows.
func (r *replica) reportDependents(request *Request, keys []ids.FileKey) (*Reply, error) {
	if epoch := r.getEpoch(); epoch < request.Epoch {
		return nil, fmt.Errorf("request has epoch %d, but the node still pins bases at epoch %d", request.Epoch, epoch)
	}
	report := &DependentReport{IsIndexComplete: r.store.IsIndexComplete()}
	isSettled, downNodes := r.store.FindSettledGroups()
	if request.PlacementVersion == r.getPlacementVersion() {
		report.IsGroupSettled = isSettled
	}
	for _, node := range downNodes {
		report.DownNodes = append(report.DownNodes, uint32(node))
	}
	for _, key := range keys {
		dependents, err := r.store.ListDependents(key, 1)
		if err != nil {
			return nil, err
		}
		report.HasDependent = append(report.HasDependent, len(dependents) > 0)
	}
	return &Reply{Dependents: report}, nil
}

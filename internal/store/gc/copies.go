package gc

import (
	"maps"
	"math"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// maxSilentNodes is below the write quorum, so one of the nodes that answer has the latest upload time.
const maxSilentNodes = 1

// fileCopies holds the answers of the nodes in one file's list.
type fileCopies struct {
	nodeCount, absentCount, retainedCount int
	// These count FILE_STATE_EXPIRED and FILE_STATE_REPAIRED, without the substitutes.
	expiredReplicaCount, repairedReplicaCount int
	deletableNodes, repairedNodes             []ids.NodeID
}

// isRetained reports whether a node keeps the file, or too few have answered to rule that out.
func (f *fileCopies) isRetained() bool {
	return f.retainedCount > 0 || f.getSilentCount() > maxSilentNodes || len(f.repairedNodes) > 0 && f.mayRepairHideUpload()
}

// mayRepairHideUpload reports whether a repaired copy may stand for an upload inside the grace period. Such an upload has
// reached a second node, and an absent, unconfirmed or repaired copy on a replica may be all that is left of that.
func (f *fileCopies) mayRepairHideUpload() bool {
	return f.getSilentCount() > 0 || len(f.repairedNodes) > 1 || f.expiredReplicaCount+f.repairedReplicaCount < placement.FileCopyCount
}

func (f *fileCopies) getSilentCount() int {
	return f.nodeCount - f.absentCount - f.retainedCount - len(f.deletableNodes) - len(f.repairedNodes)
}

// checkCopies asks the replicas and substitutes of each file whether they would delete it at epoch.
// A file whose group is moving is retained.
func checkCopies(site site, lists *placement.Files, keys []ids.FileKey, epoch uint64, ignoresRepairTime bool) ([]fileCopies, error) {
	files, targets := make([]fileCopies, len(keys)), map[ids.NodeID][]int{}
	for index, key := range keys {
		group := &lists.Groups[key.GetGroup()]
		if files[index].nodeCount = len(group.Nodes); group.IsMoving() {
			files[index].retainedCount++
			continue
		}
		for _, node := range group.Nodes {
			targets[node] = append(targets[node], index)
		}
	}
	return files, callForFiles(site, keys, targets, func(ids.NodeID) *Request {
		return &Request{Action: Action_ACTION_CHECK, Epoch: epoch, PlacementVersion: lists.Version, IgnoresRepairTime: ignoresRepairTime}
	}, func(node ids.NodeID, index int, state FileState) {
		isReplica := slices.Contains(placement.GetReplicas(lists.Groups[keys[index].GetGroup()].Nodes), node)
		switch file := &files[index]; state {
		case FileState_FILE_STATE_ABSENT:
			file.absentCount++
		case FileState_FILE_STATE_DELETABLE:
			file.deletableNodes = append(file.deletableNodes, node)
		case FileState_FILE_STATE_EXPIRED:
			if file.deletableNodes = append(file.deletableNodes, node); isReplica {
				file.expiredReplicaCount++
			}
		case FileState_FILE_STATE_REPAIRED:
			if file.repairedNodes = append(file.repairedNodes, node); isReplica {
				file.repairedReplicaCount++
			}
		default:
			file.retainedCount++
		}
	})
}

// findRetained serves a round of the peer site. It reports for each file whether it may be inside the
// grace period at this site. Pins do not count, since each site protects its own references.
func findRetained(site site, keys []ids.FileKey, ignoresRepairTime bool) (isRetained []bool, err error) {
	files, err := checkCopies(site, site.getPlacement(), keys, math.MaxUint64, ignoresRepairTime)
	for _, file := range files {
		isRetained = append(isRetained, file.isRetained())
	}
	return isRetained, err
}

// callForFiles sends each node of targets one request for the keys at its indexes, and passes each
// state in the replies to useState.
func callForFiles(site site, keys []ids.FileKey, targets map[ids.NodeID][]int,
	newRequest func(ids.NodeID) *Request, useState func(node ids.NodeID, index int, state FileState),
) error {
	requests := map[ids.NodeID]*Request{}
	for node, indexes := range targets {
		requests[node] = newRequest(node)
		for _, index := range indexes {
			requests[node].FileKeys = append(requests[node].FileKeys, keys[index][:]...)
		}
	}
	replies := site.callNodes(requests)
	for _, node := range slices.Sorted(maps.Keys(targets)) {
		if replies[node].GetIsPlacementChanged() {
			return errPlacementChanged
		}
		if states := replies[node].GetStates(); len(states) == len(targets[node]) {
			for position, state := range states {
				useState(node, targets[node][position], state)
			}
		}
	}
	return nil
}

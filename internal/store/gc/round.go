// Package gc deletes the files of a site that no envelope references, and evicts those that its archive holds.
// docs/files.md has the rules.
//
// round.go, sources.go, references.go, copies.go, eviction.go and replica.go hold the decisions. They have no I/O, goroutine or
// wall clock, so a simulation can run them under any schedule. service.go and needs.go connect them to a node.
package gc

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/records/shard"
)

var errPlacementChanged = errors.New("the file placement has changed")

// site is all that a round can do. The calls block, and their results lack each recipient that failed,
// refused or timed out. A request without a reply may still take effect at any later time.
type site interface {
	getNodes() []ids.NodeID
	getPlacement() *placement.Files
	// hasExtendedRules is false before cluster version 5, when a silent node would later serve its copy of a deleted file.
	hasExtendedRules() bool
	// commitEpoch returns an epoch above every one that the site has used.
	commitEpoch() (uint64, error)
	callNodes(map[ids.NodeID]*Request) map[ids.NodeID]*Reply
	callShards(map[ids.Shard]*shard.CleanupRequest) map[ids.Shard]*shard.CleanupReply
	// checkPeerSite returns the result of findRetained at the peer site.
	checkPeerSite(keys []ids.FileKey, ignoresRepairTime bool) (isRetained []bool, err error)
	// searchPeerSite returns the result of searchSite at the peer site.
	searchPeerSite(keys []ids.FileKey) (*Reply, error)
}

// roundTotals counts files. A file that several batches contain is counted in each.
type roundTotals struct{ candidateCount, deletedCount, evictedCount, postponedCount int }

// round is one pass over the candidates that are due at its start. Any number may run at once.
type round struct {
	site            site
	self            ids.NodeID
	shardCount      int
	deleteBatchSize int
	placement       *placement.Files
	sources         *sources
	// epoch is 0 until the round has found a candidate, so an idle site commits no epochs.
	epoch uint64
	// isEpochAtShards means that every shard has committed epoch.
	isEpochAtShards bool
	// hasArchiveFailed postpones the round's further evictions.
	hasArchiveFailed bool
	totals           roundTotals
}

// runRound returns nil if the round completed. After an error, the unsettled candidates stay queued.
func runRound(site site, self ids.NodeID, shardCount, deleteBatchSize int) (roundTotals, error) {
	r := &round{site: site, self: self, shardCount: shardCount, deleteBatchSize: deleteBatchSize, placement: site.getPlacement()}
	r.sources = newSources(site, site.getNodes(), shardCount)
	for r.sources.hasMore() {
		candidates, err := r.sources.readBatch()
		if err != nil {
			return r.totals, err
		}
		for part := range slices.Chunk(candidates, maxBatchKeys) {
			if err := r.settleCandidates(part); err != nil {
				return r.totals, err
			}
		}
	}
	return r.totals, nil
}

// settleCandidates returns nil once each file is referenced, deleted from all its nodes, or queued again.
func (r *round) settleCandidates(candidates []ids.FileKey) (err error) {
	if r.epoch == 0 {
		if r.epoch, err = r.site.commitEpoch(); err != nil {
			return err
		}
	}
	r.totals.candidateCount += len(candidates)
	found, err := r.findNeeds(candidates, false)
	if err != nil {
		return err
	}
	r.confirmCopies(selectKeys(candidates, found.Needs, FileNeed_FILE_NEED_HOT))
	if err := r.removeFiles(selectKeys(candidates, found.Needs, FileNeed_FILE_NEED_NONE), r.deleteFiles); err != nil {
		return err
	}
	return r.removeFiles(selectKeys(candidates, found.Needs, FileNeed_FILE_NEED_BUNDLE), r.evictFiles)
}

// removeFiles passes keys to removeBatch in batches, and postpones those that it returns.
func (r *round) removeFiles(keys []ids.FileKey, removeBatch func([]ids.FileKey) ([]ids.FileKey, error)) error {
	for batch := range slices.Chunk(keys, r.deleteBatchSize) {
		remaining, err := removeBatch(batch)
		if err != nil {
			return err
		}
		if err := r.postponeFiles(remaining); err != nil {
			return err
		}
	}
	return nil
}

// confirmCopies confirms the copies of the ascending neededKeys, so that their downloads stop asking the peer site and the shards.
func (r *round) confirmCopies(neededKeys []ids.FileKey) {
	requests := map[ids.NodeID]*Request{}
	for node, keys := range r.sources.unconfirmedKeys {
		keys = slices.DeleteFunc(slices.Clone(keys), func(key ids.FileKey) bool {
			_, isNeeded := slices.BinarySearchFunc(neededKeys, key, ids.CompareFileKeys)
			return !isNeeded
		})
		if len(keys) > 0 {
			requests[node] = &Request{Action: Action_ACTION_CONFIRM, FileKeys: ids.JoinFileKeys(keys)}
		}
	}
	if len(requests) == 0 {
		return
	}
	// A node that fails keeps its page of candidates for a later round.
	replies := r.site.callNodes(requests)
	maps.DeleteFunc(r.sources.nodeRequests, func(node ids.NodeID, _ *Request) bool { return requests[node] != nil && replies[node] == nil })
}

func newShardError(id ids.Shard) error {
	return fmt.Errorf("shard %d did not answer, or is not in sync with the peer site", id)
}

// deleteFiles deletes unreferenced files, and returns those that a node may still hold.
func (r *round) deleteFiles(keys []ids.FileKey) (remaining []ids.FileKey, err error) {
	return r.deleteCopies(keys, Action_ACTION_DELETE, &r.totals.deletedCount)
}

// deleteCopies adds the number of files whose last copies action has deleted to fileCount.
func (r *round) deleteCopies(keys []ids.FileKey, action Action, fileCount *int) (remaining []ids.FileKey, err error) {
	if r.site.getPlacement().Version != r.placement.Version {
		return nil, errPlacementChanged
	}
	// An eviction has no deadline, and that of a recently repaired copy would make its node repeat an erasure pass.
	ignoresRepairTime := action == Action_ACTION_DELETE
	// A node that has missed a renewal or a pin would delete its copy, and repair would copy it back.
	files, err := checkCopies(r.site, r.placement, keys, r.epoch, ignoresRepairTime)
	if err != nil {
		return nil, err
	}
	// The peer's upload time counts too: an upload during an outage renews only one site's.
	isRetainedAtPeer, err := r.site.checkPeerSite(keys, ignoresRepairTime)
	if err != nil {
		return nil, err
	}
	isListed := func(node ids.NodeID, index int) bool {
		return slices.Contains(r.placement.Groups[keys[index].GetGroup()].Nodes, node)
	}
	targets, repairedTargets := map[ids.NodeID][]int{}, map[ids.NodeID][]int{}
	for index, file := range files {
		if !file.isRetained() && !isRetainedAtPeer[index] && (file.getSilentCount() == 0 || r.site.hasExtendedRules()) {
			for _, node := range file.deletableNodes {
				targets[node] = append(targets[node], index)
			}
			for _, node := range file.repairedNodes {
				repairedTargets[node] = append(repairedTargets[node], index)
			}
			// A node outside the list hands off an intact copy, which it cannot do with a damaged one.
			for _, node := range r.sources.damagedHolders[keys[index]] {
				if action == Action_ACTION_DELETE && !isListed(node, index) {
					targets[node] = append(targets[node], index)
				}
			}
		}
	}
	deletedCounts := make([]int, len(keys))
	sendDeletes := func(targets map[ids.NodeID][]int, isRepaired bool) error {
		return callForFiles(r.site, keys, targets, func(node ids.NodeID) *Request {
			return &Request{Action: action, Epoch: r.epoch, StartId: r.sources.startIDs[node], PlacementVersion: r.placement.Version, IgnoresRepairTime: isRepaired}
		}, func(node ids.NodeID, index int, state FileState) {
			if state == FileState_FILE_STATE_ABSENT && isListed(node, index) {
				deletedCounts[index]++
			}
		})
	}
	// A repaired copy goes first, because only the other copies show that its grace period has ended.
	if len(repairedTargets) > 0 {
		err = sendDeletes(repairedTargets, true)
	}
	if err == nil {
		err = sendDeletes(targets, false)
	}
	for index, file := range files {
		if file.absentCount+deletedCounts[index] < file.nodeCount {
			remaining = append(remaining, keys[index])
		} else if deletedCounts[index] > 0 {
			*fileCount++
		}
	}
	return remaining, err
}

// postponeFiles moves candidates to the end of this node's queue, so that they hold up no source.
func (r *round) postponeFiles(keys []ids.FileKey) error {
	if len(keys) == 0 {
		return nil
	}
	replies := r.site.callNodes(map[ids.NodeID]*Request{r.self: {Action: Action_ACTION_POSTPONE, FileKeys: ids.JoinFileKeys(keys)}})
	if replies[r.self] == nil {
		return fmt.Errorf("node %s did not queue %d postponed candidates", r.self, len(keys))
	}
	r.totals.postponedCount += len(keys)
	return nil
}

package blob

// A node that holds files of a group without being its replica, as a substitute or a former member,
// copies them to the replicas and then deletes its own copies.

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/net/transport"
)

// evictionDelay lies between the first sight of a file on all replicas and the deletion of a surplus
// copy. It exceeds queryTimeout, so no query can miss the file first on a replica and then here.
const evictionDelay = queryTimeout + 500*time.Millisecond

// handoff holds the files of one group that were seen on all replicas.
type handoff struct {
	replicas         []ids.NodeID
	files            []ids.FileInfo
	confirmationTime time.Time
}

// handOffGroups reports whether this node holds surplus copies. While a replica is down they are the
// third copy, and stay. So do the copies of a group that moves.
func (r *Repairer) handOffGroups(ctx context.Context) (hasWork bool) {
	var groups []ids.FileGroup
	var handoffs []handoff
	sent, current := r.getStamp()
	for group := range ids.FileGroup(ids.FileGroupCount) {
		replicas := placement.GetReplicas(current.Groups[group].Nodes)
		if current.Groups[group].IsMoving() || slices.Contains(replicas, r.self) || r.options.Packs.GetGroupSummary(group).FileCount == 0 {
			delete(r.handoffs, group)
			continue
		}
		hasWork = true
		previous := r.handoffs[group]
		if !slices.Equal(previous.replicas, replicas) {
			previous = handoff{replicas: replicas}
		}
		isWaiting := len(previous.files) > 0 && time.Since(previous.confirmationTime) < evictionDelay
		// A copy that may be restored cannot pass on its proof of an upload.
		if !isWaiting && !r.options.Packs.IsRestoreSuspected() && !slices.ContainsFunc(replicas, r.links.IsSuspect) {
			groups, handoffs = append(groups, group), append(handoffs, previous)
		}
	}
	forEachGroup(ctx, rand.Perm(len(groups)), func(index int) {
		if err := r.handOffGroup(ctx, groups[index], &handoffs[index], sent); err != nil {
			slog.Debug("file handoff failed", "group", groups[index], "error", err)
		}
	})
	for index, group := range groups {
		r.handoffs[group] = handoffs[index]
	}
	return hasWork
}

// handOffGroup deletes the files of state that the replicas still hold, and hands off the next batch.
func (r *Repairer) handOffGroup(ctx context.Context, group ids.FileGroup, state *handoff, sent stamp) error {
	candidates := state.files
	state.files = nil
	// A copy that is found damaged here fails the pin below, and is handed off again.
	verifiedCounts := r.countVerifiedCopies(ctx, state.replicas, candidates, sent)
	locations, err := r.quorum.collectEvidence(ctx, getKeys(candidates))
	if err != nil {
		return err
	}
	pushTime, origins := r.options.Packs.GetTime(), newOriginTable(getKeys(candidates), locations)
	if err := r.pushUploadTimes(ctx, state.replicas, candidates, origins); err != nil {
		return err
	}
	// A running query may have seen an origin that the renewal has just strengthened, and then needs this node's copy.
	candidates = selectFiles(candidates, locations, func(found *location) bool {
		return found.evidence.weakestOrigin <= found.getExistence().getCopyOrigin()
	})
	// The pins come second, because a replica ignores the upload time of a file that it has just deleted.
	evictable, vanished, err := r.pinOnReplicas(ctx, state.replicas, candidates, sent)
	if err != nil {
		return err
	}
	evictable = slices.DeleteFunc(evictable, func(file ids.FileInfo) bool { return verifiedCounts[file.Key] < len(state.replicas) })
	for _, file := range slices.Concat(evictable, r.selectCollectedMisplacedFiles(ctx, state.replicas, vanished)) {
		// A pin at a later epoch or a later upload has not been passed on to the replicas, and keeps the copy for now.
		if err := r.local.deleteLocal(file.Key, sent.epoch+1, pushTime); err != nil {
			return err
		}
	}
	keys := getGroupRange(group)
	files, err := r.options.Packs.List(keys.start, keys.end, maxBatchFiles)
	if err != nil {
		return err
	}
	confirmed, missing, err := r.pinOnReplicas(ctx, state.replicas, files, sent)
	if err != nil {
		return err
	}
	if len(missing) == 0 {
		state.files, state.confirmationTime = confirmed, time.Now()
	}
	selected, err := r.selectHandoffFiles(ctx, group, state.replicas, missing)
	if err != nil {
		return err
	}
	if err := r.handOffFiles(ctx, state.replicas, selected); err != nil || len(missing) == 0 {
		return err
	}
	// With a short grace period, cleanup can delete the new copies before the next round.
	if _, missing, err = r.pinOnReplicas(ctx, state.replicas, missing, sent); err == nil && len(missing) == 0 {
		state.files, state.confirmationTime = files, time.Now()
	}
	return err
}

// handOffFiles asks for the proofs of each batch directly before its writes, because cleanup goes on during the earlier batches.
func (r *Repairer) handOffFiles(ctx context.Context, replicas []ids.NodeID, files []ids.FileInfo) error {
	for _, batch := range splitBatches(files) {
		err := r.runThrottled(ctx, func() error {
			proven, err := r.handOffUnprovenFiles(ctx, replicas, batch)
			if len(proven) > 0 && r.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
				// The first search keeps deleted files from being reported as pending. The write relies on the second.
				keys := getKeys(proven)
				r.local.pendingProofs.addProofs(keys)
				// A query can ask the replicas before the write, and this node after it.
				defer func() { time.AfterFunc(evictionDelay, func() { r.local.pendingProofs.removeProofs(keys) }) }()
				proven, err = r.handOffUnprovenFiles(ctx, replicas, proven)
			}
			if len(proven) > 0 {
				r.backlog.copyBatchToSite(ctx, proven, r.pullFromSelf) // The next round finds the files that failed.
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// selectCollectedMisplacedFiles takes files that were seen on all replicas, and returns those that cleanup has since deleted on all of
// them. A further handoff would only be deleted again. A member keeps its copies, which count for a pin and which cleanup deletes itself.
func (r *Repairer) selectCollectedMisplacedFiles(ctx context.Context, replicas []ids.NodeID, files []ids.FileInfo) []ids.FileInfo {
	return slices.DeleteFunc(files, func(file ids.FileInfo) bool {
		return !r.downloader.wasCollectedOn(ctx, replicas, len(replicas), file.Key) || isMember(&r.options.GetPlacement().Groups[file.Key.GetGroup()], r.self)
	})
}

func (r *Repairer) pullFromSelf(ctx context.Context, reads []*chunkRead) error {
	return r.quorum.readFromNode(ctx, r.self, transport.ChannelBulkBacklog, reads)
}

// pinOnReplicas splits files into those that all replicas hold, and the others.
func (r *Repairer) pinOnReplicas(ctx context.Context, replicas []ids.NodeID, files []ids.FileInfo, sent stamp) (confirmed, missing []ids.FileInfo, err error) {
	confirmed = files
	for _, node := range replicas {
		if len(confirmed) == 0 {
			break
		}
		answers, err := r.quorum.callLookup(ctx, node, transport.ChannelBulkBacklog, lookup{mode: modePin, stamp: sent, keys: getKeys(confirmed)})
		if err != nil {
			return nil, nil, err
		}
		if slices.Contains(answers, answerOtherPlacement) {
			return nil, nil, errPlacementChanged
		}
		candidates := confirmed
		confirmed = nil
		for index, file := range candidates {
			if answers[index].isHeld() {
				confirmed = append(confirmed, file)
			} else {
				missing = append(missing, file)
			}
		}
	}
	return confirmed, missing, nil
}

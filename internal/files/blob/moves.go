package blob

// In each phase of a move, a target replica copies from every other member of the group what it lacks.
// The site map ends the phase when GetProgress of all target replicas says so.

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/net/transport"
)

const (
	// minMoveInterval and maxMoveInterval bound the pause after a round, which doubles while nothing advances.
	minMoveInterval = 10 * time.Millisecond
	maxMoveInterval = time.Second
)

// copyPass is what remains of one group's phase on this node.
type copyPass struct {
	group     ids.FileGroup
	placement *placement.FileGroup
	sources   []ids.NodeID
}

func (r *Repairer) runMoves(ctx context.Context) {
	for interval := minMoveInterval; ; interval = min(2*interval, maxMoveInterval) {
		var retry <-chan time.Time
		areFormerCopiesMarked := r.unconfirmFormerCopies(ctx)
		if passes := r.planCopyPasses(); len(passes) > 0 || !areFormerCopiesMarked {
			if r.runCopyPasses(ctx, slices.DeleteFunc(passes, func(pass copyPass) bool { return r.groups.getState(pass.group).hasFormerCopies })) {
				interval = minMoveInterval
			}
			retry = time.After(interval)
		}
		select {
		case <-retry:
		case <-r.placementChanged:
			interval = minMoveInterval
		case <-ctx.Done():
			return
		}
	}
}

func (r *Repairer) planCopyPasses() (passes []copyPass) {
	for index, group := range r.options.GetPlacement().Groups {
		if !group.IsMoving() {
			continue
		}
		state := r.groups.getState(ids.FileGroup(index))
		if sources := state.getUncopiedSources(r.self); len(sources) > 0 {
			passes = append(passes, copyPass{ids.FileGroup(index), state.placement, sources})
		}
	}
	return passes
}

// runCopyPasses reports whether it found a source that it could compare with.
func (r *Repairer) runCopyPasses(ctx context.Context, passes []copyPass) (hasAdvanced bool) {
	plan := map[ids.NodeID][]ids.FileGroup{}
	for _, pass := range passes {
		for _, source := range pass.sources {
			if !r.links.IsSuspect(source) {
				plan[source] = append(plan[source], pass.group)
			}
		}
	}
	samples := r.sampleGroups(ctx, transport.ChannelBulkBacklog, plan)
	var pulls []copyPass
	for _, pass := range passes {
		pull := copyPass{group: pass.group, placement: pass.placement}
		for _, source := range pass.sources {
			// Until a source has installed the phase, it can accept files that this pass would miss.
			found, isSampled := samples[sampleKey{source, pass.group}]
			if !isSampled || found.remote.PlacementVersion < pass.placement.Version {
				continue
			}
			hasAdvanced = true
			hasNothingNew := found.remote.hasSameFiles(found.local) && !slices.Contains(pass.placement.Former, source)
			if isJoining(pass.placement, source) || found.remote.FileCount == 0 || hasNothingNew {
				r.groups.recordCopy(pass.group, pass.placement.Version, source)
			} else {
				pull.sources = append(pull.sources, source)
			}
		}
		if len(pull.sources) > 0 {
			pulls = append(pulls, pull)
		}
	}
	forEachGroup(ctx, rand.Perm(len(pulls)), func(index int) { r.pullSources(ctx, pulls[index]) })
	return hasAdvanced
}

// pullSources starts at a random source, which supplies nearly all files. That spreads the reads.
func (r *Repairer) pullSources(ctx context.Context, pass copyPass) {
	for _, index := range rand.Perm(len(pass.sources)) {
		source := pass.sources[index]
		_, err := r.pullGroup(ctx, source, pass.group)
		if err == nil {
			err = r.pullUploadTimes(ctx, pass, source)
		}
		if err != nil {
			slog.Debug("copy of a moving file group failed", "group", pass.group, "source", source, "error", err)
			continue
		}
		r.groups.recordCopy(pass.group, pass.placement.Version, source)
	}
}

// isJoining reports whether node is a member of group that has not been sent any write yet.
func isJoining(group *placement.FileGroup, node ids.NodeID) bool {
	return slices.Contains(group.Next, node) && !slices.Contains(group.Nodes, node) && !slices.Contains(group.Former, node)
}

// getUncopiedSources is empty unless self is a target replica of a group that moves.
func (g *groupState) getUncopiedSources(self ids.NodeID) []ids.NodeID {
	if !g.placement.IsMoving() || !isReplica(g.placement.GetTarget(), self) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g.placement.GetMembers()), func(node ids.NodeID) bool {
		return node == self || slices.Contains(g.copiedFrom, node)
	})
}

// isInLastPass reports whether this replica has yet to copy from a live member, although it already takes writes.
func (t *groupTable) isInLastPass(state *groupState) bool {
	return state.placement.IsSwitched && len(state.placement.Next) == 0 && slices.ContainsFunc(state.getUncopiedSources(t.self), t.isUp)
}

func (t *groupTable) recordCopy(group ids.FileGroup, version uint64, source ids.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.refreshLocked(group); state.placement.Version == version {
		state.copiedFrom = append(slices.Clip(state.copiedFrom), source)
	}
}

// GetProgress describes the moving groups of which this node is a member, and
// with isComplete all others of which it is a replica.
func (r *Repairer) GetProgress(isComplete bool) (progress []placement.FileProgress) {
	for group := range ids.FileGroup(ids.FileGroupCount) {
		state := r.groups.getState(group)
		isDescribed := state.placement.IsMoving() && isMember(state.placement, r.self) || isComplete && isReplica(state.list, r.self)
		if !isDescribed {
			continue
		}
		// A second move that is announced before the last pass has ended leaves the outcome of that pass unknown.
		isIncomplete := state.placement.IsSwitched && len(state.placement.Next) > 0
		progress = append(progress, placement.FileProgress{
			Group: group, Version: state.placement.Version, CopiedFrom: state.copiedFrom,
			IsCurrent: r.groups.isCurrent(&state) && !isIncomplete, MayHaveLostCopies: !state.hasAuthority(),
		})
	}
	return progress
}

package blob

// Cleanup asks only the nodes of a group's list, so any number of other nodes may miss a delete. A node that joins a group
// therefore marks the copies that it already has as uncertain, before the move continues. Cleanup then confirms or deletes them.

import (
	"context"
	"log/slog"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

// unconfirmFormerCopies reports whether no group of this node has former copies left.
func (r *Repairer) unconfirmFormerCopies(ctx context.Context) (isComplete bool) {
	isComplete = true
	for group := range ids.FileGroup(ids.FileGroupCount) {
		state := r.groups.getState(group)
		if !state.hasFormerCopies || !isMember(state.placement, r.self) {
			continue
		}
		if err := r.unconfirmGroup(ctx, group); err != nil {
			slog.Debug("a move waits for the former copies of a group", "group", group, "error", err)
			isComplete = false
			continue
		}
		r.groups.clearFormerCopies(group, state.placement.Version)
	}
	return isComplete
}

// unconfirmGroup spares the uploads inside their grace period, which cleanup cannot have deleted.
func (r *Repairer) unconfirmGroup(ctx context.Context, group ids.FileGroup) error {
	packs := r.options.Packs
	for keys, hasMore := getGroupRange(group), r.hasOrigins(); hasMore && ctx.Err() == nil; {
		copies, err := packs.ListHeldCopies(keys.start, keys.end, comparisonPageSize)
		if err != nil {
			return err
		}
		hasMore = len(copies) == comparisonPageSize && keys.skipThrough(copies[len(copies)-1].Key)
		var former []pack.Copy
		for _, held := range copies {
			switch described := r.local.describeCopy(held.Info); {
			case described.grace == graceUnmeasured:
				return errAgeUnmeasured
			case described != recentUpload && held.StoredOrigin.IsConfirmed():
				former = append(former, held)
			}
		}
		if err := packs.UnconfirmCopies(former); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (t *groupTable) clearFormerCopies(group ids.FileGroup, version uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.refreshLocked(group); state.placement.Version == version {
		state.hasFormerCopies = false
	}
}

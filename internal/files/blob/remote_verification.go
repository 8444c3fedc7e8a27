package blob

import (
	"context"
	"slices"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

// CheckCopiesOf is CheckOwnCopies for a node of release 0.3, which reads a copy only when another node asks for it.
func (r *Repairer) CheckCopiesOf(node ids.NodeID, requestID uint64) (areVerified bool) {
	state, _ := r.remoteCopies.LoadOrStore(node, new(copyVerification))
	return r.checkVerification(state.(*copyVerification), requestID, func(ctx context.Context) error { return r.verifyCopiesOf(ctx, node) })
}

// verifyCopiesOf repeats a page until node has read each file that it lists. A damaged copy leaves the list. It fails only if ctx ends.
func (r *Repairer) verifyCopiesOf(ctx context.Context, node ids.NodeID) error {
	for group := range ids.FileGroup(ids.FileGroupCount) {
		for keys, hasMore := getGroupRange(group), true; hasMore; {
			sent, _ := r.getStamp()
			files, _, err := r.quorum.listFromNode(ctx, node, keys, maxBatchFiles, sent.placementVersion)
			counts := r.countVerifiedCopies(ctx, []ids.NodeID{node}, files, sent)
			if err == nil && !slices.ContainsFunc(files, func(file ids.FileInfo) bool { return counts[file.Key] == 0 }) {
				hasMore = len(files) == maxBatchFiles && keys.skipThrough(files[len(files)-1].Key)
			} else if err := clock.Sleep(ctx, restoreDelay); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

package blob

import (
	"context"
	"time"

	"serafin.example/store/internal/base/timing"
)

// maxEstimatedLag is the lag above which the error of its estimate costs more than the round trip of a confirmation.
const maxEstimatedLag = 150 * time.Millisecond

// maxOverlappedSize crosses a fast route within maxEstimatedLag, and bounds the gate's fetch if the transfer fails.
const maxOverlappedSize = 4 << 20

// CanOverlapStep reports whether the route to the peer site is fast enough that the step of a
// file over shard.MaxGatedSize need not wait for its confirmation. See journal/file-before-record.md.
func (u *Upload) CanOverlapStep() bool {
	return u.peerWrite != nil && u.Size <= maxOverlappedSize && u.peerLag <= maxEstimatedLag &&
		u.peerStream.HasFastRoute() && !u.peer.links.IsWriteStalled(u.peerStream.GetNode())
}

// WaitUntilNearlyAtPeer returns when a step with the file would wait only briefly at the peer's gate, where it
// delays its whole shard. Behind a long or stalled queue, that is when the file is confirmed. See journal/late-files.md.
func (u *Upload) WaitUntilNearlyAtPeer(ctx context.Context) error {
	if u.peerWrite == nil {
		u.pushIfPeerReturns()
		return nil
	}
	partner := u.peerStream.GetNode()
	waitCtx := ctx
	if u.peerLag <= maxEstimatedLag && !u.peer.links.IsWriteStalled(partner) {
		deadline := u.startTime.Add(u.peerLag)
		if time.Until(deadline) <= 0 {
			return nil
		}
		var cancel context.CancelFunc
		waitCtx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	defer timing.StartSpan(ctx).EndSpan(timing.StagePeerCopies, partner)
	_, _ = u.peerWrite.WaitForReply(waitCtx) // The resender repeats a write that has failed.
	return ctx.Err()
}

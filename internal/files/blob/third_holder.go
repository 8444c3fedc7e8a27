package blob

// Two nodes of a large site may fail at once. If they were the only holders of a step's file, the peer's gate would
// block the shard's log. So a new file is usable only once the peer site or a write quorum without the uploading node has it.
// That node is then the third holder: unless it fails, it completes the other transfers from memory. See journal/third-holder.md.

import (
	"context"
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/transfer"
)

// remoteCopies counts the copies of an upload on the other nodes of this site.
type remoteCopies struct {
	count atomic.Int32
	// firstHolder is the ids.NodeID of the first copy, or 0.
	firstHolder atomic.Uint32
	// reportQuorum may be nil.
	reportQuorum func()
}

func (c *remoteCopies) addCopy(node ids.NodeID) {
	c.firstHolder.CompareAndSwap(0, uint32(node))
	if c.count.Add(1) == writeQuorum && c.reportQuorum != nil {
		c.reportQuorum()
	}
}

// commitToThreeHolders is commitSink, and in a large site waits for the third holder. Meanwhile no request gets a pin of this node's copy.
func (u *Upload) commitToThreeHolders(ctx context.Context, site transfer.Sink, last iobuffer.Shared) (isNew bool, err error) {
	if placement.GetGroupSize(len(u.peer.options.GetSiteNodes())) < placement.LargeGroupSize {
		return commitSink(ctx, site, last)
	}
	if u.peer.pendingUploads.addFile(u.Key) {
		defer u.peer.pendingUploads.removeFile(u.Key)
	}
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	u.remoteCopies.reportQuorum = cancel
	if isNew, err = commitSink(ctx, site, last); err != nil || u.remoteCopies.count.Load() >= writeQuorum {
		return isNew, err
	}
	_ = u.waitForPeerInStage(waitCtx, timing.StageLocalCopies) // It fails only with waitCtx, or if the peer site and its gate are gone.
	return isNew, ctx.Err()
}

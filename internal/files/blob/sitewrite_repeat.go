package blob

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
)

// repeatAndUnlock writes the file again, after holder has refused it for its placement or the other nodes have
// failed. The repetition finds the copies of this write, so only this one can tell whether the file is new.
func (w *siteWrite) repeatAndUnlock(isMoved bool) {
	w.stopAndUnlock()
	failure := w.outcome.getError(w.order.length)
	err := w.quorum.startTask(func(ctx context.Context) {
		switch {
		case isMoved && w.quorum.waitForPlacement(ctx, w.key.GetGroup(), w.stamp, w.holder) != nil:
			w.reportResult(failure)
		case w.isRetained():
			file := w.retained.TakePrefix(w.retained.Size)
			defer file.Release()
			_, err := commitSink(ctx, w.quorum.openWriteWithOrigin(w.channel, w.key, w.origin), file)
			w.reportResult(err)
		default:
			w.reportResult(w.copyFromHolder(w.ctx))
		}
	})
	if err != nil {
		w.reportResult(failure)
	}
}

// copyFromHolder usually finds that enough of the nodes that have stored the file are still in its list.
func (w *siteWrite) copyFromHolder(ctx context.Context) error {
	locations, err := w.quorum.runQuery(ctx, queryOptions{mode: modePin, renewsUpload: w.origin == pack.OriginUpload, keys: []ids.FileKey{w.key}})
	if err != nil || locations[0].isDurable() {
		return err
	}
	readChunk := func(ctx context.Context, read *chunkRead) error {
		return w.quorum.readFromOnlyHolder(ctx, w.holder, read)
	}
	return w.quorum.downloader.copyLargeFile(ctx, ids.FileInfo{Key: w.key, Size: w.size}, readChunk, func() transfer.Sink {
		repetition := w.quorum.openWriteWithOrigin(w.channel, w.key, w.origin)
		repetition.isRepetition = true
		return &verifyingSink{repetition, newFileDigest()}
	})
}

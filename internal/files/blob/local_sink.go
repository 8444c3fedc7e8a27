package blob

import (
	"cmp"
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/files/pack"
)

// localSink is the transfer.Sink that writes to this node's pack store. A file of one chunk joins a group commit.
type localSink struct {
	local *LocalReplica
	writeHeader
	// uploadTime is zero for the time of the commit.
	uploadTime time.Time
	isRepair   bool
	pending    iobuffer.Sequence
	// writer is nil until the file exceeds one chunk.
	writer *pack.Writer
}

func (r *LocalReplica) newLocalSink(key ids.FileKey, sent stamp) *localSink {
	return &localSink{local: r, writeHeader: writeHeader{key: key, stamp: sent}}
}

func (l *localSink) WriteSegment(_ context.Context, segment iobuffer.Shared) (err error) {
	for l.pending.AppendPart(segment); l.pending.Size > pack.ChunkSize && err == nil; {
		err = l.writeChunk(pack.ChunkSize)
	}
	return err
}

func (l *localSink) writeChunk(length int) error {
	if l.writer == nil {
		l.writer = l.local.options.Packs.NewWriter(l.key)
	}
	chunk := l.pending.TakePrefix(length)
	defer chunk.Release()
	return l.writer.Write(chunk.Data)
}

func (l *localSink) Commit(ctx context.Context, last iobuffer.Shared, done func([]byte, error)) {
	defer l.Abort()
	reportResult := func(isNew bool, err error) {
		done(encodeWriteResult(l.local.repairedCopies.recordWrite(l.key, isNew, l.isRepair), err))
	}
	err := l.WriteSegment(ctx, last)
	if err == nil && l.writer == nil {
		file := l.pending
		l.pending = iobuffer.Sequence{}
		l.local.putLocalParts(l.key, file.GetSlices(), l.stamp, l.uploadTime, func(isNew bool, err error) {
			file.Release()
			reportResult(isNew, err)
		})
		return
	}
	if err == nil {
		err = l.writeChunk(l.pending.Size)
	}
	var isNew bool
	uploadTime := cmp.Or(l.uploadTime, l.local.options.Packs.GetTime())
	if err = cmp.Or(err, l.local.checkNoRecentStall()); err == nil {
		isNew, err = l.writer.Commit(uploadTime, l.local.getWriteOrigin(l.stamp))
	}
	if err == nil {
		err = l.local.checkPlacement(l.key, l.stamp, l.local.recordArrival(l.key, l.stamp))
	}
	reportResult(isNew, err)
}

func (l *localSink) Abort() {
	if l.pending.Release(); l.writer != nil {
		l.writer.Abort()
	}
}

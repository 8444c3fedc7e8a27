package blob

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// extensionStamp marks a writeHeader from the peer site that the SHA-256 and the size (8 bytes) of a base follow.
// The base has the tenant of the header's key.
var extensionStamp = stamp{epoch: math.MaxUint64}

const baseDescriptionSize = len(ids.Hash{}) + 8

func encodePeerWriteHeader(key ids.FileKey, base ids.FileInfo) []byte {
	if base.Size == 0 {
		return writeHeader{key: key}.encodeHeader()
	}
	hash := base.Key.GetHash()
	return binary.BigEndian.AppendUint64(append(writeHeader{key: key, stamp: extensionStamp}.encodeHeader(), hash[:]...), uint64(base.Size))
}

func decodeBase(tenant ids.Tenant, description []byte) (ids.FileInfo, error) {
	if len(description) < baseDescriptionSize {
		return ids.FileInfo{}, fmt.Errorf("description of a base has %d bytes, expected %d", len(description), baseDescriptionSize)
	}
	size := binary.BigEndian.Uint64(description[len(ids.Hash{}):])
	if size == 0 || size > maxLiveBaseSize {
		return ids.FileInfo{}, fmt.Errorf("base has size %d, expected 1 to %d", size, maxLiveBaseSize)
	}
	return ids.FileInfo{Key: ids.NewFileKey(tenant, ids.Hash(description)), Size: int64(size)}, nil
}

// extensionSink writes a base from this site's copies to target, and then the bytes of its stream. target verifies
// the whole hash. After any failure the sender pushes the whole file.
type extensionSink struct {
	target     transfer.Sink
	cancelCopy context.CancelFunc
	// copied ends once copyErr is set and the copy no longer uses target.
	copied  context.Context
	copyErr error
}

// openExtensionSink starts the copy of the base. It aborts target if it fails.
func (s *requestServer) openExtensionSink(target transfer.Sink, tenant ids.Tenant, description []byte) (transfer.Destination, error) {
	base, err := decodeBase(tenant, description)
	if err != nil {
		target.Abort()
		return transfer.Destination{}, err
	}
	ctx, cancelCopy := context.WithCancel(s.ctx)
	copied, reportCopied := context.WithCancel(context.Background())
	sink := &extensionSink{target: target, cancelCopy: cancelCopy, copied: copied}
	err = s.startTask(func(context.Context) {
		sink.copyErr = s.quorum.downloader.copyBase(ctx, base, target)
		cancelCopy()
		reportCopied()
	})
	if err != nil {
		reportCopied()
		sink.Abort()
		return transfer.Destination{}, err
	}
	return transfer.Destination{Sink: sink, DescriptionLength: writeHeaderSize + baseDescriptionSize, MayBlock: true}, nil
}

// copyBase never reads from the peer site.
func (d *Downloader) copyBase(ctx context.Context, base ids.FileInfo, target transfer.Sink) error {
	memory := newDownloadReservation(d.options.Admission.Memory, base)
	if err := memory.acquireAmount(); err != nil {
		return err
	}
	reader := &fileReader{downloader: d, ctx: ctx, file: base, source: d.readSiteChunk, memory: memory}
	defer reader.Close()
	for index := range pack.GetChunkCount(base.Size) {
		chunk, err := reader.getChunk(index)
		if err != nil {
			return err
		}
		if err := target.WriteSegment(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (d *Downloader) readSiteChunk(ctx context.Context, read *chunkRead) error {
	channel := transport.ChannelBulk
	if read.index > 0 {
		channel = transport.ChannelBulkStream
	}
	d.quorum.readFromSite(ctx, channel, []*chunkRead{read})
	return nil
}

func (e *extensionSink) WriteSegment(ctx context.Context, segment iobuffer.Shared) error {
	if <-e.copied.Done(); e.copyErr != nil {
		return e.copyErr
	}
	return e.target.WriteSegment(ctx, segment)
}

func (e *extensionSink) Commit(ctx context.Context, last iobuffer.Shared, done func([]byte, error)) {
	if <-e.copied.Done(); e.copyErr != nil {
		e.target.Abort()
		done(nil, e.copyErr)
		return
	}
	e.target.Commit(ctx, last, done)
}

func (e *extensionSink) Abort() {
	e.cancelCopy()
	context.AfterFunc(e.copied, e.target.Abort)
}

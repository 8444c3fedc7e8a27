package bundle

import (
	"context"
	"io"
	"sync/atomic"

	"serafin.example/store/internal/base/syncutil"
)

// replay is an io.ReaderAt for bytes that are stored nowhere. A read before the end of the previous one starts writeBytes again.
type replay struct {
	writeBytes func(io.Writer) error
	stream     atomic.Pointer[io.PipeReader]

	mutex    syncutil.ChannelMutex
	position int64
}

func (r *replay) ReadAt(destination []byte, offset int64) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stream := r.stream.Load()
	if stream == nil || offset < r.position {
		r.closeStream()
		var writer *io.PipeWriter
		stream, writer = io.Pipe()
		r.stream.Store(stream)
		r.position = 0
		go func() { writer.CloseWithError(r.writeBytes(writer)) }()
	}
	count := 0
	_, err := io.CopyN(io.Discard, stream, offset-r.position)
	if err == nil {
		count, err = io.ReadFull(stream, destination)
	}
	if r.position = offset + int64(count); err != nil {
		r.closeStream()
	}
	return count, err
}

func (r *replay) closeStream() {
	if stream := r.stream.Swap(nil); stream != nil {
		stream.Close()
	}
}

// writeFromSource writes the bytes of b, which has its manifest, and verifies each root again.
func (b *Bundle) writeFromSource(ctx context.Context, source Source, destination io.Writer) error {
	writeBlock := func(block []byte) error {
		_, err := destination.Write(block)
		return err
	}
	err := writeBlock(b.content.head)
	for group := range b.Files.GroupByRoot() {
		if root := group[0].Content; err == nil && !group[0].IsExternal() {
			err = copyRoot(ctx, source, root, newPrefixHasher([]Content{root}), writeBlock)
		}
	}
	return err
}

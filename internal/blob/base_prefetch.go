package blob

// A replica pins and verifies the base of a new derived copy before it answers the gate. A prefetch runs both
// while the copy is written. It only fills the caches of those checks, so its loss costs one round trip.

import (
	"context"
	"fmt"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
)

// sendBasePrefetch takes the key of a file and its expected form on disk. It does not block.
func (e *environment) sendBasePrefetch(node ids.NodeID, key ids.FileKey, form ids.FileForm) {
	_ = e.options.Transport.Send(node, transport.ChannelRequest, methodPrefetchBase, writeHeader{key: key, form: form}.encodeHeader())
}

// handlePrefetch forwards a message from the peer site to the nodes that will store the file.
func (b *baseChecker) handlePrefetch(request *transport.Request) {
	header, _, err := cutWriteHeader(request.Payload)
	switch {
	case err != nil:
	case !header.form.IsDerived():
		err = fmt.Errorf("prefetch for file %s names no base", header.key.GetHash())
	case b.isPeer(request.From):
		order := b.quorum.selector.orderNodes(b.getFileNodes(header.key.GetGroup()))
		for _, node := range order.nodes[:order.getWriteTargetCount()] {
			if node == b.self {
				b.startPrefetch(header.key, header.form)
			} else {
				b.sendBasePrefetch(node, header.key, header.form)
			}
		}
	default:
		b.startPrefetch(header.key, header.form)
	}
	request.Answer(nil, err)
}

func (b *baseChecker) startPrefetch(key ids.FileKey, form ids.FileForm) {
	_ = b.startTask(func(ctx context.Context) {
		if b.prefetches.addFile(key) {
			defer b.prefetches.removeFile(key)
			b.isBaseSecure(ctx, form.GetBase(key), 0)
		}
	})
}

// runAfterPrefetches calls resume once the running prefetches for the files of keys have ended. It does not block.
func (b *baseChecker) runAfterPrefetches(keys []ids.FileKey, resume func()) {
	for index, key := range keys {
		if b.prefetches.addWaiter(key, func() { b.runAfterPrefetches(keys[index+1:], resume) }) {
			return
		}
	}
	resume()
}

package blob

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/transport"
)

// openSink acts on the local disk for a sender of this site, and on the whole site for one of the peer site.
func (s *requestServer) openSink(from ids.NodeID, message []byte) (transfer.Destination, error) {
	header, rest, err := cutWriteHeader(message)
	if err != nil {
		return transfer.Destination{}, err
	}
	write := &inboundWrite{memory: s.options.Admission.Memory, account: admission.Account{Tenant: header.key.GetTenant(), Class: admission.ClassReplica}}
	if s.isPeer(from) {
		write.target = s.quorum.openVerifiedSiteWrite(transport.ChannelBulk, header.key)
	} else {
		write.target = s.forwarder.wrapSink(&localSink{local: s.local, writeHeader: header})
	}
	if s.isPeer(from) && header.stamp == extensionStamp {
		return s.openExtensionSink(write, header.key.GetTenant(), rest)
	}
	return transfer.Destination{Sink: write, DescriptionLength: len(message) - len(rest)}, nil
}

// inboundWrite charges the memory that its target holds for another node.
type inboundWrite struct {
	memory        *admission.Budget
	account       admission.Account
	target        transfer.Sink
	reservedBytes int64
}

func (w *inboundWrite) reserveMemory(segment iobuffer.Shared) error {
	cost := min(int64(len(segment.Data)), transfer.InitialWindow-w.reservedBytes)
	if err := w.memory.ReserveAmount(w.account, cost); err != nil {
		return err
	}
	w.reservedBytes += cost
	return nil
}

func (w *inboundWrite) releaseMemory() { w.memory.ReleaseAmount(w.account, w.reservedBytes) }

func (w *inboundWrite) WriteSegment(ctx context.Context, segment iobuffer.Shared) error {
	if err := w.reserveMemory(segment); err != nil {
		return err
	}
	return w.target.WriteSegment(ctx, segment)
}

func (w *inboundWrite) Commit(ctx context.Context, last iobuffer.Shared, done func([]byte, error)) {
	if err := w.reserveMemory(last); err != nil {
		w.Abort()
		done(nil, err)
		return
	}
	w.target.Commit(ctx, last, func(reply []byte, err error) {
		if w.releaseMemory(); err != nil {
			reply, err = encodeWriteResult(false, err)
		}
		done(reply, err)
	})
}

func (w *inboundWrite) Abort() {
	w.target.Abort()
	w.releaseMemory()
}

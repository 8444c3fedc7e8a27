package blob

// The crossing of a small file can be late because of this node or of its partner. So the hedge uses neither: another
// node that has stored the file sends it to its own partner. Further uploads avoid the late partner.

import (
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/transport"
)

// crossingCheckDivisor spaces the checks of a late crossing by a share of its age.
const crossingCheckDivisor = 3

// crossingWatcher checks the first write of an upload to the peer site. Its timer fires only if that is late.
type crossingWatcher struct {
	upload    *Upload
	startTime time.Time
	// lateLatency is valid if timer is set.
	lateLatency           time.Duration
	recordAcknowledgement func()

	mutex                      sync.Mutex
	timer                      *eventloop.Timer
	hasEnded, isLate, isHedged bool
}

// getHedgePolicy separates extensions, beside which every whole file on a slow link would be late.
func (u *Upload) getHedgePolicy() *hedgePolicy {
	if u.peerStream.PrefixSize > 0 {
		return &u.peer.extensionHedges
	}
	return &u.peer.crossingHedges
}

// watchCrossing precedes the commit of peerStream. It returns the function that takes the commit's result.
func (u *Upload) watchCrossing(ctx context.Context) (onEnd func(error)) {
	if u.Size > transfer.InitialWindow {
		return func(error) {}
	}
	u.peer.selector.recordCrossing(u.peerStream.GetNode(), u.Size-u.peerStream.PrefixSize)
	w := &crossingWatcher{upload: u, startTime: time.Now(), recordAcknowledgement: admission.TrackCrossing(ctx, u.Size)}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if latency, isKnown := u.getHedgePolicy().getLateLatency(u.Size); isKnown {
		w.lateLatency, w.timer = latency, eventloop.AfterFunc(latency, w.checkCrossing)
	}
	return w.endCrossing
}

func (w *crossingWatcher) endCrossing(err error) {
	w.mutex.Lock()
	if w.hasEnded = true; w.timer != nil {
		w.timer.Stop()
	}
	w.mutex.Unlock()
	if err == nil {
		w.recordAcknowledgement()
		w.upload.getHedgePolicy().recordTransfer(w.startTime, time.Now(), w.upload.Size)
	}
}

// checkCrossing hedges from its second call on, because a hedge takes longer than most late crossings still need.
func (w *crossingWatcher) checkCrossing() {
	u, now := w.upload, time.Now()
	holder, age := ids.NodeID(u.remoteCopies.firstHolder.Load()), now.Sub(w.startTime)
	w.mutex.Lock()
	if w.hasEnded || u.isAbandoned.Load() || u.peer.ctx.Err() != nil {
		w.mutex.Unlock()
		return
	}
	startsHedge := w.isLate && !w.isHedged && holder != 0 && u.getHedgePolicy().reserveHedge(now, u.Size)
	w.isLate, w.isHedged = true, w.isHedged || startsHedge
	w.timer.Reset(age / crossingCheckDivisor)
	w.mutex.Unlock()
	if u.forwardingWrite == nil {
		u.peer.selector.avoidPartner(u.peerStream.GetNode(), age+age/crossingCheckDivisor-w.lateLatency)
	}
	if startsHedge {
		u.hedgeCrossing(holder)
	}
}

// hedgeCrossing does not block. If it fails, the first write and the resender continue.
func (u *Upload) hedgeCrossing(holder ids.NodeID) {
	// The call bypasses links, which would take its latency for that of holder.
	u.peer.options.Transport.StartCall(holder, transport.ChannelRequest, methodRelayPush, peerSilenceTimeout, func(reply []byte, err error) {
		if err == nil && len(reply) == 0 {
			u.peer.peerPins.addFile(u.FileInfo, 0)
			u.peerWrite.MarkSuperseded()
			u.peerStream.MarkSuperseded()
		}
	}, encodeRelayedPush(u.FileInfo))
}

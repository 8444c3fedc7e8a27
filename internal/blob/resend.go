package blob

import (
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// resendInterval is the period at which unanswered writes to the peer site are checked.
const resendInterval = 40 * time.Millisecond

// resender repeats the write of a file whose node at the peer site has failed or is late. Nobody waits for
// the write of a staged file, and the peer's gate would block the shard's log before it fetched the file.
type resender struct {
	mutex sync.Mutex
	// One timer for all uploads runs while isTimerRunning.
	uploads        []*Upload
	isTimerRunning bool
	hedger         hedger
}

// watchPeerWrite takes an upload that is durable at this site.
func (p *PeerReplicator) watchPeerWrite(upload *Upload) {
	if upload.peerWrite == nil {
		if p.isCutFromPeerSite() {
			p.startPush(upload.FileInfo)
		}
		return
	}
	p.resender.mutex.Lock()
	defer p.resender.mutex.Unlock()
	p.resender.uploads = append(p.resender.uploads, upload)
	if !p.resender.isTimerRunning {
		p.scheduleResendLocked()
	}
}

func (p *PeerReplicator) scheduleResendLocked() {
	p.resender.isTimerRunning = true
	dueTime := time.Now().Add(resendInterval)
	time.AfterFunc(resendInterval, func() { p.resendLostWrites(dueTime) })
}

func (p *PeerReplicator) resendLostWrites(dueTime time.Time) {
	r := &p.resender
	r.mutex.Lock()
	uploads := r.uploads
	r.uploads = nil
	r.mutex.Unlock()
	// A late timer shows that this process was starved, and may not have read its replies.
	partner, err := p.selector.selectPartner(nil)
	canResend := time.Since(dueTime) < transfer.CheckInterval && (err == nil && !p.links.IsSuspect(partner) || p.isCutFromPeerSite())
	canHedge := p.prepareSecondPartner(partner)
	uploads = slices.DeleteFunc(uploads, func(upload *Upload) bool {
		first := upload.peerWrite
		switch {
		case upload.isAbandoned.Load():
		case canResend && (first.IsLost() || p.waitsForDegradedPartner(upload, partner)):
			p.startPush(upload.FileInfo)
			first.MarkSuperseded()
		case first.IsFinished():
			if upload.mayHedge() {
				r.hedger.recordCompletion(upload.Size, first.GetLatency())
			}
		case canResend && canHedge && upload.mayHedge() && r.hedger.tryHedge(upload.Size, first.GetLatency()):
			p.startPushAvoiding(upload.FileInfo, upload.peerStream.GetNode())
			first.MarkSuperseded()
		default:
			return false
		}
		return true
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.uploads, r.isTimerRunning = append(uploads, r.uploads...), false
	if len(r.uploads) > 0 && p.ctx.Err() == nil {
		p.scheduleResendLocked()
	}
}

func (p *PeerReplicator) waitsForDegradedPartner(upload *Upload, nextPartner ids.NodeID) bool {
	return !upload.peerWrite.IsFinished() && p.isDegraded(upload.peerStream.GetNode()) && !p.isDegraded(nextPartner)
}

// prepareWriteConnections reports whether a write to node would need no handshake.
func (e *environment) prepareWriteConnections(node ids.NodeID) bool {
	isEstablished := e.options.Transport.PrepareConnection(node, transport.ChannelBulk)
	return e.options.Transport.PrepareConnection(node, transport.ChannelBulkWrite) && isEstablished
}

// prepareSecondPartner reports whether a hedged write would find a healthy node and need no handshake.
func (p *PeerReplicator) prepareSecondPartner(first ids.NodeID) bool {
	second, err := p.selector.selectPartner([]ids.NodeID{first})
	return err == nil && p.selector.isPreferred(second) && p.prepareWriteConnections(second)
}

func (u *Upload) mayHedge() bool { return u.Size <= transfer.InitialWindow }

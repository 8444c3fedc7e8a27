package blob

import (
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/transfer"
)

// resendInterval is the period at which unanswered writes to the peer site are checked.
const resendInterval = 40 * time.Millisecond

// resender repeats the write of a file whose node at the peer site has failed or is silent. Nobody waits for
// the write of a staged file, and the peer's gate would block the shard's log before it fetched the file.
type resender struct {
	mutex sync.Mutex
	// One timer for all uploads runs while isTimerRunning.
	uploads        []*Upload
	isTimerRunning bool
}

// watchPeerWrite takes an upload that is durable at this site.
func (p *PeerReplicator) watchPeerWrite(upload *Upload) {
	if upload.peerWrite == nil {
		if p.isCutFromPeerSite() {
			p.startResend(upload.FileInfo)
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
	uploads = slices.DeleteFunc(uploads, func(upload *Upload) bool {
		first := upload.peerWrite
		switch {
		case upload.isAbandoned.Load(), first.IsSuperseded():
		case canResend && (first.IsLost() || p.waitsForDegradedPartner(upload, partner)):
			p.startResend(upload.FileInfo)
			first.MarkSuperseded()
		case first.IsFinished():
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

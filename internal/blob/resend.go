package blob

import (
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/transfer"
)

// resendInterval is the period at which unanswered writes to the peer site are checked.
const resendInterval = 40 * time.Millisecond

// resender repeats the write of a small file whose node at the peer site has failed. Nobody waits for
// the write of a staged file, and the peer's gate would block the shard's log before it fetched the file.
type resender struct {
	mutex sync.Mutex
	// One timer for all uploads runs while isTimerRunning.
	uploads        []*Upload
	isTimerRunning bool
}

// watchPeerWrite takes an upload that is durable at this site.
func (s *Service) watchPeerWrite(upload *Upload) {
	if upload.peerWrite == nil {
		return
	}
	s.resender.mutex.Lock()
	defer s.resender.mutex.Unlock()
	s.resender.uploads = append(s.resender.uploads, upload)
	if !s.resender.isTimerRunning {
		s.scheduleResendLocked()
	}
}

func (s *Service) scheduleResendLocked() {
	s.resender.isTimerRunning = true
	dueTime := time.Now().Add(resendInterval)
	time.AfterFunc(resendInterval, func() { s.resendLostWrites(dueTime) })
}

func (s *Service) resendLostWrites(dueTime time.Time) {
	r := &s.resender
	r.mutex.Lock()
	uploads := r.uploads
	r.uploads = nil
	r.mutex.Unlock()
	// A late timer shows that this process was starved, and may not have read its replies.
	partner, err := s.selectPartner(nil)
	canResend := time.Since(dueTime) < transfer.CheckInterval && err == nil && !s.links.IsSuspect(partner)
	uploads = slices.DeleteFunc(uploads, func(upload *Upload) bool {
		if canResend && upload.peerWrite.IsLost() {
			s.startPush(upload.FileInfo)
			return true
		}
		return upload.peerWrite.IsFinished()
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.uploads, r.isTimerRunning = append(uploads, r.uploads...), false
	if len(r.uploads) > 0 && s.ctx.Err() == nil {
		s.scheduleResendLocked()
	}
}

package blob

import (
	"context"
	"sync"

	"serafin.example/store/internal/base/syncutil"
)

// verdictSignal ends the waits for the peer site at the moment when it is found gone. Without it they
// end with their current attempt, up to 200 ms after the handoff.
type verdictSignal struct {
	mutex sync.Mutex
	// ctx is canceled by the next verdict. It is nil until a wait needs it.
	ctx    context.Context
	cancel context.CancelFunc
}

// NotifyLivenessChanged must be called when a result of Options.Health.IsUp or Options.IsPeerSiteGone has changed.
func (s *Service) NotifyLivenessChanged() {
	s.Coverage.gate.applyLiveness()
	syncutil.Notify(s.Coverage.changed)
	s.Peer.connectToPartner()
	s.verdict.mutex.Lock()
	defer s.verdict.mutex.Unlock()
	if s.verdict.ctx != nil && s.options.IsPeerSiteGone() {
		s.verdict.cancel()
		s.verdict.ctx = nil
	}
}

// deriveContext returns a context that the next verdict cancels with the cause ErrPeerGone.
func (v *verdictSignal) deriveContext(parent context.Context) (context.Context, context.CancelFunc) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.ctx == nil {
		v.ctx, v.cancel = context.WithCancel(context.Background())
	}
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(v.ctx, func() { cancel(ErrPeerGone) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

package blob

import (
	"context"
	"fmt"
	"sync"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/flow/admission"
)

// pushSink is a stream to the peer site that holds a push permit for each chunk in flight. Any call may block.
type pushSink struct {
	*transfer.Stream
	controller *admission.Controller
	tenant     ids.Tenant
	releases   []func()
}

func newPushSink(stream *transfer.Stream, controller *admission.Controller, tenant ids.Tenant) *pushSink {
	sink := &pushSink{Stream: stream, controller: controller, tenant: tenant}
	stream.AdmitSegment, stream.UsesLastLane = sink.admitChunk, true
	return sink
}

// admitChunk fails if the destination is silent, since the stream's own permits would then block all pushes of this node.
func (s *pushSink) admitChunk(parent context.Context, length int) (release func(), err error) {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	go func() {
		for clock.Sleep(ctx, progressInterval) == nil {
			if s.AwaitsUnresponsiveNode() {
				cancel(fmt.Errorf("node %s: %w", s.GetNode(), transfer.ErrUnresponsive))
			}
		}
	}()
	permit, err := s.controller.WaitForPushPermit(ctx, s.tenant, int64(length))
	if err != nil {
		return nil, context.Cause(ctx)
	}
	release = sync.OnceFunc(permit.Release)
	s.releases = append(s.releases, release)
	return release, nil
}

// Commit implements transfer.Sink.
func (s *pushSink) Commit(ctx context.Context, last iobuffer.Shared, done func([]byte, error)) {
	if _, err := s.admitChunk(ctx, len(last.Data)); err != nil {
		s.Abort()
		done(nil, err)
		return
	}
	done(s.BeginCommit(ctx, last).WaitForReply(ctx))
}

// releasePermits follows Commit or Abort.
func (s *pushSink) releasePermits() {
	for _, release := range s.releases {
		release()
	}
}

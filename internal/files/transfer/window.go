package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/syncutil"
)

const (
	// windowBytes limits the unacknowledged bytes of all streams to one node, but each may send one segment.
	// It allows 140 MB/s at a 30 ms round trip.
	windowBytes = 4 << 20
	// maxLagBytes is the limit for a node that the quorum does not wait for.
	maxLagBytes = 24 << 20
)

var errLagging = errors.New("node has fallen too far behind the quorum")

// streamWindow is the flow control of one stream.
type streamWindow struct {
	unacknowledgedBytes atomic.Int64
	// changed holds the chan struct{} of the latest wait.
	changed atomic.Value
}

func (s *Stream) addUnacknowledgedBytes(count int) {
	s.link.unacknowledgedBytes.Add(int64(count))
	s.window.unacknowledgedBytes.Add(int64(count))
	if changed, ok := s.window.changed.Load().(chan struct{}); ok {
		syncutil.Notify(changed)
	}
}

func (s *Stream) hasRoom(length int) bool {
	return s.size+int64(length) <= InitialWindow || s.window.unacknowledgedBytes.Load() == 0 || s.link.unacknowledgedBytes.Load() < windowBytes
}

// WriteToQuorum sends segment on all streams as soon as quorum of them, or all that have not failed, have room
// for it. A stream whose node is silent or falls too far behind fails. The error is that of ctx.
func WriteToQuorum(ctx context.Context, streams []*Stream, quorum int, segment iobuffer.Shared) error {
	if !hasQuorumRoom(streams, quorum, len(segment.Data)) {
		if err := waitForRoom(ctx, streams, quorum, len(segment.Data)); err != nil {
			return err
		}
	}
	for _, s := range streams {
		if s.window.unacknowledgedBytes.Load() > InitialWindow && s.link.unacknowledgedBytes.Load() > maxLagBytes && countRunning(streams) > quorum {
			s.recordFailure(fmt.Errorf("node %s: %w", s.message.Node, errLagging))
		}
		if s.sendSegment(segment); s.GetFailure() != nil {
			s.Abort()
		}
	}
	return nil
}

func countRunning(streams []*Stream) (count int) {
	for _, s := range streams {
		if s.GetFailure() == nil {
			count++
		}
	}
	return count
}

func hasQuorumRoom(streams []*Stream, quorum, length int) bool {
	readyCount := 0
	for _, s := range streams {
		if s.GetFailure() == nil && s.hasRoom(length) {
			readyCount++
		}
	}
	return readyCount >= min(quorum, countRunning(streams))
}

func waitForRoom(ctx context.Context, streams []*Stream, quorum, length int) error {
	changed, startTime := make(chan struct{}, 1), time.Now()
	for _, s := range streams {
		s.window.changed.Store(changed)
	}
	for !hasQuorumRoom(streams, quorum, length) {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(CheckInterval):
			// Inside a site, a node that is waited for cannot be replaced anymore.
			for _, s := range streams {
				if !s.isInsideSite() && !s.isAdvancing() && s.links.IsUnresponsive(s.message.Node, startTime) {
					s.recordFailure(fmt.Errorf("node %s: %w", s.message.Node, ErrUnresponsive))
				}
			}
		}
	}
	return nil
}

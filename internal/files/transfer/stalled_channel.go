package transfer

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

const (
	// minChannelStall exceeds the timeout of a request, and the time until a silent node counts as down.
	minChannelStall     = 5 * time.Second
	channelProbeTimeout = 500 * time.Millisecond
)

// IsPeerChannelStalled reports whether the peer site's nodes are up, but answer no write. It probes the channels of the
// unanswered writes, because the cause may have ended since. So it blocks for up to channelProbeTimeout.
func (l *Links) IsPeerChannelStalled(ctx context.Context) bool {
	stalledChannels, hasRecentReply := map[ids.NodeID]transport.Channel{}, false
	l.links.Range(func(key, value any) bool {
		node, state := key.(ids.NodeID), value.(*link)
		if node.GetSite() == l.self.GetSite() || !l.options.Health.IsUp(node) {
			return true
		}
		state.mutex.Lock()
		defer state.mutex.Unlock()
		if state.unansweredTime.IsZero() {
			hasRecentReply = hasRecentReply || time.Since(state.writeProgressTime) < minChannelStall
		} else if time.Since(state.unansweredTime) > minChannelStall {
			stalledChannels[node] = state.writeChannel
		}
		return true
	})
	if len(stalledChannels) == 0 || hasRecentReply {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, channelProbeTimeout)
	defer cancel()
	results := make(chan error, len(stalledChannels))
	for node, channel := range stalledChannels {
		go func() {
			_, err := l.options.Transport.Call(ctx, node, channel, methodProbe)
			if err == nil {
				l.getLink(node).clearUnansweredTime()
			}
			results <- err
		}()
	}
	isStalled := true
	for range stalledChannels {
		isStalled = <-results != nil && isStalled
	}
	return isStalled
}

func (k *link) clearUnansweredTime() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.unansweredTime = time.Time{}
}

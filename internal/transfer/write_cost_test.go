package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestSelectWriteTarget(t *testing.T) {
	const base = 40 * time.Millisecond
	type linkState struct {
		meanLatency, silence time.Duration
		pendingBytes         int
	}
	candidates, now := []ids.NodeID{1, 2, 3}, time.Now()
	for name, test := range map[string]struct {
		states   []linkState
		expected ids.NodeID
	}{
		"usual variation":        {[]linkState{{50 * time.Millisecond, base, 800 << 10}}, 1},
		"doubled latency":        {[]linkState{{2 * base, 0, 0}}, 2},
		"two slow nodes":         {[]linkState{{2 * base, 0, 0}, {2 * base, 0, 0}}, 3},
		"all nodes equally slow": {[]linkState{{3 * base, 0, 0}, {3 * base, 0, 0}, {3 * base, 0, 0}}, 1},
		"full link":              {[]linkState{{3 * base, 0, 0}, {3 * base, 2 * latencyHalfLife, 0}, {3 * base, 2 * latencyHalfLife, 0}}, 1},
		"overdue reply":          {[]linkState{{base, 2 * base, 1}}, 2},
		"long queue":             {[]linkState{{base, 0, 8 << 20}}, 2},
		"expired latency":        {[]linkState{{2 * base, 2 * latencyHalfLife, 0}}, 1},
	} {
		links := new(Links)
		for index, state := range test.states {
			each := links.getLink(candidates[index])
			each.meanWriteLatency, each.writeProgressTime = state.meanLatency, now.Add(-state.silence)
			each.pendingWriteBytes, each.pendingWriteCount = state.pendingBytes, min(state.pendingBytes, 1)
		}
		require.Equal(t, candidates[0], links.SelectWriteTarget(now, candidates[0], candidates), "%s without a base latency", name)
		for range minBaseSampleCount {
			links.peerBaseLatency.addSample(base)
		}
		require.Equal(t, test.expected, links.SelectWriteTarget(now, candidates[0], candidates), name)
	}
}

func TestWarmUpNeedsCreditAndHappensOnce(t *testing.T) {
	links := newTestPair(t).client
	state, streamed := links.getLink(serverID), Message{Node: ids.NewNodeID(ids.SiteB, 1), PrecedingBytes: 1}
	links.WarmUpConnection(serverID)
	require.False(t, state.isWarm.Load())
	for _, expectedCredit := range []int64{0, warmUpCreditBytes} {
		links.recordPeerWrite(streamed, time.Millisecond, warmUpCreditBytes)
		links.WarmUpConnection(streamed.Node)
		links.WarmUpConnection(serverID)
		waitUntil(t, func() bool {
			state.mutex.Lock()
			defer state.mutex.Unlock()
			return !state.replyTime.IsZero()
		})
		require.Equal(t, expectedCredit, links.warmUpCredit.Load())
	}
}

func TestWriteAfterIdlePeriodReplacesMeanLatency(t *testing.T) {
	now := time.Now()
	for idleDuration, expected := range map[time.Duration]time.Duration{0: 4 * time.Second, 2 * maxMeanAge: time.Second} {
		state := link{meanWriteLatency: 5 * time.Second, writeProgressTime: now.Add(-idleDuration)}
		state.updateMeanLatencyLocked(now.Add(time.Second), now)
		require.Equal(t, expected, state.meanWriteLatency)
	}
}

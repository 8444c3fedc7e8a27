package linkproxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestSaturatedLinkDelaysSmallMessageByOneQueue runs on a simulated clock.
func TestSaturatedLinkDelaysSmallMessageByOneQueue(t *testing.T) {
	const mbit, bulkStreamCount, sendTime = 100, 500, time.Second
	l := newLink(Options{RTT: 30 * time.Millisecond, BandwidthMbit: mbit})
	for range bulkStreamCount {
		l.addSender(&stream{}, true)
	}
	message, isMessageSent := &stream{}, false
	byteCounts := map[*stream]int{}
	now := time.Duration(0)
	for ; byteCounts[message] == 0; now = max(now, l.getDeadline()) {
		if now >= sendTime && !isMessageSent {
			l.addSender(message, false)
			isMessageSent = true
		}
		if sender := l.takeSender(now); sender == message {
			l.sendSegment(sender, 100, now)
		} else if sender != nil {
			l.sendSegment(sender, l.quantumSize, now)
			l.addSender(sender, true)
		}
		if arrived, ok := l.takeArrival(now); ok {
			byteCounts[arrived.stream] += arrived.size
		}
	}
	require.InDelta(t, maxQueueDelay+l.delay, now-sendTime, float64(2*quantumTime))
	require.Len(t, byteCounts, bulkStreamCount+1, "every backlogged stream gets a share")
	var totalByteCount int
	for _, byteCount := range byteCounts {
		totalByteCount += byteCount
	}
	require.InEpsilon(t, mbit*1e6, float64(8*totalByteCount)/(now-l.delay).Seconds(), 0.005)
}

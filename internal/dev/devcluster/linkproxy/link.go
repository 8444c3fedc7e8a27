package linkproxy

import (
	"math"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// maxQueueDelay is the size of the router queue of a capped link.
	maxQueueDelay = 100 * time.Millisecond
	// A capped link takes at most the bytes of quantumTime from a stream at once, but at least one Ethernet frame.
	quantumTime    = time.Millisecond
	minQuantumSize = 1500
	noDeadline     = time.Duration(math.MaxInt64)
	// siteLinkIndex selects the link for traffic inside a site, which has no delay and no cap.
	siteLinkIndex = 2
)

// segment is a run of a stream's bytes in transit. A size of 0 is the end of the stream.
type segment struct {
	stream      *stream
	size        int
	arrivalTime time.Duration
	// extraDelay follows arrivalTime if the sender or the receiver is slow.
	extraDelay time.Duration
}

// bandwidth is the cap of a link or of a network interface.
type bandwidth struct {
	// nanosecondsPerByte is 0 without a cap.
	nanosecondsPerByte float64
	quantumSize        int
}

func newBandwidth(mbit int) bandwidth {
	if mbit == 0 {
		return bandwidth{quantumSize: blockSize}
	}
	nanosecondsPerByte := 8 * 1e3 / float64(mbit)
	return bandwidth{nanosecondsPerByte, max(int(float64(quantumTime)/nanosecondsPerByte), minQuantumSize)}
}

func (b bandwidth) getTransmissionTime(size int) time.Duration {
	return time.Duration(float64(size) * b.nanosecondsPerByte)
}

// link models one direction of the network: a FIFO router queue, then a fixed delay. It does no I/O.
// Times are offsets on the monotonic clock.
type link struct {
	delay time.Duration
	bandwidth
	// idleTime is the time at which the router queue becomes empty.
	idleTime  time.Duration
	inTransit fifo[segment]
	// Streams wait here for space in the router queue. Those whose last read emptied their socket go first,
	// so that a small message waits for the queue, but not for the backlog of other senders.
	sparse, backlogged fifo[*stream]
}

func newLink(options Options) *link {
	return &link{delay: options.RTT / 2, bandwidth: newBandwidth(options.BandwidthMbit)}
}

// getLinkIndex returns 0 for traffic that leaves site a or enters site b, 1 for the reverse, and 2 inside a site.
// Traffic of the witness thus shares the cap of the storage site at its other end.
func getLinkIndex(from, to ids.Site) int {
	if from == to {
		return siteLinkIndex
	}
	if from == ids.SiteA || to == ids.SiteB {
		return 0
	}
	return 1
}

func (l *link) sendSegment(source *stream, size int, now time.Duration) {
	l.idleTime = max(l.idleTime, now) + l.getTransmissionTime(size)
	l.inTransit.pushBack(segment{source, size, l.idleTime + l.delay, source.reserveInterfaces(size)})
}

// takeArrival removes the next segment if it has arrived.
func (l *link) takeArrival(now time.Duration) (segment, bool) {
	if l.inTransit.getLength() == 0 || l.inTransit.getFirst().arrivalTime > now {
		return segment{}, false
	}
	return l.inTransit.popFront(), true
}

func (l *link) addSender(sender *stream, isBacklogged bool) {
	if isBacklogged {
		l.backlogged.pushBack(sender)
	} else {
		l.sparse.pushBack(sender)
	}
}

// getAdmissionTime returns the time from which the router queue has space for a quantum.
func (l *link) getAdmissionTime() time.Duration { return l.idleTime + quantumTime - maxQueueDelay }

// takeSender removes the next stream that may send a quantum, or returns nil.
func (l *link) takeSender(now time.Duration) *stream {
	switch {
	case l.getAdmissionTime() > now:
		return nil
	case l.sparse.getLength() > 0:
		return l.sparse.popFront()
	case l.backlogged.getLength() > 0:
		return l.backlogged.popFront()
	}
	return nil
}

// getDeadline returns the next time at which takeArrival or takeSender has a result.
func (l *link) getDeadline() time.Duration {
	deadline := noDeadline
	if l.inTransit.getLength() > 0 {
		deadline = l.inTransit.getFirst().arrivalTime
	}
	if l.sparse.getLength()+l.backlogged.getLength() > 0 {
		deadline = min(deadline, l.getAdmissionTime())
	}
	return deadline
}

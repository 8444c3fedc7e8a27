package linkproxy

import (
	"container/heap"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
)

// slowdown is the network interface of a slow process. All loops share it.
type slowdown struct {
	delay time.Duration
	bandwidth
	egress, ingress interfaceQueue
}

// interfaceQueue is one direction of a capped network interface.
type interfaceQueue struct {
	mutex sync.Mutex
	// idleTime is the time at which the queue becomes empty.
	idleTime time.Time
}

// reserveTime appends a transmission that takes duration, and returns the time from now until it ends.
func (q *interfaceQueue) reserveTime(duration time.Duration, now time.Time) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queueDelay := max(q.idleTime.Sub(now), 0) + duration
	q.idleTime = now.Add(queueDelay)
	return queueDelay
}

// SlowProcess adds delay to all that process sends and to all that it receives, and caps each direction.
// A bandwidthMbit of 0 is no cap.
func (p *Proxy) SlowProcess(process ids.NodeID, delay time.Duration, bandwidthMbit int) {
	shared := &slowdown{delay: delay, bandwidth: newBandwidth(bandwidthMbit)}
	p.changeFaults(func(state *faults) { state.slowdowns[process] = shared })
}

// applySlowdowns looks up the slowdowns of both ends of the stream.
func (s *stream) applySlowdowns() {
	slowdowns := s.connection.loop.faults.slowdowns
	s.senderSlowdown, s.receiverSlowdown, s.quantumSize = slowdowns[s.from.process], slowdowns[s.to.process], s.link.quantumSize
	for _, slow := range []*slowdown{s.senderSlowdown, s.receiverSlowdown} {
		if slow != nil {
			s.quantumSize = min(s.quantumSize, slow.quantumSize)
		}
	}
}

// reserveInterfaces returns the delay that slow processes add to a segment of size bytes. If that overfills the
// queue of an interface, the stream reads nothing until the excess has left.
func (s *stream) reserveInterfaces(size int) time.Duration {
	var delay, queueDelay time.Duration
	if slow := s.senderSlowdown; slow != nil {
		delay, queueDelay = slow.delay, slow.egress.reserveTime(slow.getTransmissionTime(size), time.Now())
	}
	if slow := s.receiverSlowdown; slow != nil {
		delay, queueDelay = delay+slow.delay, max(queueDelay, slow.ingress.reserveTime(slow.getTransmissionTime(size), time.Now()))
	}
	if queueDelay > maxQueueDelay {
		loop := s.connection.loop
		s.isThrottled = true
		heap.Push(&loop.timers, timer{loop.getTime() + queueDelay - maxQueueDelay, s.connection, func() { s.isThrottled = false }})
	}
	return delay + queueDelay
}

// timer changes the state of a connection at a deadline. Only slowdowns use timers.
type timer struct {
	deadline   time.Duration
	connection *connection
	onExpiry   func()
}

// timerHeap implements heap.Interface.
type timerHeap []timer

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }
func (h *timerHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *timerHeap) Push(added any)     { *h = append(*h, added.(timer)) }

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = timer{}
	*h = (*h)[:lastIndex]
	return last
}

func (h *timerHeap) getDeadline() time.Duration {
	if len(*h) == 0 {
		return noDeadline
	}
	return (*h)[0].deadline
}

// delaySegment holds a segment that has crossed its link. Segments may overtake each other here, which reorders
// no bytes, because a segment is only a count.
func (l *eventLoop) delaySegment(arrived segment) {
	heap.Push(&l.timers, timer{arrived.arrivalTime + arrived.extraDelay, arrived.stream.connection, func() { arrived.stream.receiveSegment(arrived.size) }})
}

// expireTimers runs the timers that are due, or all of them once no process is slow.
func (l *eventLoop) expireTimers(now time.Duration) {
	for len(l.timers) > 0 && (l.timers.getDeadline() <= now || len(l.faults.slowdowns) == 0) {
		expired := heap.Pop(&l.timers).(timer)
		expired.onExpiry()
		l.receivers = append(l.receivers, expired.connection)
	}
}

// RelayEnd is one end of an established connection between two processes of one site.
type RelayEnd struct {
	Process ids.NodeID
	// Descriptor is a non-blocking socket that is connected to Process. The proxy closes it.
	Descriptor int
	// Undelivered holds bytes that Process has sent, and that precede those in the socket.
	Undelivered []byte
}

// AddRelay forwards a connection inside a site. Of all faults, only slowdowns apply to it.
func (p *Proxy) AddRelay(first, second RelayEnd) {
	loop := p.pickLoop(p.bulkLoops)
	loop.postTask(func() {
		loop.addConnection(first.Descriptor, second.Descriptor,
			route{source: first.Process, target: second.Process, sourceBytes: first.Undelivered, targetBytes: second.Undelivered})
	})
}

package memnet

import "time"

// quantumSize is the number of bytes that a stream sends through a capped interface before the next stream's turn.
const quantumSize = 1500

// Limits describes the network interface of a host. The zero value is a healthy one.
type Limits struct {
	// SendDelay is added to all bytes that the host sends.
	SendDelay time.Duration
	// BandwidthMbit caps each direction. Its busy connections get equal shares.
	BandwidthMbit int
	// The host sends and receives nothing for the first PauseDuration of every PausePeriod.
	PauseDuration, PausePeriod time.Duration
}

// SetLimits replaces the limits of the host.
func (h *Host) SetLimits(limits Limits) {
	h.network.changeState(func() { h.limits, h.limitsTime = limits, time.Now() })
}

// getRemainingPause is 0 while the host runs.
func (h *Host) getRemainingPause(now time.Time) time.Duration {
	if h.limits.PausePeriod == 0 {
		return 0
	}
	return max(h.limits.PauseDuration-now.Sub(h.limitsTime)%h.limits.PausePeriod, 0)
}

// interfaceQueue is one direction of an interface.
type interfaceQueue struct{ idleTime time.Time }

// appendBytes returns the time until the last of byteCount bytes has left the queue.
func (q *interfaceQueue) appendBytes(byteCount, bandwidthMbit int) time.Duration {
	if bandwidthMbit == 0 {
		return 0
	}
	delay := max(time.Until(q.idleTime), 0) + time.Duration(byteCount)*8*time.Microsecond/time.Duration(bandwidthMbit)
	q.idleTime = time.Now().Add(delay)
	return delay
}

func (s *stream) isCapped() bool {
	return s.from.limits.BandwidthMbit+s.to.limits.BandwidthMbit > 0 || len(s.unsent) > 0
}

// queueSegment takes over data.
func (s *stream) queueSegment(data []byte) {
	if s.unsent = append(s.unsent, data); !s.isTransmitting {
		s.transmitQuantum()
	}
}

// transmitQuantum requires a segment in unsent, and repeats itself while there is one.
func (s *stream) transmitQuantum() {
	byteCount := 0
	for _, data := range s.unsent {
		if byteCount = min(byteCount+len(data), quantumSize); byteCount == quantumSize {
			break
		}
	}
	s.isTransmitting = true
	delay := max(s.from.egress.appendBytes(byteCount, s.from.limits.BandwidthMbit), s.to.ingress.appendBytes(byteCount, s.to.limits.BandwidthMbit))
	time.AfterFunc(delay, func() {
		s.network.mutex.Lock()
		defer s.network.mutex.Unlock()
		s.releaseBytes(byteCount)
		if s.isTransmitting = false; len(s.unsent) > 0 {
			s.transmitQuantum()
		}
	})
}

// releaseBytes moves byteCount bytes of unsent into transit, and the end of the stream if it follows them.
func (s *stream) releaseBytes(byteCount int) {
	for len(s.unsent) > 0 && (byteCount > 0 || len(s.unsent[0]) == 0) {
		length := min(byteCount, len(s.unsent[0]))
		s.startTransit(s.unsent[0][:length])
		if s.unsent[0], byteCount = s.unsent[0][length:], byteCount-length; len(s.unsent[0]) == 0 {
			s.unsent[0], s.unsent = nil, s.unsent[1:]
		}
	}
}

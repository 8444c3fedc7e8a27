package shard

import (
	"bytes"
	"time"

	"serafin.example/store/internal/pacing"
)

const (
	maxShipmentSize = 256 << 10
	// maxShippedSize bounds the records that are sent and not yet answered.
	maxShippedSize = 4 << 20
	// maxTailSize bounds the newest records that stay in memory until they are shipped.
	maxTailSize = 2 << 20
	// toleratedHoldTime is how long the peer may take to commit a shipment before that counts as queueing.
	toleratedHoldTime = 5 * time.Millisecond
)

// shipper is the sending end of the record channel. It pipelines shipments and, after any failure,
// asks the peer for its position and continues from there.
type shipper struct {
	// generation rises at each reset, which makes the replies to earlier shipments irrelevant.
	generation uint64
	// hasPosition is set once the peer has told where to continue.
	hasPosition  bool
	sentPosition uint64
	callCount    int
	shippedSize  int
	retryTime    time.Time

	// A detached shard ships as many bytes as it appends, which liveCredit counts, plus what pacer allows.
	// So the backlog shrinks however long the delay is. The pacer's times count from pacerOrigin.
	liveCredit  int
	pacer       *pacing.Pacer
	pacerOrigin time.Time

	// tail holds the records after tailPosition, up to the end of the log.
	tail         [][]byte
	tailPosition uint64
	tailSize     int
}

// newShipmentPacer trades Raft rounds, which many shards cannot afford, against the even flow that few need to fill the link.
func newShipmentPacer(hasManyShards bool) *pacing.Pacer {
	if hasManyShards {
		return pacing.NewShardPacer()
	}
	return pacing.NewPacer()
}

func (s *shipper) resetStream() {
	s.generation++
	s.hasPosition, s.callCount, s.shippedSize = false, 0, 0
}

// addRecords takes the records that were just appended. logPosition is the position of the last.
func (s *shipper) addRecords(logPosition uint64, records [][]byte) {
	if len(s.tail) == 0 || s.tailSize > maxTailSize {
		s.tail, s.tailPosition, s.tailSize = nil, logPosition-uint64(len(records)), 0
	}
	for _, record := range records {
		s.tail, s.tailSize = append(s.tail, record), s.tailSize+len(record)
		s.liveCredit = min(s.liveCredit+len(record), pacing.MaxFragmentSize/8)
	}
}

// takeRecords returns the next records to ship, at least one, and their size.
func (s *shipper) takeRecords(storage Reader, maxSize int) (records [][]byte, size int) {
	if len(s.tail) == 0 || s.sentPosition < s.tailPosition {
		_, end := getPrefixRange(prefixLog)
		storage.Scan(makeLogKey(s.sentPosition+1), end, func(_, record []byte) bool {
			records, size = append(records, bytes.Clone(record)), size+len(record)
			return size < maxSize
		})
		return records, size
	}
	for ; len(s.tail) > 0 && size < maxSize; s.tail = s.tail[1:] {
		record := s.tail[0]
		s.tailPosition, s.tailSize = s.tailPosition+1, s.tailSize-len(record)
		if s.tailPosition > s.sentPosition {
			records, size = append(records, record), size+len(record)
		}
	}
	return records, size
}

func (l *leader) shipRecords() {
	s := &l.shipper
	peerPosition := max(l.peer.confirmedPosition, l.peer.report.GetConfirmation().GetMirrorPosition())
	if l.peer.isAbsent || peerPosition >= l.protocol.LogPosition || !l.isDue(s.retryTime) {
		return
	}
	if !s.hasPosition {
		if s.callCount == 0 {
			l.sendShipment(&Shipment{}, 0, 0)
		}
		return
	}
	s.sentPosition = max(s.sentPosition, peerPosition)
	for s.sentPosition < l.protocol.LogPosition && s.shippedSize < maxShippedSize {
		allowedSize, pacedSize := l.reserveShipment()
		if allowedSize == 0 {
			return
		}
		records, size := s.takeRecords(l.machine.storage, allowedSize)
		if pacedSize == 0 {
			s.liveCredit = max(s.liveCredit-size, -maxShipmentSize)
		}
		l.sendShipment(&Shipment{PreviousPosition: s.sentPosition, Records: records}, size, pacedSize)
		s.sentPosition += uint64(len(records))
	}
	if s.callCount == 0 {
		// The peer has queued everything behind its gate. An empty shipment waits for the confirmation.
		l.sendShipment(&Shipment{PreviousPosition: s.sentPosition}, 0, 0)
	}
}

// reserveShipment returns the size that may be sent now, and how much of it the pacer has reserved.
func (l *leader) reserveShipment() (allowedSize, pacedSize int) {
	s := &l.shipper
	if !l.protocol.IsDetached {
		return maxShipmentSize, 0
	}
	if s.liveCredit > 0 {
		return s.liveCredit, 0
	}
	size, delay := s.pacer.ReserveFragment(l.now.Sub(s.pacerOrigin), maxShipmentSize)
	if delay > 0 {
		l.isDue(l.now.Add(delay))
	}
	return size, size
}

func (l *leader) sendShipment(shipment *Shipment, size, pacedSize int) {
	s := &l.shipper
	generation, sendTime := s.generation, l.now
	s.callCount, s.shippedSize = s.callCount+1, s.shippedSize+size
	l.callPeer(&Call{Shipment: shipment}, peerCallTimeout, func(reply *Reply, err error) {
		if pacedSize > 0 {
			holdTime := min(time.Duration(reply.GetHoldMicroseconds())*time.Microsecond, toleratedHoldTime)
			s.pacer.FinishFragment(l.now.Sub(s.pacerOrigin), sendTime.Add(holdTime).Sub(s.pacerOrigin), pacedSize, err == nil)
		}
		if generation != s.generation {
			return
		}
		s.callCount, s.shippedSize = s.callCount-1, s.shippedSize-size
		switch {
		case err != nil:
			s.resetStream()
			s.retryTime = l.now.Add(retryDelay / 5)
		case !s.hasPosition || reply.AcceptedPosition < shipment.PreviousPosition+uint64(len(shipment.Records)):
			s.resetStream()
			s.hasPosition, s.sentPosition = true, min(reply.AcceptedPosition, l.protocol.LogPosition)
		}
	})
}

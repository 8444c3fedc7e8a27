package shard

import (
	"bytes"
	"time"
)

const (
	maxShipmentSize = 256 << 10
	// maxShippedSize bounds the records that are sent and not yet answered.
	maxShippedSize = 4 << 20
	// maxTailSize bounds the newest records that stay in memory until they are shipped.
	maxTailSize = 2 << 20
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
	window       backlogWindow

	// tail holds the records after tailPosition, up to the end of the log.
	tail         [][]byte
	tailPosition uint64
	tailSize     int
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
		s.window.addLiveBytes(len(record))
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
			l.sendShipment(&Shipment{}, 0)
		}
		return
	}
	s.sentPosition = max(s.sentPosition, peerPosition)
	windowSize, shipmentSize := maxShippedSize, maxShipmentSize
	if l.protocol.IsDetached {
		windowSize = min(s.window.getSize(), maxShippedSize)
		shipmentSize = min(windowSize/4, maxShipmentSize)
	}
	for s.sentPosition < l.protocol.LogPosition && s.shippedSize < windowSize {
		records, size := s.takeRecords(l.machine.storage, shipmentSize)
		l.sendShipment(&Shipment{PreviousPosition: s.sentPosition, Records: records}, size)
		s.sentPosition += uint64(len(records))
	}
	if s.callCount == 0 {
		// The peer has queued everything behind its gate. An empty shipment waits for the confirmation.
		l.sendShipment(&Shipment{PreviousPosition: s.sentPosition}, 0)
	}
}

func (l *leader) sendShipment(shipment *Shipment, size int) {
	s := &l.shipper
	generation, sendTime := s.generation, l.now
	s.callCount, s.shippedSize = s.callCount+1, s.shippedSize+size
	l.callPeer(&Call{Shipment: shipment}, peerCallTimeout, func(reply *Reply, err error) {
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
		case size > 0:
			s.window.observeReply(l.now, l.now.Sub(sendTime))
		}
	})
}

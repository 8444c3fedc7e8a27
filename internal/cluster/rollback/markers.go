package rollback

import (
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

// sentMarkers holds the Marker that this process currently sends to each observer. An entry outlives its link,
// because the observer keeps the highest sequence_number of the process.
type sentMarkers map[ids.NodeID]*Marker

// getMarker returns the Marker for the next publication to observer. The result is never modified.
func (m sentMarkers) getMarker(observer, self ids.NodeID, processID uint64) *Marker {
	if previous := m[observer]; previous.GetFirstSendTime() == 0 {
		m[observer] = &Marker{
			Node: uint32(self), ProcessId: processID, SequenceNumber: previous.GetSequenceNumber(), FirstSendTime: uint64(max(clock.ReadClock(), 1)),
		}
	}
	return m[observer]
}

// compareEcho reports whether echoed, which may be nil, has processID but was not sent from the current memory of
// this process. Only the echo of the current Marker advances sequence_number, so a restored process cannot catch up.
func (m sentMarkers) compareEcho(observer ids.NodeID, echoed *Marker, processID uint64) (isMemoryRestored bool) {
	current := m[observer]
	if echoed == nil || echoed.ProcessId != processID || echoed.SequenceNumber < current.GetSequenceNumber() {
		return false
	}
	if echoed.SequenceNumber > current.GetSequenceNumber() || echoed.FirstSendTime != current.GetFirstSendTime() {
		return true
	}
	m[observer] = &Marker{SequenceNumber: echoed.SequenceNumber + 1}
	return false
}

// receivedMarkers holds, for each node, the first Marker with the highest sequence_number of the process that called last.
type receivedMarkers map[ids.NodeID]*Marker

// recordMarker returns the Marker to echo, or nil if received is nil.
func (m receivedMarkers) recordMarker(received *Marker) *Marker {
	if received == nil {
		return nil
	}
	node := ids.NodeID(received.Node)
	if stored := m[node]; stored == nil || stored.ProcessId != received.ProcessId || stored.SequenceNumber < received.SequenceNumber {
		m[node] = received
	}
	return m[node]
}

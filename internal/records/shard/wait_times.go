package shard

import "time"

// gateWaits estimates how long steps wait for files at the other site. A step takes the value of the
// shipment that was handled last before its answer, which is the one that released it. No decision uses these values.
type gateWaits struct {
	// ofConfirmed is the time that the latest confirmed shipment spent at the peer's gate.
	ofConfirmed time.Duration
	// ofMirrored is the time for which the peer held the forwarded steps of its latest shipment before it appended them.
	ofMirrored time.Duration
	// unshipped becomes the peer's ofMirrored with the next shipment.
	unshipped time.Duration
}

// callTimes divides the time that a call spends at the leader.
type callTimes struct {
	arrivalTime time.Time
	// queueTime and applyTime enclose the commits of the call's operations. Each is zero until it has happened.
	queueTime, applyTime time.Time
}

func (t *callTimes) recordQueued(now time.Time) {
	if t.queueTime.IsZero() {
		t.queueTime = now
	}
}

func (t *callTimes) recordApplied(now time.Time, isForwarded bool, gates *gateWaits) {
	if t.applyTime = now; isForwarded {
		gates.unshipped = max(gates.unshipped, t.queueTime.Sub(t.arrivalTime))
	}
}

// describeWaits sets the durations in the reply to the call.
func (t *callTimes) describeWaits(reply *Reply, now time.Time, gates *gateWaits) *Reply {
	wait, gate := now.Sub(t.arrivalTime), time.Duration(0)
	switch {
	case !t.applyTime.IsZero():
		wait, gate = wait-t.applyTime.Sub(t.queueTime), min(gates.ofConfirmed, now.Sub(t.applyTime))
	case !t.queueTime.IsZero():
		wait = t.queueTime.Sub(t.arrivalTime)
	case reply.Results[0].GetReceipt() != nil:
		gate = min(gates.ofMirrored, wait)
	}
	reply.GateMicroseconds, reply.ConfirmationMicroseconds = toMicroseconds(gate), toMicroseconds(wait-gate)
	return reply
}

// GetWaits returns the parts of an Operations call that the leader spent outside its own commits.
func (r *Reply) GetWaits() (gate, confirmation time.Duration) {
	return fromMicroseconds(r.GetGateMicroseconds()), fromMicroseconds(r.GetConfirmationMicroseconds())
}

func toMicroseconds(duration time.Duration) uint32 { return uint32(max(duration, 0).Microseconds()) }

func fromMicroseconds(count uint32) time.Duration { return time.Duration(count) * time.Microsecond }

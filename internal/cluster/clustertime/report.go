package clustertime

import (
	"encoding/binary"
	"time"

	"serafin.example/store/internal/base/ids"
)

// The indexes of the 64-bit fields in a reply to methodReadClock. Times are in Unix nanoseconds.
// The reply to an empty request ends after fieldAgreed, or before it if there is no agreed time.
const (
	fieldWall = iota
	fieldAgreed
	fieldUptime
	fieldProcessID
	fieldIsAfterSuspension
	// fieldConfirmationTime is 0 for an unconfirmed time.
	fieldConfirmationTime
	fieldLead
	// fieldFirstVerdict is followed by the others. Each is a verdictTime, which is negated for an outvoted location.
	fieldFirstVerdict
	fieldHasContradictedLead = fieldFirstVerdict + locationCount
	// fieldCount fields are followed by two for each lead of a suspensionProof: the node and the lead.
	fieldCount = fieldHasContradictedLead + 1
)

const locationCount = 3

var allLocations = [locationCount]ids.Site{ids.SiteA, ids.SiteB, ids.Witness.GetSite()}

const fieldSize = 8

// allFieldsRequest is the payload without which release 0.2 omits fields.
var allFieldsRequest = []byte{1}

func (r *clockReport) encodeReply() (reply []byte) {
	fields := [fieldCount]uint64{fieldWall: uint64(r.wall.latest), fieldUptime: uint64(r.uptime.latest), fieldProcessID: r.processID, fieldLead: uint64(r.lead)}
	if r.agreed != nil {
		fields[fieldAgreed] = uint64(r.agreed.latest)
	}
	if r.isAfterSuspension {
		fields[fieldIsAfterSuspension] = 1
	}
	if r.isConfirmed {
		fields[fieldConfirmationTime] = uint64(r.confirmationTime)
	}
	for index, verdict := range r.verdicts {
		if fields[fieldFirstVerdict+index] = uint64(verdict.verdictTime); verdict.isOutvoted {
			fields[fieldFirstVerdict+index] = uint64(-verdict.verdictTime)
		}
	}
	if r.proof.hasContradictedLead {
		fields[fieldHasContradictedLead] = 1
	}
	for _, field := range fields {
		reply = binary.BigEndian.AppendUint64(reply, field)
	}
	for node, lead := range r.proof.leads {
		reply = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(reply, uint64(node)), uint64(lead))
	}
	return reply
}

// decodeReply takes a reply of node that has arrived elapsed after the start of the round. It returns nil for the empty one of a failed call,
// and for one that a pause of this process has delayed, which would agree with any clock that is wrong by less than elapsed.
func decodeReply(node ids.NodeID, reply []byte, elapsed time.Duration) *clockReport {
	if len(reply) < fieldSize || elapsed > tolerance {
		return nil
	}
	var fields [fieldCount]uint64
	for index := range min(len(reply)/fieldSize, fieldCount) {
		fields[index] = binary.BigEndian.Uint64(reply[index*fieldSize:])
	}
	getSample := func(index int) sample {
		value := max(time.Duration(fields[index]), 0)
		return sample{value - elapsed, value}
	}
	report := &clockReport{node: node, processID: fields[fieldProcessID], wall: getSample(fieldWall), uptime: getSample(fieldUptime)}
	if fields[fieldAgreed] != 0 {
		report.agreed, report.lead = new(getSample(fieldAgreed)), time.Duration(fields[fieldLead])
		report.isConfirmed, report.confirmationTime = fields[fieldConfirmationTime] != 0, time.Duration(fields[fieldConfirmationTime])
		report.proof = suspensionProof{decodeLeads(reply[min(len(reply), fieldCount*fieldSize):]), fields[fieldHasContradictedLead] != 0}
	}
	for index, field := range fields[fieldFirstVerdict:fieldHasContradictedLead] {
		report.verdicts[index] = locationVerdict{verdictTime: time.Duration(field).Abs(), isOutvoted: time.Duration(field) < 0}
	}
	return report
}

// decodeLeads returns nil if encoded holds no lead.
func decodeLeads(encoded []byte) (leads map[ids.NodeID]time.Duration) {
	for ; len(encoded) >= 2*fieldSize; encoded = encoded[2*fieldSize:] {
		if leads == nil {
			leads = map[ids.NodeID]time.Duration{}
		}
		leads[ids.NodeID(binary.BigEndian.Uint64(encoded))] = time.Duration(binary.BigEndian.Uint64(encoded[fieldSize:]))
	}
	return leads
}

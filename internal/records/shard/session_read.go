package shard

// A session read, and the record in a receipt, show final steps without proof that the peer has no later one.
// See journal/session-reads.md.

import (
	"time"

	"serafin.example/store/internal/base/ids"
)

// sessionVersionTimeout is how long a session read waits for a version that was not final at either site on its arrival.
const sessionVersionTimeout = 2 * time.Second

// selectSessionVersion returns the highest final version of target, but at least o.SessionVersion. It returns 0 if o
// must be a default read, as in a group that may be an old copy.
func (e *operationEvaluator) selectSessionVersion(o *operation, target *history) uint32 {
	version := target.getVersion()
	if o.SessionVersion == 0 || o.SessionVersion > version || e.protocol.IsUnconfirmed() || e.protocol.IsHeld() {
		return 0
	}
	for evidence := e.peer.getEvidence(); version > o.SessionVersion && !e.protocol.IsFinal(target.getBirth(), target.steps[version-1].location, evidence); {
		version--
	}
	return version
}

// expectsSessionVersion reports whether o should wait for further steps of target.
func (e *operationEvaluator) expectsSessionVersion(o *operation, target *history) bool {
	return o.SessionVersion > target.getVersion() && !target.state.IsTerminal() && e.now.Sub(o.call.times.arrivalTime) < sessionVersionTimeout
}

// loadReceiptRecord returns the record that ends with the final steps, or nil if o does not ask for it or its read must be paced.
func (e *operationEvaluator) loadReceiptRecord(o *operation, key ids.EnvelopeKey, steps []historyStep) *Record {
	if !o.IncludesRecord {
		return nil
	}
	target, version := e.machine.histories.getCompactHistory(key), uint32(len(steps))
	if target.isPurgeOrdered() || target.getVersion() < version || target.steps[version-1].location != steps[version-1].location || target.encodedSize > maxUnpacedRecordSize {
		return nil
	}
	return e.loadRecordPage(target, 0, version, RecordPageSize)
}

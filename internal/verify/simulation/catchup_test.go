package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/test/knownbug"
)

const (
	// expiringEnvelopeCount is three batches of the expiry scan.
	expiringEnvelopeCount = 3 * 128
	smallFileSize         = 4 << 10
)

// newCreateWithFile carries one new file of fileSize bytes.
func (w scriptedWorld) newCreateWithFile(fileSize int64) write {
	create := w.workload.newCreate(false)
	create.request.Files, create.staged, create.request.Metadata = create.request.Files[:1], create.staged[:1], nil
	create.request.Files[0].Size, create.staged[0].Size = fileSize, fileSize
	return create
}

func (w scriptedWorld) requireReceipt(t *testing.T, target *site, sent write) *shard.Receipt {
	t.Helper()
	result := w.awaitResult(w.workload.sendWrite(target, sent))
	require.NotNil(t, result.Receipt, "the result is %v", result)
	return result.Receipt
}

// runOutage calls sendRequests during a cut. Afterwards away receives the records, but no file.
func (w scriptedWorld) runOutage(sendRequests func()) {
	cutLink(w.home, time.Hour)
	w.away.files.holdEndTime = w.now + time.Hour
	w.waitUntil("grant", recoveryTimeout, func() string { return describeIf(!w.home.getView().header.Protocol.HasSoloGrant, "home has no grant") })
	sendRequests()
	cutLink(w.home, 0)
	w.waitUntil("resync", recoveryTimeout, func() string {
		home, away := w.home.getView().header.Protocol, w.away.getView().header.Protocol
		return describeIf(away.Closed != home.DetachNumber || home.Closed != away.DetachNumber, "a mirror lacks the Resync")
	})
}

// synchronizeClocks advances every clock to the latest one, and returns its reading.
func (w scriptedWorld) synchronizeClocks() time.Time {
	processes := slices.Concat(w.home.group.processes[:], w.away.group.processes[:])
	latestTime := slices.MaxFunc(processes, func(a, b *process) int { return a.readClock().Compare(b.readClock()) }).readClock()
	for _, p := range processes {
		p.clockOrigin = p.clockOrigin.Add(latestTime.Sub(p.readClock()))
	}
	return latestTime
}

// createExpiringEnvelopes returns the key of the envelope that expires last.
func (w scriptedWorld) createExpiringEnvelopes(t *testing.T, count int, expiryTime time.Time) (key ids.EnvelopeKey) {
	for index := range count {
		create := w.newCreateWithFile(smallFileSize)
		create.request.ExpiresAtUnixMicro = expiryTime.UnixMicro() + int64(index)
		key = w.requireReceipt(t, w.home, create).GetEnvelopeKey(create.key)
	}
	return key
}

// requireExpiry allows less than the timeout of one batch of the expiry scan.
func (w scriptedWorld) requireExpiry(t *testing.T, home *site, key ids.EnvelopeKey, expiryTime time.Time) {
	require.Len(t, home.getView().envelopes[key].steps, 1)
	w.waitUntil("expiry time", time.Minute, func() string {
		return describeIf(home.group.leader.readClock().Before(expiryTime), "the envelope is not due")
	})
	w.advanceTime(2500 * time.Millisecond)
	require.Equal(t, envelope.Status_STATUS_EXPIRED, home.getView().envelopes[key].steps.computeState().GetStatus())
}

func TestExpiryWaitsForNoFileThatThePeerOwes(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		var key ids.EnvelopeKey
		expiryTime := w.synchronizeClocks().Add(time.Minute)
		w.runOutage(func() { key = w.createExpiringEnvelopes(t, expiringEnvelopeCount, expiryTime) })
		w.requireExpiry(t, w.home, key, expiryTime)
		require.True(t, w.requireReceipt(t, w.home, w.newSign(0)).IsTwoSite)
	})
}

func TestExpiryDuringRecordCatchUpNeedsNoExpressCopy(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		// This create blocks the gate, so home stays detached after the cut.
		w.away.files.holdEndTime = w.now + time.Hour
		w.awaitResult(w.workload.sendWrite(w.home, w.newCreateWithFile(smallFileSize)))
		cutLink(w.home, time.Hour)
		w.advanceTime(operationTimeout)
		expiryTime := w.synchronizeClocks().Add(time.Minute)
		key := w.createExpiringEnvelopes(t, expiringEnvelopeCount, expiryTime)
		cutLink(w.home, 0)
		w.requireExpiry(t, w.home, key, expiryTime)
		require.True(t, w.home.getView().header.Protocol.IsDetached)
	})
}

func TestFilesThatTheHomeOwesDelayNoOtherExpiry(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		expiryTime := w.synchronizeClocks().Add(time.Minute)
		key := w.createExpiringEnvelopes(t, 1, expiryTime)
		w.runOutage(func() { w.createExpiringEnvelopes(t, expiringEnvelopeCount, expiryTime.Add(-time.Second)) })
		w.home.stopSite()
		w.requireExpiry(t, w.away, key, expiryTime)
	})
}

func TestFileThatCannotCrossDelaysOnlyItsEnvelope(t *testing.T) {
	newReference := func(w scriptedWorld, fileSize int64) write {
		create := w.newCreateWithFile(fileSize)
		w.home.files.storeFile(create.staged[0], 0).uploadTime = w.now + time.Hour
		create.staged = nil
		return create
	}
	for name, newBlockedWrite := range map[string]func(*testing.T, scriptedWorld) write{
		"large reference while nothing is owed": func(_ *testing.T, w scriptedWorld) write {
			w.away.files.holdEndTime = w.now + time.Hour
			return newReference(w, shard.MaxGatedSize+1)
		},
		"large file that was staged during an outage": func(_ *testing.T, w scriptedWorld) write {
			w.away.files.holdEndTime = w.now + time.Hour
			create := w.newCreateWithFile(shard.MaxGatedSize + 1)
			create.isStagedDuringOutage = true
			return create
		},
		"small reference while files are owed": func(t *testing.T, w scriptedWorld) write {
			w.runOutage(func() { w.requireReceipt(t, w.home, w.newCreateWithFile(smallFileSize)) })
			return newReference(w, smallFileSize)
		},
		"small owed file of an earlier step": func(t *testing.T, w scriptedWorld) write {
			create := w.newCreateWithFile(smallFileSize)
			w.runOutage(func() { w.key = w.requireReceipt(t, w.home, create).GetEnvelopeKey(create.key) })
			return w.newSign(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, w scriptedWorld) {
				blocked := newBlockedWrite(t, w)
				require.Nil(t, w.awaitResult(w.workload.sendWrite(w.home, blocked)).Receipt)
				require.True(t, w.requireReceipt(t, w.home, w.newSign(0)).IsTwoSite)
				w.away.files.holdEndTime = 0
				require.True(t, w.requireReceipt(t, w.home, blocked).IsTwoSite)
			})
		})
	}
}

func TestEnvelopeIsAnsweredAfterOutageInterruptsItsPurge(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		w.requireReceipt(t, w.home, w.workload.newWrite(w.key, &envelope.Request{Type: envelope.StepType_STEP_TYPE_VOID}, 0, false))
		w.away.stopSite()
		w.awaitResult(w.workload.sendOperation(w.home, shard.OperationKind_OPERATION_KIND_PURGE, w.key))
		result := w.awaitResult(w.workload.sendOperation(w.home, shard.OperationKind_OPERATION_KIND_READ, w.key))
		require.NotEqualValues(t, problem.Unavailable, result.Problem.GetCode(), "the result is %v", result)
	})
}

func TestEnvelopeIsAnsweredAfterOutageFollowsTheAppendOfItsPurge(t *testing.T) {
	knownbug.ExpectFailure(t, "K34", `Should not be: "unavailable"`)
	runScript(t, func(t *testing.T, w scriptedWorld) {
		w.requireReceipt(t, w.home, w.workload.newWrite(w.key, &envelope.Request{Type: envelope.StepType_STEP_TYPE_VOID}, 0, false))
		w.home.dropsCall = func(call *shard.Call) bool { return call.Shipment != nil }
		purge := w.workload.sendOperation(w.home, shard.OperationKind_OPERATION_KIND_PURGE, w.key)
		w.waitUntil("purge", recoveryTimeout, func() string { return describeIf(!w.home.getView().envelopes[w.key].hasPurge, "home has no purge") })
		w.away.stopSite()
		w.awaitResult(purge)
		result := w.awaitResult(w.workload.sendOperation(w.home, shard.OperationKind_OPERATION_KIND_READ, w.key))
		require.NotEqualValues(t, problem.Unavailable, result.Problem.GetCode(), "the result is %v", result)
	})
}

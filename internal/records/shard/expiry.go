package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/records/crosssite"
)

const (
	// expiryBatchLength rows are examined at a time, and expiryBatchDelay lets requests run in between.
	expiryBatchLength = 128
	expiryBatchDelay  = time.Millisecond
	// expiryHorizon bounds how far a scan looks ahead, and so the deleted rows that it steps over.
	expiryHorizon    = time.Minute
	expiryTimeout    = 3 * time.Second
	expiryRetryDelay = time.Second
	// ExpiryWindowSize is the cost of the expiries that a node has in flight, like the first window of a bulk send.
	// Each costs 1, and 1 more per bytesPerExpiryCost of its history.
	ExpiryWindowSize   = 128
	bytesPerExpiryCost = 4 << 10
	// maxExpiryHoldTime is how long a batch counts against the window, so that a shard in an outage does not block the others.
	maxExpiryHoldTime = 500 * time.Millisecond
)

// expiryScanner drives the expire steps of envelopes that no action touches. An action that comes late
// causes the step itself, in applyAppend.
type expiryScanner struct {
	*leadership
	operations *operationScheduler
	evaluator  *operationEvaluator

	// cursor is the first expiry row that has not been examined, or nil for the start.
	cursor []byte
	// nextScanTime is in Unix microseconds.
	nextScanTime int64
	isRunning    bool
	// window is nil until its first use. The running batch leaves it at releaseTime.
	window      *pacing.WindowUser
	releaseTime time.Time
	// hasFailure means that a row before cursor needs another attempt, which starts at retryTime.
	hasFailure bool
	retryTime  time.Time
	inputs     homeInputs
}

// homeInputs holds everything on which crosssite.State.CanAppendStep depends.
type homeInputs struct {
	ownWatermark, peerWatermark, privatePosition uint64
	isDetached, hasSoloGrant                     bool
}

func (s *expiryScanner) restartScan() {
	s.cursor, s.nextScanTime, s.hasFailure, s.retryTime = nil, 0, false, time.Time{}
}

// observeOutcome moves the scan back to the rows that a command has added.
func (s *expiryScanner) observeOutcome(result *outcome) {
	expiryTime := result.earliestExpiryTime
	if expiryTime == 0 {
		return
	}
	if key := appendExpiryPrefix(nil, expiryTime); bytes.Compare(key, s.cursor) < 0 {
		s.cursor = key
	}
	s.nextScanTime = min(s.nextScanTime, expiryTime)
}

func (s *expiryScanner) expireEnvelopes() {
	p := s.protocol
	inputs := homeInputs{p.OwnWatermark, p.PeerWatermark, p.GetPrivatePosition(), p.IsDetached, p.HasSoloGrant}
	if inputs != s.inputs || !s.retryTime.IsZero() && s.isDue(s.retryTime) {
		s.inputs = inputs
		s.restartScan()
	}
	if s.isRunning {
		if s.isDue(s.releaseTime) {
			s.leaveWindow()
		}
		return
	}
	now, isDue := s.planExpiryScan()
	if !isDue {
		s.leaveWindow()
		return
	}
	maxCost := s.getWindow().ReserveFreeCost()
	if maxCost == 0 {
		return
	}
	operations, cost := s.scanExpiryRows(now, maxCost)
	if s.window.SetCost(cost); len(operations) == 0 {
		s.planExpiryScan()
		return
	}
	s.isRunning, s.releaseTime = true, s.now.Add(maxExpiryHoldTime)
	s.isDue(s.releaseTime)
	// Marked as forwarded, an operation is never sent to the peer, which expires its own envelopes.
	s.operations.startOperations(&Operations{Operations: operations, TimeoutMilliseconds: uint32(expiryTimeout.Milliseconds())}, callerEvidence{isForwarded: true}, func(reply *Reply) {
		for _, result := range reply.Results {
			err := result.GetError()
			s.hasFailure = s.hasFailure || result.NeedsRetry || problem.HasCode(err, problem.Unavailable) || problem.HasCode(err, problem.Overloaded)
		}
		s.isRunning, s.nextScanTime = false, 0
		s.leaveWindow()
		s.isDue(s.now.Add(expiryBatchDelay))
	})
}

func (s *expiryScanner) getWindow() *pacing.WindowUser {
	if options := &s.machine.options; s.window == nil {
		s.window = cmp.Or(options.ExpiryWindow, pacing.NewSharedWindow(ExpiryWindowSize)).NewUser(options.RequestFlush)
	}
	return s.window
}

func (s *expiryScanner) leaveWindow() { s.getWindow().SetCost(0) }

// planExpiryScan returns the earliest possible time if a scan is due, and otherwise arranges a Flush for it.
func (s *expiryScanner) planExpiryScan() (now int64, isDue bool) {
	now, isCertain := s.evaluator.readStepTime()
	now, _ = s.machine.options.Clocks.getTimeBounds(now)
	delay := min(max(s.nextScanTime-now, 0), expiryHorizon.Microseconds())
	return now, isCertain && s.isDue(s.now.Add(time.Duration(delay)*time.Microsecond))
}

// scanExpiryRows advances the cursor, and returns an operation for each due envelope that this site can order,
// until their cost reaches maxCost.
func (s *expiryScanner) scanExpiryRows(now int64, maxCost int) (operations []*Operation, cost int) {
	if s.cursor == nil {
		s.cursor = []byte{prefixExpiry}
	}
	s.nextScanTime = now + expiryHorizon.Microseconds()
	start, end, rowCount, hasMore := s.cursor, appendExpiryPrefix(nil, s.nextScanTime), 0, false
	// The cursor is beyond end only if the clock was set back.
	if bytes.Compare(start, end) >= 0 {
		start = appendExpiryPrefix(nil, now)
	}
	s.cursor = appendExpiryPrefix(nil, now+1)
	s.machine.storage.Scan(start, end, func(key, value []byte) bool {
		if expiryTime := int64(binary.BigEndian.Uint64(key[1:])); expiryTime > now {
			s.nextScanTime = expiryTime
			return false
		}
		rowCount++
		if hasMore = rowCount > expiryBatchLength || cost >= maxCost; hasMore {
			s.cursor, s.nextScanTime = bytes.Clone(key), now+expiryBatchDelay.Microseconds()
			return false
		}
		due := ids.EnvelopeKey(key[len(key)-ids.EnvelopeKeyLength:])
		if s.protocol.CanAppendStep(crosssite.Birth{Origin: due.GetOrigin(), Position: binary.BigEndian.Uint64(value)}) {
			operations = append(operations, &Operation{Kind: OperationKind_OPERATION_KIND_WRITE, EnvelopeKey: due[:], Request: envelope.NewExpireRequest()})
			cost += 1 + s.machine.histories.getCompactHistory(due).encodedSize/bytesPerExpiryCost
		}
		return true
	})
	// The retry waits for the end of the pass, so that rows that keep failing hold up no others.
	if s.hasFailure && s.retryTime.IsZero() && !hasMore {
		s.retryTime = s.now.Add(expiryRetryDelay)
		s.isDue(s.retryTime)
	}
	return operations, cost
}

// ensureExpiryFiles is ensureStepFiles, except that it fails at once for a file that this site still owes, because the
// scan waits for its whole batch. A later pass repeats the expiry. A doubtful file may never arrive, so the peer is asked for it.
func (e *operationEvaluator) ensureExpiryFiles(o *operation, steps []historyStep) {
	files, waiter := getStepFiles(o.key, e.machine.findUngatedSteps(steps)), o.suspend()
	e.environment.FindAbsentFiles(files, func(absent []ids.FileInfo, err error) {
		if err != nil {
			absent = files
		}
		isOwed := func(file ids.FileInfo) bool { return e.peer.isGone() || !e.environment.IsFileDoubtful(file) }
		switch {
		case !waiter.isCurrent():
		case slices.ContainsFunc(absent, isOwed):
			e.operations.failOperation(o, problem.Unavailablef(problem.ReasonFileUnavailable, "site %s owes a file of envelope %s", e.machine.options.Site, o.key.GetID()))
		default:
			e.ensureStepFiles(o, o.key, steps)
		}
	})
}

package shard

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

const (
	// maxExpressPieceSize is the size of steps after which an express copy continues in another call.
	maxExpressPieceSize = 256 << 10
	// maxPipelinedExpressSize is the size of an envelope's calls in flight from which a further step waits for one
	// of them. Each call repeats the unconfirmed steps of the others, so that it is a copy by itself.
	maxPipelinedExpressSize = 16 << 10
)

// expressFlight describes the calls in flight for one envelope.
type expressFlight struct {
	// sentVersion is where the latest call ends, and size is the sum over all calls.
	sentVersion, size int
	waiters           []expressWaiter
}

// expressWaiter is an operation that needs a confirmation up to version.
type expressWaiter struct {
	version int
	resume  func(error)
}

// expressReplicator holds both ends of the express path, by which final steps and their files reach the
// peer ahead of a backlog.
type expressReplicator struct {
	*leadership
	confirmer  *confirmer
	peer       *peerView
	operations *operationScheduler
	evaluator  *operationEvaluator

	// confirmedVersions maps an envelope to the version up to which the peer holds its steps and files.
	confirmedVersions map[ids.EnvelopeKey]uint32
	// generation rises whenever confirmedVersions becomes invalid, and with it the calls in flight.
	generation uint64
	// flights has an entry for each envelope with a call in flight.
	flights map[ids.EnvelopeKey]*expressFlight
	// received holds copies whose files are here, until they are proposed.
	received []receivedCopy
}

func (x *expressReplicator) recordConfirmation(key ids.EnvelopeKey, version uint32) {
	if x.confirmedVersions == nil || len(x.confirmedVersions) >= maxExpressVersions {
		x.confirmedVersions = map[ids.EnvelopeKey]uint32{}
	}
	x.confirmedVersions[key] = max(x.confirmedVersions[key], version)
}

func (x *expressReplicator) forgetConfirmations() {
	x.confirmedVersions = nil
	x.generation++
}

// sendExpress sends the next piece of what the peer may lack of steps, unless the calls in flight cover them or are too large.
// The operation is evaluated again after the envelope's next reply, whose confirmation counts even if the operation has ended.
func (x *expressReplicator) sendExpress(o *operation, key ids.EnvelopeKey, steps []historyStep) {
	start := len(steps)
	for start > int(x.confirmedVersions[key]) && !x.evaluator.isReplicated(steps[start-1].location) {
		start--
	}
	if !o.hasPushedFiles {
		o.hasPushedFiles = true
		x.evaluator.startPush(o.removeStagedFiles(getStepFiles(key, steps[start:])))
	}
	flight, waiter := x.flights[key], expressWaiter{len(steps), x.operations.awaitSuccess(o, func() {})}
	if flight == nil {
		flight = &expressFlight{}
	} else if flight.sentVersion >= waiter.version || flight.size >= maxPipelinedExpressSize {
		flight.waiters = append(flight.waiters, waiter)
		return
	}
	request, end := x.buildPiece(key, steps, start)
	if request == nil {
		x.operations.parkOperation(o)
		return
	}
	if x.flights == nil {
		x.flights = map[ids.EnvelopeKey]*expressFlight{}
	}
	generation, size := x.generation, request.SizeVT()
	x.flights[key] = flight
	flight.sentVersion, flight.size, flight.waiters = end, flight.size+size, append(flight.waiters, waiter)
	x.callWithExpress(request, func(_ *Reply, err error) {
		if err == nil && generation == x.generation {
			x.recordConfirmation(key, uint32(end))
		}
		if flight.size -= size; flight.size == 0 {
			delete(x.flights, key)
		}
		flight.resumeWaiters(err)
	})
}

// resumeWaiters starts with the highest version, whose piece then carries the steps of all others.
func (f *expressFlight) resumeWaiters(err error) {
	waiters := f.waiters
	f.waiters = nil
	slices.SortStableFunc(waiters, func(left, right expressWaiter) int { return right.version - left.version })
	for _, waiter := range waiters {
		waiter.resume(err)
	}
}

// buildPiece returns the request for steps[start:end], or nil if storage no longer has those steps.
func (x *expressReplicator) buildPiece(key ids.EnvelopeKey, steps []historyStep, start int) (request *Express, end int) {
	evidence := x.peer.getEvidence()
	needsCopy := func(step historyStep) bool { return !x.protocol.IsAtBothSites(step.location, evidence) }
	request, end = &Express{EnvelopeKey: key[:]}, len(steps)
	if needsCopy(steps[end-1]) {
		// The peer stores a copy under the log position of its last step, which the steps of one amendment share.
		canEndAt := func(index int) bool {
			return index == len(steps) || needsCopy(steps[index-1]) && steps[index-1].location.Position != steps[index].location.Position
		}
		request.Copy = &ExpressCopy{EnvelopeKey: key[:], TakeoverDoubt: x.protocol.TakeoverDoubt}
		request.Copy.DefersRetentionStart = x.machine.readCustodyRow(key).Policy.GetRetentionStartUnixMicro() != 0
		if x.protocol.VoidsPeerCreates() {
			request.Copy.VoidsCreatesAfter = new(x.protocol.MirrorPosition)
		}
		for end = start + slices.IndexFunc(steps[start:], needsCopy); len(request.Copy.Steps) == 0 || !canEndAt(end); {
			copied, isFound := loadCompleteSteps(x.machine.storage, key, steps, end, maxExpressPieceSize)
			if !isFound {
				return nil, 0
			}
			request.Copy.Steps, end = append(request.Copy.Steps, getEncodedSteps(copied)...), end+len(copied)
		}
		request.Copy.Position = steps[end-1].location.Position
	}
	request.Files = newFileReferences(getStepFiles(key, steps[start:end]), false)
	return request, end
}

func (x *expressReplicator) handleExpress(request *Express, reply func(*Reply)) {
	hasValidCopy := request.Copy == nil || len(request.Copy.EnvelopeKey) == ids.EnvelopeKeyLength
	if !hasValidCopy || !areValidReferences(request.Files) || len(x.received) >= maxActiveOperations || request.Copy != nil && x.machine.options.lacksSpace() {
		reply(&Reply{IsRefused: true})
		return
	}
	mirrorFloor, peerRunID, epoch := x.protocol.MirrorFloor, x.confirmer.peerRunID, x.environment.GetPinEpoch()
	files := append(getDistinctFiles(request.Files), findDoubtfulEnvelopeFiles(x.peer, request.EnvelopeKey)...)
	x.ensureCheckedFiles(files, request, func(err error) {
		switch {
		case err != nil || x.isStopped || mirrorFloor != x.protocol.MirrorFloor || peerRunID != x.confirmer.peerRunID || epoch < x.cleanupEpoch:
			reply(&Reply{IsRefused: true})
		case request.Copy == nil:
			reply(&Reply{})
		default:
			x.received = append(x.received, receivedCopy{request.Copy, reply})
		}
	})
}

// addExpressCopies moves received copies into command. It returns nil if there are none.
func (x *expressReplicator) addExpressCopies(command *Command) func(*outcome) {
	count := 0
	for size := 0; count < len(x.received) && size < maxCommandSize; count++ {
		command.ExpressCopies = append(command.ExpressCopies, x.received[count].copy)
		size += x.received[count].copy.SizeVT()
	}
	if count == 0 {
		return nil
	}
	proposed := x.received[:count]
	x.received = x.received[count:]
	return func(*outcome) {
		for _, stored := range proposed {
			stored.reply(&Reply{})
			x.evaluator.answerFromCopy(stored.copy)
			x.peer.feed.observeExpressCopy(stored.copy)
		}
	}
}

func (x *expressReplicator) refuseCopies() {
	for _, pending := range x.received {
		pending.reply(&Reply{IsRefused: true})
	}
	x.received = nil
}

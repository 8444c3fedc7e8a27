package shard

import (
	"math"
	"slices"

	"serafin.example/store/internal/ids"
)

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
	// received holds copies whose files are here, until they are proposed.
	received []receivedCopy
}

func (x *expressReplicator) recordConfirmation(key ids.EnvelopeKey, version uint32) {
	if x.confirmedVersions == nil || len(x.confirmedVersions) >= maxExpressVersions {
		x.confirmedVersions = map[ids.EnvelopeKey]uint32{}
	}
	x.confirmedVersions[key] = max(x.confirmedVersions[key], version)
}

// sendExpress sends the peer what it may lack of steps, and resumes the operation when the peer holds it.
func (x *expressReplicator) sendExpress(o *operation, key ids.EnvelopeKey, steps []historyStep) {
	start := len(steps)
	for start > int(x.confirmedVersions[key]) && !x.evaluator.isReplicated(steps[start-1].location) {
		start--
	}
	missing, evidence := steps[start:], x.peer.getEvidence()
	files := getStepFiles(key, missing)
	request := &Express{Files: newFileReferences(files, false), EnvelopeKey: key[:]}
	if last := missing[len(missing)-1].location; !x.protocol.IsAtBothSites(last, evidence) {
		first := slices.IndexFunc(missing, func(step historyStep) bool { return !x.protocol.IsAtBothSites(step.location, evidence) })
		copied, isFound := loadCompleteSteps(x.machine.storage, key, steps, start+first, math.MaxInt)
		if !isFound {
			x.operations.parkOperation(o)
			return
		}
		request.Copy = &ExpressCopy{EnvelopeKey: key[:], Steps: getEncodedSteps(copied), Position: last.Position, TakeoverDoubt: x.protocol.TakeoverDoubt}
	}
	if !o.hasPushedFiles {
		o.hasPushedFiles = true
		x.evaluator.startPush(slices.DeleteFunc(files, func(file ids.FileInfo) bool { return o.isStaged(file.Key) }))
	}
	resume := x.operations.awaitSuccess(o, func() { x.recordConfirmation(key, uint32(len(steps))) })
	x.peer.callPeer(&Call{Express: request}, func(_ *Reply, err error) { resume(err) })
}

func (x *expressReplicator) handleExpress(request *Express, reply func(*Reply)) {
	hasValidCopy := request.Copy == nil || len(request.Copy.EnvelopeKey) == ids.EnvelopeKeyLength
	if !hasValidCopy || !areValidReferences(request.Files) || len(x.received) >= maxActiveOperations || request.Copy != nil && x.machine.options.lacksSpace() {
		reply(&Reply{IsRefused: true})
		return
	}
	mirrorFloor, peerRunID, epoch := x.protocol.MirrorFloor, x.confirmer.peerRunID, x.environment.GetPinEpoch()
	files := append(getDistinctFiles(request.Files), findDoubtfulEnvelopeFiles(x.peer, request.EnvelopeKey)...)
	x.environment.EnsureFiles(files, true, func(err error) {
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
		}
	}
}

func (x *expressReplicator) refuseCopies() {
	for _, pending := range x.received {
		pending.reply(&Reply{IsRefused: true})
	}
	x.received = nil
}

package shard

import (
	"bytes"
	"slices"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
)

// maxExpressVersions bounds expressState.confirmedVersions. Forgetting one only repeats a transfer.
const maxExpressVersions = 1 << 14

// expressState holds both ends of the express path, by which final steps and their files reach the
// peer ahead of a backlog.
type expressState struct {
	// confirmedVersions maps an envelope to the version up to which the peer holds its steps and files.
	confirmedVersions map[ids.EnvelopeKey]uint32
	// received holds copies whose files are here, until they are proposed.
	received []receivedCopy
}

type receivedCopy struct {
	copy  *ExpressCopy
	reply func(*Reply)
}

// answerFromStep answers a write from the step that has its request id.
func (l *leader) answerFromStep(o *operation, target *history, version uint32) {
	key, steps := target.key, target.steps[:version]
	l.awaitFinality(o, target, version, func() {
		if steps[version-1].fingerprint == newRequestDigest(o.Request.Fingerprint) {
			l.issueReceipt(o, key, steps)
			return
		}
		// A deposed leader may not know that the envelope has been purged.
		if l.ensureLeadership(o) {
			l.failOperation(o, newKeyReusedError(o))
		}
	})
}

// newKeyReusedError is not permanent for a row of a bulk send, which an earlier attempt may create at the other site.
func newKeyReusedError(o *operation) *problem.Error {
	err := problem.Errorf(problem.IdempotencyKeyReused, "Idempotency-Key %q was already used for a different request", o.Request.IdempotencyKey)
	err.IsPermanent = !o.Request.IsBulk
	return err
}

// issueReceipt answers with the receipt of the last of steps, which is final. two_site means that the
// steps and all their files are at both sites; single_site needs an absent peer.
func (l *leader) issueReceipt(o *operation, key ids.EnvelopeKey, steps []historyStep) {
	last, version := &steps[len(steps)-1], uint32(len(steps))
	isTwoSite := l.isReplicated(last.location) || l.express.confirmedVersions[key] >= version
	switch {
	case !l.ensureLeadership(o):
	case o.checkedVersion < version && l.machine.mayOweFiles(last):
		l.ensureStepFiles(o, key, steps)
	case isTwoSite || l.peer.isAbsent:
		l.finishOperation(o, &Result{Receipt: &Receipt{
			Origin: uint32(key.GetOrigin()), Version: version, Status: last.status, StepHash: last.hash[:], IsTwoSite: isTwoSite,
		}})
	default:
		l.sendExpress(o, key, steps)
	}
}

// isReplicated reports whether the log alone shows that the peer holds a step and the envelope's files up to it.
func (l *leader) isReplicated(step crosssite.StepLocation) bool {
	if step.Site != l.machine.options.Site {
		return !l.protocol.IsSeeded(step)
	}
	return l.protocol.IsGated(step) && l.protocol.IsAtBothSites(step, l.getEvidence())
}

// sendExpress sends the peer what it may lack of steps, and resumes the operation when the peer holds it.
func (l *leader) sendExpress(o *operation, key ids.EnvelopeKey, steps []historyStep) {
	start := len(steps)
	for start > int(l.express.confirmedVersions[key]) && !l.isReplicated(steps[start-1].location) {
		start--
	}
	missing, evidence := steps[start:], l.getEvidence()
	files := getStepFiles(key, missing)
	request := &Express{Files: newFileReferences(files, false)}
	if last := missing[len(missing)-1].location; !l.protocol.IsAtBothSites(last, evidence) {
		first := slices.IndexFunc(missing, func(step historyStep) bool { return !l.protocol.IsAtBothSites(step.location, evidence) })
		request.Copy = &ExpressCopy{EnvelopeKey: key[:], Steps: getEncodedSteps(missing[first:]), Position: last.Position}
	}
	if !o.hasPushedFiles {
		o.hasPushedFiles = true
		l.startPush(slices.DeleteFunc(files, func(file ids.FileInfo) bool { return o.isStaged(file.Key) }))
	}
	resume := l.awaitSuccess(o, func() { l.express.recordConfirmation(key, uint32(len(steps))) })
	l.callPeer(&Call{Express: request}, peerCallTimeout, func(_ *Reply, err error) { resume(err) })
}

func (s *expressState) recordConfirmation(key ids.EnvelopeKey, version uint32) {
	if s.confirmedVersions == nil || len(s.confirmedVersions) >= maxExpressVersions {
		s.confirmedVersions = map[ids.EnvelopeKey]uint32{}
	}
	s.confirmedVersions[key] = max(s.confirmedVersions[key], version)
}

func (l *leader) handleExpress(request *Express, reply func(*Reply)) {
	hasValidCopy := request.Copy == nil || len(request.Copy.EnvelopeKey) == ids.EnvelopeKeyLength
	if !hasValidCopy || !areValidReferences(request.Files) || len(l.express.received) >= maxActiveOperations {
		reply(&Reply{IsRefused: true})
		return
	}
	mirrorFloor, epoch := l.protocol.MirrorFloor, l.environment.GetPinEpoch()
	l.environment.EnsureFiles(getDistinctFiles(request.Files), true, func(err error) {
		switch {
		case err != nil || l.isStopped || mirrorFloor != l.protocol.MirrorFloor || epoch < l.cleanupEpoch:
			reply(&Reply{IsRefused: true})
		case request.Copy == nil:
			reply(&Reply{})
		default:
			l.express.received = append(l.express.received, receivedCopy{request.Copy, reply})
		}
	})
}

// addExpressCopies moves received copies into command. It returns nil if there are none.
func (l *leader) addExpressCopies(command *Command) func(*outcome) {
	count := 0
	for size := 0; count < len(l.express.received) && size < maxCommandSize; count++ {
		command.ExpressCopies = append(command.ExpressCopies, l.express.received[count].copy)
		size += l.express.received[count].copy.SizeVT()
	}
	if count == 0 {
		return nil
	}
	proposed := l.express.received[:count]
	l.express.received = l.express.received[count:]
	return func(*outcome) {
		for _, stored := range proposed {
			stored.reply(&Reply{})
			l.answerFromCopy(stored.copy)
		}
	}
}

// answerFromCopy answers the forwarded action whose step ends a committed copy. The step is final and at
// both sites with its files, so the home's reply, one round trip later, would say the same.
func (l *leader) answerFromCopy(expressCopy *ExpressCopy) {
	var last StoredStep
	if len(expressCopy.Steps) == 0 || last.UnmarshalVT(expressCopy.Steps[len(expressCopy.Steps)-1]) != nil {
		return
	}
	key, step := ids.EnvelopeKey(expressCopy.EnvelopeKey), last.Step
	o := l.operations.mirrorWatchers[watchKey{key, newRequestDigest(step.GetRequest().GetRequestId())}]
	if o != nil && o.Request != nil && bytes.Equal(o.Request.Fingerprint, step.GetRequest().GetFingerprint()) && expressCopy.Position > l.protocol.MirrorPosition {
		l.finishOperation(o, &Result{Receipt: &Receipt{
			Origin: uint32(key.GetOrigin()), Version: step.Version, Status: step.Status, StepHash: step.Hash, IsTwoSite: true,
		}})
	}
}

func (s *expressState) refuseCopies() {
	for _, pending := range s.received {
		pending.reply(&Reply{IsRefused: true})
	}
	s.received = nil
}

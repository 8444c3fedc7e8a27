package shard

import (
	"bytes"
	"slices"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
)

const (
	// MaxGatedSize is the size up to which files may still be in flight when their step is appended.
	// Larger ones cross first, so that they never hold up the shard's log at the peer's gate.
	MaxGatedSize = 1 << 20
	// maxTentativeEntries bounds the log that an attached shard builds up behind a blocked gate.
	maxTentativeEntries = 1 << 16
)

func (l *leader) evaluateWrite(o *operation) {
	if o.isCreateForPeer && l.forwardCreate(o) {
		return
	}
	isNewCreate := isCreate(o.Request) && o.Kind == OperationKind_OPERATION_KIND_WRITE && !o.hasBeenProposed
	if isNewCreate && o.MissingFileHash == nil && l.hasLease() {
		// The key is almost always new, and it is looked up when the command applies.
		l.appendRequest(o, nil)
		return
	}
	decision := l.machine.decideWrite(o.key, o.Request, o.checkedVersion)
	switch decision.verdict {
	case verdictRepeat:
		l.answerFromStep(o, decision.history, decision.repeatedVersion)
	case verdictReject:
		l.rejectOperation(o, decision.history, decision.rejection)
	case verdictPurged:
		l.answerPurged(o, decision.history)
	case verdictNotHome:
		l.forwardOperation(o)
	case verdictNeedsGrant:
		l.awaitHandoff(o)
	case verdictNeedsFiles:
		l.ensureStepFiles(o, decision.history.key, decision.history.steps)
	case verdictAppend:
		l.evaluateNewStep(o, decision.history)
	}
}

// evaluateNewStep handles a request that no step repeats and that the envelope allows. target is nil for a create.
func (l *leader) evaluateNewStep(o *operation, target *history) {
	switch {
	case o.Kind == OperationKind_OPERATION_KIND_FIND_CREATE:
		if l.ensureLeadership(o) {
			l.finishOperation(o, &Result{})
		}
	case target == nil && !l.ensureKeyIsFreeAtPeer(o):
	case o.MissingFileHash == nil:
		l.appendRequest(o, target)
	case target != nil:
		l.rejectOperation(o, target, newMissingFileError(o))
	case l.ensureLeadership(o):
		l.failOperation(o, newMissingFileError(o))
	}
}

func newMissingFileError(o *operation) *problem.Error {
	return problem.Errorf(problem.FileNotFound, "no file with sha256 %x has been uploaded", o.MissingFileHash)
}

// ensureKeyIsFreeAtPeer reports whether a create may go ahead. Under a lease this site holds every create
// that the peer has acknowledged. Without one it asks the peer, unless the peer cannot answer.
func (l *leader) ensureKeyIsFreeAtPeer(o *operation) bool {
	switch {
	case o.isKeyFreeAtPeer || l.peer.isAbsent || l.hasLease():
		return true
	case o.Request.IdempotencyKey == "" && !o.Request.IsBulk:
		// The key derives from a random request id, which only this site has received.
		return true
	case o.probeResult == nil && !l.protocol.IsMirrorOpen:
		l.lease.waiters = append(l.lease.waiters, o.suspend())
	default:
		l.forwardOperation(o)
	}
	return false
}

// appendRequest queues the request for a command once its files are where the seam requires them.
func (l *leader) appendRequest(o *operation, target *history) {
	isBlocked := !l.protocol.IsDetached && l.protocol.LogPosition-l.peer.confirmedPosition > maxTentativeEntries
	switch {
	case isBlocked:
		l.parkOperation(o)
	case l.needsPin(o):
		l.pinOperationFiles(o, o.Request.GetFileInfos(o.key.GetTenant()), o.isForwarded)
	case target != nil && !o.hasSealedFiles && target.state.IsCompletedBy(o.Request):
		// Earlier gates say nothing about later losses, and a seal must not cover a file that is gone.
		l.environment.EnsureFiles(getStepFiles(o.key, target.steps), false, l.awaitSuccess(o, func() { o.hasSealedFiles = true }))
	case l.pushOwedFiles(o, target):
		l.queueAppend(o)
	}
}

func (l *leader) needsPin(o *operation) bool {
	return len(o.Request.GetFiles()) > 0 && o.pinEpoch < l.cleanupEpoch
}

// pinOperationFiles resumes the operation once files are pinned at the current cleanup epoch.
func (l *leader) pinOperationFiles(o *operation, files []ids.FileInfo, isExpected bool) {
	if l.isPinEpochStale() {
		l.parkOperation(o)
		return
	}
	epoch := l.environment.GetPinEpoch()
	l.environment.EnsureFiles(files, isExpected, l.awaitSuccess(o, func() { o.pinEpoch = epoch }))
}

// pushOwedFiles sends the files that the peer's gate will need and that the peer may still owe. It
// reports whether the step can be appended now.
func (l *leader) pushOwedFiles(o *operation, target *history) bool {
	if o.hasPushedFiles || l.protocol.IsDetached || !l.peer.report.GetOwesFiles() {
		return true
	}
	// A small referenced file is probably at the peer already, and cheap to fetch if it is not.
	files := slices.DeleteFunc(o.Request.GetFileInfos(o.key.GetTenant()), func(file ids.FileInfo) bool {
		return file.Size <= MaxGatedSize || o.isStaged(file.Key)
	})
	if target != nil {
		files = append(files, getStepFiles(o.key, l.machine.findUngatedSteps(target.steps))...)
	}
	if getTotalSize(files) > MaxGatedSize {
		l.environment.PushFiles(files, l.awaitSuccess(o, func() { o.hasPushedFiles = true }))
		return false
	}
	l.startPush(files)
	o.hasPushedFiles = true
	return true
}

// startPush saves the peer's gate a round trip. If the push fails, the gate fetches the files.
func (l *leader) startPush(files []ids.FileInfo) {
	if len(files) > 0 {
		l.environment.PushFiles(files, func(error) {})
	}
}

func (o *operation) isStaged(key ids.FileKey) bool {
	return slices.ContainsFunc(o.StagedFiles, func(staged *FileReference) bool { return bytes.Equal(staged.Key, key[:]) })
}

// ensureStepFiles fetches the files of steps that this site may still owe, ahead of the backlog.
func (l *leader) ensureStepFiles(o *operation, key ids.EnvelopeKey, steps []historyStep) {
	if l.isPinEpochStale() {
		l.parkOperation(o)
		return
	}
	files := getStepFiles(key, l.machine.findUngatedSteps(steps))
	l.environment.EnsureFiles(files, false, l.awaitSuccess(o, func() { o.checkedVersion = uint32(len(steps)) }))
}

func (l *leader) evaluateUpload(o *operation) {
	switch {
	case !l.peer.isGone():
		l.failOperation(o, problem.Unavailablef(problem.ReasonPeerUnreachable, "site %s answers, but has not stored the file", l.machine.getPeerSite()))
	case !l.protocol.IsDetached || l.isPinEpochStale():
		l.parkOperation(o)
	case o.pinEpoch < l.cleanupEpoch:
		// The peer would owe a file forever that a running cleanup round has deleted.
		l.pinOperationFiles(o, getDistinctFiles(o.StagedFiles), false)
	default:
		l.queueAppend(o)
	}
}

func (l *leader) queueAppend(o *operation) {
	o.isProposed, o.hasBeenProposed = true, true
	l.operations.appendQueue = append(l.operations.appendQueue, o)
}

// addAppends moves queued operations into command. It returns nil if there are none.
func (l *leader) addAppends(command *Command) func(*outcome) {
	table := &l.operations
	var proposed []*operation
	for size := 0; len(table.appendQueue) > 0 && size < maxCommandSize; table.appendQueue = table.appendQueue[1:] {
		o := table.appendQueue[0]
		if o.isFinished {
			continue
		}
		if l.needsPin(o) {
			// A cleanup round began while the operation was queued.
			o.isProposed = false
			l.parkOperation(o)
			l.isDue(table.unparkTime)
			continue
		}
		added := &Append{
			EnvelopeKey: o.EnvelopeKey, Request: o.Request, StagedFiles: o.StagedFiles, CheckedVersion: o.checkedVersion,
			IsPurge: o.Kind == OperationKind_OPERATION_KIND_PURGE,
		}
		command.Appends, proposed = append(command.Appends, added), append(proposed, o)
		size += added.SizeVT()
	}
	if len(proposed) == 0 {
		return nil
	}
	command.SealKeyId = l.machine.options.Sealer.GetKeyID()
	for index, o := range proposed {
		if o.hasSealedFiles {
			l.addSeal(command, command.Appends[index])
		}
	}
	return func(result *outcome) {
		for index, o := range proposed {
			// The commit of a command that was proposed after the operation arrived confirms leadership.
			o.isProposed, o.isLeadershipConfirmed = false, true
			switch {
			case o.isFinished:
			case o.Kind == OperationKind_OPERATION_KIND_RECORD_UPLOAD && result.isAppended[index]:
				l.finishOperation(o, &Result{})
			default:
				// An appended request now finds its own step, as any repeat would.
				l.evaluateOperation(o)
			}
		}
	}
}

// addSeal signs the step that requested becomes unless another step of its envelope applies first.
func (l *leader) addSeal(command *Command, requested *Append) {
	target, options := l.machine.histories.getHistory(ids.EnvelopeKey(requested.EnvelopeKey)), &l.machine.options
	sealer := options.Sealer.SelectKey(command.SealKeyId)
	if sealer != nil && target.state.CheckRequest(requested.Request) == nil {
		step := target.state.BuildStep(target.key.GetID(), requested.Request, options.Site, command.TimeUnixMicro, sealer)
		requested.Seal, requested.SealedHash = step.Seal, step.Hash
	}
}

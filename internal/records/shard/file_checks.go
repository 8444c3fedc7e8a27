package shard

import (
	"cmp"
	"errors"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// fileChecks is what an operation has learned about the files of its envelope. The gates that those files
// once passed say nothing about later losses. Each method that returns false has suspended the operation.
type fileChecks struct {
	// isVerified means that this site has intact bytes of the files that were doubtful or are being signed.
	isVerified bool
	// isAtPeer means that the peer has confirmed the files that it had ingested without.
	isAtPeer bool
	// earlyCheck is nil once its result has been used.
	earlyCheck *earlyCheck
	// peerCheck is the latest check of the peer's copies for a signature, or nil.
	peerCheck *peerFileCheck
	// skippedKeys holds the lost files that a void does without.
	skippedKeys map[ids.FileKey]bool
}

// checkBeforeAppend verifies all files for a signature and for the step that seals, and otherwise only the doubtful ones.
func (c *fileChecks) checkBeforeAppend(e *operationEvaluator, o *operation, target *history) bool {
	if !o.hasSealedFiles && target.state.IsCompletedBy(o.Request) {
		files := o.listSignedFiles(target)
		done := joinCallbacks(2, e.operations.awaitSuccess(o, func() { o.hasSealedFiles, c.isVerified = true, true }))
		if c.startVerification(e, o, files, done) {
			done(nil)
		}
		e.environment.EnsureFiles(files, false, o.Request.ComputeCheckID(o.key), done)
		return false
	}
	files := c.findFilesToVerify(e, o, o.key, target.steps)
	if !c.isVerified && !e.protocol.IsDetached && e.peer.report.GetOwesFiles() {
		// The peer's gate would hold up the log for these files.
		files = append(files, getStepFiles(o.key, e.machine.findUngatedSteps(target.steps))...)
	}
	return c.verifyFiles(e, o, files)
}

// checkBeforeExpress does not wait for the peer's check of a signature, which needs the files that the express copy pushes.
func (c *fileChecks) checkBeforeExpress(e *operationEvaluator, o *operation, key ids.EnvelopeKey, steps []historyStep) bool {
	if !c.verifyFiles(e, o, c.findFilesToVerify(e, o, key, steps)) {
		return false
	}
	c.startPeerCheck(e, o, key, steps)
	return true
}

// checkBeforeReceipt also covers repeats, and losses that the peer's gate has found since the append.
func (c *fileChecks) checkBeforeReceipt(e *operationEvaluator, o *operation, key ids.EnvelopeKey, steps []historyStep) bool {
	if !c.verifyFiles(e, o, c.findFilesToVerify(e, o, key, steps)) || !c.awaitPeerCheck(e, o, key, steps) {
		return false
	}
	files := c.findMissingAtPeer(e.peer, key, steps)
	if isRepeat := !o.hasBeenProposed && !o.isAtPeer; isRepeat && !c.isAtPeer && e.peer.report.GetHasDoubtfulFiles() {
		// A repeat passes no gate.
		files = slices.DeleteFunc(getStepFiles(key, steps), func(file ids.FileInfo) bool { return c.skippedKeys[file.Key] })
	}
	if len(files) == 0 || e.peer.isAbsent {
		return true
	}
	resume := e.operations.awaitSuccess(o, func() { c.isAtPeer = true })
	e.peer.callPeer(&Call{Express: &Express{Files: newFileReferences(files, false)}}, func(_ *Reply, err error) {
		c.isVerified = err == nil
		resume(err)
	})
	return false
}

func (c *fileChecks) verifyFiles(e *operationEvaluator, o *operation, files []ids.FileInfo) bool {
	if files = o.removeStagedFiles(files); c.isVerified || len(files) == 0 {
		return true
	}
	c.isVerified = c.startVerification(e, o, files, e.operations.awaitSuccess(o, func() { c.isVerified = true }))
	return c.isVerified
}

// startVerification is VerifyFiles for those of files that earlyCheck does not cover. If that check has already
// found all of them intact, it returns true and never calls done.
func (c *fileChecks) startVerification(e *operationEvaluator, o *operation, files []ids.FileInfo, done func(error)) (isFinished bool) {
	early, checkID := c.earlyCheck, o.Request.ComputeCheckID(o.key)
	if early == nil {
		e.environment.VerifyFiles(files, checkID, done)
		return false
	}
	c.earlyCheck = nil
	verifyRemainder := func() (isFinished bool) {
		remainder := slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool { return early.intactKeys[file.Key] })
		if len(remainder) > 0 {
			e.environment.VerifyFiles(remainder, checkID, done)
		}
		return len(remainder) == 0
	}
	if !early.isRunning {
		return verifyRemainder()
	}
	early.onFinished = func() {
		if verifyRemainder() {
			done(nil)
		}
	}
	return false
}

// findMissingAtPeer returns the files of steps that the peer's confirmations do not cover.
func (c *fileChecks) findMissingAtPeer(p *peerView, key ids.EnvelopeKey, steps []historyStep) []ids.FileInfo {
	missing := missingFileSet(p.report.GetMissingFiles())
	if c.isAtPeer || len(missing) == 0 {
		return nil
	}
	return slices.DeleteFunc(getStepFiles(key, steps), func(file ids.FileInfo) bool { return !missing.mayContain(file.Key) || c.skippedKeys[file.Key] })
}

// findDoubtfulFiles returns the files of steps that either site may lack. It decodes no step while there is none.
func findDoubtfulFiles(p *peerView, key ids.EnvelopeKey, steps []historyStep) []ids.FileInfo {
	own, peer := missingFileSet(p.machine.header.MissingFiles), missingFileSet(p.report.GetMissingFiles())
	if len(own) == 0 && len(peer) == 0 && !p.environment.HasDoubtfulFiles() {
		return nil
	}
	return slices.DeleteFunc(getStepFiles(key, steps), func(file ids.FileInfo) bool {
		return !own.mayContain(file.Key) && !peer.mayContain(file.Key) && !p.environment.IsFileDoubtful(file)
	})
}

// findDoubtfulEnvelopeFiles returns what a gate must check for an envelope besides the files of its new steps.
func findDoubtfulEnvelopeFiles(p *peerView, encodedKey []byte) []ids.FileInfo {
	if len(encodedKey) != ids.EnvelopeKeyLength || !p.environment.HasDoubtfulFiles() {
		return nil
	}
	target := p.machine.histories.findHistory(ids.EnvelopeKey(encodedKey))
	if target == nil {
		return nil
	}
	files := findDoubtfulFiles(p, target.key, target.steps)
	if target.state.IsTerminal() {
		// The log must not wait for an archive.
		return p.machine.omitBundledFiles(target.key, files)
	}
	return files
}

// listSignedFiles returns the files of target and those that the request names only by hash.
func (o *operation) listSignedFiles(target *history) []ids.FileInfo {
	return append(getStepFiles(o.key, target.steps), o.removeStagedFiles(o.Request.GetFileInfos(o.key.GetTenant()))...)
}

func (o *operation) removeStagedFiles(files []ids.FileInfo) []ids.FileInfo {
	return slices.DeleteFunc(files, func(file ids.FileInfo) bool { return o.isStaged(file.Key) })
}

// isExpiry is true for the leader's own operation, which needs neither files nor a receipt.
func (o *operation) isExpiry() bool { return o.Request.GetType() == envelope.StepType_STEP_TYPE_EXPIRE }

// skipAcceptedLosses reports whether the operation goes on without the files of lost. A void does once an operator has
// given them up, because only a terminal envelope can be purged.
func (o *operation) skipAcceptedLosses(lost *storeapi.LostFilesError) bool {
	if !lost.IsAccepted || o.Request.GetType() != envelope.StepType_STEP_TYPE_VOID || len(o.Request.Files) > 0 {
		return false
	}
	if o.fileChecks.skippedKeys == nil {
		o.fileChecks.skippedKeys = map[ids.FileKey]bool{}
	}
	for _, file := range lost.Files {
		o.fileChecks.skippedKeys[file.Key] = true
	}
	return true
}

// findLostFilesError returns nil unless err says that neither site has a file.
func findLostFilesError(err error) *storeapi.LostFilesError {
	lost, _ := errors.AsType[*storeapi.LostFilesError](err)
	return lost
}

// joinCallbacks returns a callback whose last of count calls passes the first error to done.
func joinCallbacks(count int, done func(error)) func(error) {
	var failure error
	return func(err error) {
		failure = cmp.Or(failure, err)
		if count--; count == 0 {
			done(failure)
		}
	}
}

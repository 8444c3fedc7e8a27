package shard

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	fileCacheLifetime = 10 * time.Second
	maxCachedFiles    = 1024
	// maxOverlappedPushSize is the size of files up to which an express copy does not wait for their push. Larger ones
	// queue for the link when a site returns, and the peer would fetch them a second time.
	maxOverlappedPushSize = 64 << 10
	// pushWaitTimeout bounds that wait: a stalled push must not fail a write whose files the peer already has.
	pushWaitTimeout = time.Second
)

// pushWaiter is an operation that sends its express copy at deadline, even if its push has not ended.
type pushWaiter struct {
	suspension
	deadline time.Time
}

// fileCache holds the files that the peer has recently confirmed. A stale entry only leaves a fetch to the peer's gate.
type fileCache struct {
	keys       map[ids.FileKey]bool
	expiryTime time.Time
}

func (c *fileCache) hasFile(now time.Time, key ids.FileKey) bool {
	return now.Before(c.expiryTime) && c.keys[key]
}

func (c *fileCache) addFiles(now time.Time, files []ids.FileInfo) {
	if !now.Before(c.expiryTime) || len(c.keys) >= maxCachedFiles {
		c.keys, c.expiryTime = map[ids.FileKey]bool{}, now.Add(fileCacheLifetime)
	}
	for _, file := range files {
		c.keys[file.Key] = true
	}
}

// transferFilesBeforeAppend reports whether the step can be appended now. If not, it suspends the operation until
// the peer holds the files for which its gate would block the shard's log. target is nil for a create.
func (e *operationEvaluator) transferFilesBeforeAppend(o *operation, target *history) bool {
	if o.hasPushedFiles || e.protocol.IsDetached {
		return true
	}
	var owed []ids.FileInfo
	if target != nil && e.peer.mayOweFiles() {
		owed = e.removeFilesAtPeer(getStepFiles(o.key, e.machine.findStepsToPush(target.steps)))
	}
	referenced := e.findReferencesToConfirm(o)
	if len(owed)+len(referenced) == 0 {
		o.hasPushedFiles = true
		return true
	}
	if e.peer.isOutOfService() {
		// The Detach resumes the operation.
		e.operations.parkOperation(o)
		return false
	}
	done := joinCallbacks(min(len(owed), 1)+min(len(referenced), 1), e.operations.awaitSuccess(o, func() {
		o.hasPushedFiles = true
		e.filesAtPeer.addFiles(e.now, slices.Concat(owed, referenced))
	}))
	if len(owed) > 0 {
		e.environment.PushFiles(owed, done)
	}
	if len(referenced) > 0 {
		e.confirmReferences(referenced, o.selectCheckID(referenced), done)
	}
	return false
}

// pushFilesBeforeExpress returns false if it has suspended the operation until the push of its owed files ends.
// If the push fails or exceeds pushWaitTimeout, the peer fetches them for the express copy.
func (e *operationEvaluator) pushFilesBeforeExpress(o *operation, key ids.EnvelopeKey, steps []historyStep) bool {
	if o.hasPushedFiles {
		return true
	}
	unconfirmed := steps[min(int(e.express.confirmedVersions[key]), len(steps)):]
	files := o.removeStagedFiles(getStepFiles(key, e.machine.findStepsToPush(unconfirmed)))
	if getTotalSize(files) <= maxOverlappedPushSize {
		return true
	}
	o.hasPushedFiles = true
	resume := e.operations.awaitSuccess(o, func() {})
	waiter := pushWaiter{o.suspend(), e.now.Add(pushWaitTimeout)}
	e.operations.pushWaiters = append(e.operations.pushWaiters, waiter)
	e.isDue(waiter.deadline) // Requests the wake-up.
	e.environment.PushFiles(files, func(error) { resume(nil) })
	return false
}

func (s *operationScheduler) resumeExpiredPushWaiters() {
	for len(s.pushWaiters) > 0 && s.isDue(s.pushWaiters[0].deadline) {
		waiter := s.pushWaiters[0]
		s.pushWaiters = s.pushWaiters[1:]
		s.resumeOperation(waiter.suspension)
	}
}

// confirmReferences calls done with the first answer, which comes from this site if files are recent uploads.
func (e *operationEvaluator) confirmReferences(files []ids.FileInfo, checkID ids.Check, done func(error)) {
	isFinished := false
	finish := func(err error) {
		if !isFinished && !e.isStopped {
			isFinished = true
			done(err)
		}
	}
	e.environment.FindConfirmedUploads(files, func() { finish(nil) })
	// The peer probably has these files, and fetches only those that it lacks.
	request := &Express{Files: newFileReferences(files, false), FetchesImmediately: true, CheckId: uint64(checkID)}
	e.peer.callPeer(&Call{Express: request}, func(_ *Reply, err error) { finish(err) })
}

// findReferencesToConfirm returns the files that the request has not sent to the peer, if they are large or may be owed.
// The report of this shard does not show a file that another shard owes, or that the peer's cleanup has deleted.
func (e *operationEvaluator) findReferencesToConfirm(o *operation) []ids.FileInfo {
	if o.isForwarded {
		// The peer has pinned the files of a request that it forwards.
		return nil
	}
	files := e.removeFilesAtPeer(o.Request.GetFileInfos(o.key.GetTenant()))
	if !o.HasUnsentFiles {
		files = o.removeStagedFiles(files)
	}
	if e.peer.mayOweFiles() {
		return files
	}
	if getTotalSize(files) <= MaxGatedSize {
		return nil
	}
	// The files of this shard's earlier steps have passed the gate, or are waiting at it already.
	e.filesAtPeer.addFiles(e.now, slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool { return !e.machine.isNeededHot(file.Key) }))
	return e.removeFilesAtPeer(files)
}

func (e *operationEvaluator) removeFilesAtPeer(files []ids.FileInfo) []ids.FileInfo {
	return slices.DeleteFunc(files, func(file ids.FileInfo) bool { return e.filesAtPeer.hasFile(e.now, file.Key) })
}

package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
)

// These repeat the values of package coordinator.
const (
	operationTimeout    = 3400 * time.Millisecond
	replyMargin         = 300 * time.Millisecond
	operationRetryDelay = 10 * time.Millisecond
)

// request is one API request, which follows the steps and the retries of package coordinator.
type request struct {
	*world
	number int
	site   *site
	// stopCount is that of site at startTime. The request ends with its node.
	stopCount int
	operation *shard.Operation
	startTime time.Duration
	deadline  time.Duration
	// result is nil until the request has ended.
	result *shard.Result
	done   func(*shard.Result)
}

func (r *request) String() string {
	return fmt.Sprintf("request %d (%v at site %s from %.4f s)", r.number, operationDescription{r.operation}, r.site.id, r.startTime.Seconds())
}

func (r *request) getKey() ids.EnvelopeKey { return ids.EnvelopeKey(r.operation.EnvelopeKey) }

func (r *request) finishRequest(result *shard.Result) {
	r.writeTrace("%v ends: %v", r, resultDescription{result})
	r.result = result
	if r.done != nil {
		r.done(result)
	}
}

func (r *request) failRequest(reason problem.Reason) {
	r.finishRequest(&shard.Result{Problem: &shard.Problem{Code: string(problem.Unavailable), Reason: string(reason)}})
}

// prepareFiles uploads staged, resolves the request's other files, and then submits the operation.
func (r *request) prepareFiles(staged []ids.FileInfo) {
	store, peerStore := r.site.files, r.site.getPeer().files
	// The node that serves the request may know an older epoch than the leader.
	epoch := max(store.epoch-drawElement[uint64](r.scheduler, 0, 0, 0, 1), 1)
	r.operation.PinEpoch = epoch
	var large []ids.FileInfo
	for _, file := range staged {
		r.operation.StagedFiles = append(r.operation.StagedFiles, shard.NewFileReference(file, !store.hasFile(file)))
		store.uploadFile(file, epoch)
		if file.Size <= shard.MaxGatedSize {
			continue
		}
		if r.operation.HasUnsentFiles = r.operation.HasUnsentFiles || r.site.isPeerGone; !r.operation.HasUnsentFiles {
			large = append(large, file)
		}
	}
	files := r.operation.Request.GetFileInfos(tenant)
	if missing := peerStore.findAbsent(store.findAbsent(files)); len(missing) > 0 && r.isLinkUp() {
		hash := missing[0].Key.GetHash()
		r.operation.MissingFileHash, r.operation.PinEpoch = hash[:], 0
		r.submitOperation()
		return
	}
	referenced := slices.DeleteFunc(files, func(file ids.FileInfo) bool { return slices.Contains(staged, file) })
	peerStore.fetchFiles(large, 0, func([]ids.FileInfo) {
		store.fetchFiles(referenced, epoch, func(failed []ids.FileInfo) {
			if len(failed) > 0 {
				r.failRequest(problem.ReasonFileUnavailable)
			} else {
				r.submitOperation()
			}
		})
	})
}

func (r *request) submitOperation() {
	r.writeTrace("%v starts", r)
	r.oracle.recordSubmission(r.operation)
	r.deadline = r.now + operationTimeout
	r.callLeader(r.operation)
}

func (r *request) callLeader(attempt *shard.Operation) {
	if r.site.stopCount != r.stopCount {
		r.failRequest(problem.ReasonTimeout)
		return
	}
	timeout := r.deadline - r.now
	call := &shard.Call{Operations: &shard.Operations{Operations: []*shard.Operation{attempt}, TimeoutMilliseconds: uint32(timeout.Milliseconds())}}
	isRejection := false
	observeReply := func(reply *shard.Reply) {
		if len(reply.Results) == 1 {
			isRejection = r.oracle.checkResult(r, reply.Results[0])
			r.oracle.checkAmbiguousAttempt(r, attempt, reply.Results[0])
		}
	}
	r.startCall(r.site, r.site, call, timeout+replyMargin, observeReply, func(reply *shard.Reply, err error) {
		result := &shard.Result{NeedsRetry: true, IsAmbiguous: !errors.Is(err, errNotSent)}
		if err == nil && len(reply.Results) != 1 {
			r.failRequest(problem.ReasonStarting)
			return
		} else if err == nil {
			result = reply.Results[0]
		}
		switch {
		case !result.NeedsRetry:
			if isRejection {
				r.oracle.recordRejection(r)
			} else {
				r.oracle.recordUnappliedCreate(r, result.Problem)
			}
			r.finishRequest(result)
		case r.deadline-r.now < 2*operationRetryDelay:
			r.failRequest(problem.ReasonNoQuorum)
		default:
			r.schedule(operationRetryDelay, func() { r.callLeader(attempt.NewAttempt(result.IsAmbiguous)) })
		}
	})
}

package workload

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

const (
	auditConcurrency = 32
	auditRetryDelay  = 200 * time.Millisecond
	// One in repeatStride acknowledged writes is repeated in the audit.
	repeatStride = 8
)

type auditor struct {
	recorder *history.Recorder
	timeout  time.Duration
	// hasTimedOut ends all retries, so that an unavailable site costs one timeout and not one per envelope.
	hasTimedOut atomic.Bool
	// downloadedFiles holds each siteFile that has been requested.
	downloadedFiles sync.Map
}

type siteFile struct {
	site, tenant string
	hash         client.Hash
}

// RepeatWrites repeats at both sites every write that has no final answer, and a sample of the others.
// That reveals the envelopes whose receipts were lost. timeout bounds the retries of one request.
func RepeatWrites(ctx context.Context, recorder *history.Recorder, timeout time.Duration) {
	repeatWrites(ctx, recorder, timeout, true)
}

// RepeatUndecidedWrites is RepeatWrites without the sample.
func RepeatUndecidedWrites(ctx context.Context, recorder *history.Recorder, timeout time.Duration) {
	repeatWrites(ctx, recorder, timeout, false)
}

func repeatWrites(ctx context.Context, recorder *history.Recorder, timeout time.Duration, includesSample bool) {
	defer recorder.ReportProgress(ctx, "the repeats of writes")()
	a := &auditor{recorder: recorder, timeout: timeout}
	lastAttempts := map[string]*history.Operation{}
	for _, operation := range recorder.GetHistory().Operations {
		if operation.Request != nil && operation.Request.RowNumber == 0 {
			lastAttempts[operation.Request.ID] = operation
		}
	}
	var group errgroup.Group
	group.SetLimit(auditConcurrency)
	successCount := 0
	for _, last := range lastAttempts {
		if last.IsSuccess() {
			successCount++
		}
		if !last.IsRetryable() && (!includesSample || !last.IsSuccess() || successCount%repeatStride != 0) {
			continue
		}
		envelopeID := last.EnvelopeID
		if last.Kind == history.Create {
			envelopeID = ""
		}
		group.Go(func() error {
			for _, site := range history.Sites {
				a.retryAttempts(ctx, last.Tenant, site, func(target history.Target) *history.Operation {
					return recorder.SendWrite(ctx, target, envelopeID, last.Request)
				})
			}
			return nil
		})
	}
	_ = group.Wait() // Failures are in the history.
}

// Audit reads at each of sites every envelope that an answer has named, its files and every acknowledged upload.
// timeout bounds the retries of one request. Audit reports whether every request was answered within it.
func Audit(ctx context.Context, recorder *history.Recorder, timeout time.Duration, sites ...string) bool {
	defer recorder.ReportProgress(ctx, "the audit of envelopes and files")()
	a := &auditor{recorder: recorder, timeout: timeout}
	var group errgroup.Group
	group.SetLimit(auditConcurrency)
	auditAtSites := func(audit func(site string)) {
		group.Go(func() error {
			for _, site := range sites {
				audit(site)
			}
			return nil
		})
	}
	recorded := recorder.GetHistory()
	operations, isAudited := recorded.Operations, map[string]bool{}
	if len(sites) == 1 {
		isAudited = findUndecidedPurges(operations)
		maps.Copy(isAudited, findDestroyedEnvelopes(recorded, sites[0]))
	}
	for _, operation := range operations {
		for _, id := range a.listNamedEnvelopes(operation) {
			if !isAudited[id] {
				isAudited[id] = true
				auditAtSites(func(site string) { a.auditEnvelope(ctx, site, operation.Tenant, id) })
			}
		}
		// One site alone cannot list holds that await the other's confirmation.
		if operation.Kind == history.PlaceHold && operation.EnvelopeID != "" && len(sites) > 1 {
			auditAtSites(func(site string) { a.auditHolds(ctx, site, operation.Tenant, operation.EnvelopeID) })
		}
		// One site alone cannot confirm that cleanup has deleted a file. If it is referenced, its envelope is audited.
		mayBeUncertain := len(sites) == 1 && operation.Start+recorded.FileGracePeriod < recorder.GetTime()+timeout
		if operation.Kind == history.Upload && operation.IsSuccess() && !mayBeUncertain {
			auditAtSites(func(site string) { a.auditFile(ctx, siteFile{site, operation.Tenant, operation.FileHash}) })
		}
	}
	_ = group.Wait() // Failures are in the history.
	return !a.hasTimedOut.Load()
}

// UploadLostFiles uploads the files again of which a fault has left no copy. timeout bounds the retries of one request.
func UploadLostFiles(ctx context.Context, recorder *history.Recorder, timeout time.Duration) {
	a := &auditor{recorder: recorder, timeout: timeout}
	var group errgroup.Group
	group.SetLimit(auditConcurrency)
	for _, loss := range recorder.GetHistory().DiskLosses {
		for _, file := range loss.Files {
			group.Go(func() error {
				a.retryAttempts(ctx, file.Tenant, loss.Site, func(target history.Target) *history.Operation { return recorder.UploadFile(ctx, target, file.File) })
				return nil
			})
		}
	}
	_ = group.Wait() // Failures are in the history.
}

// listNamedEnvelopes returns the workload's envelopes in an answer. A page also names those whose receipts were lost.
func (a *auditor) listNamedEnvelopes(operation *history.Operation) (ids []string) {
	if operation.Result != nil {
		return []string{operation.EnvelopeID}
	}
	if operation.Page != nil {
		for _, item := range operation.Page.Items {
			if a.recorder.IsOwnID(item.ExternalID) {
				ids = append(ids, item.EnvelopeID)
			}
		}
	}
	return ids
}

// findDestroyedEnvelopes returns the envelopes for which site has answered 404 in an audit after the other site's destruction.
// The checks judge that answer. The site cannot repeat it alone, because the id is the other site's.
func findDestroyedEnvelopes(recorded *history.History, site string) map[string]bool {
	isDestroyed := map[string]bool{}
	if !slices.ContainsFunc(recorded.Faults, func(fault history.Fault) bool { return fault.Kind == history.Destroy && fault.Target != site }) {
		return isDestroyed
	}
	for _, operation := range recorded.Operations {
		if operation.Kind == history.Read && operation.IsAudit && operation.Site == site && operation.Status == http.StatusNotFound {
			isDestroyed[operation.EnvelopeID] = true
		}
	}
	return isDestroyed
}

// findUndecidedPurges returns the envelopes for which a purge may be waiting for the other site. One
// site alone cannot answer for those.
func findUndecidedPurges(operations []*history.Operation) map[string]bool {
	isUndecided := map[string]bool{}
	for _, operation := range operations {
		switch {
		case operation.Kind == history.Purge && operation.MayHaveApplied():
			isUndecided[operation.EnvelopeID] = true
		case operation.Kind == history.Read && operation.IsAudit && operation.IsSuccess():
			// An audit runs without load, and a read waits for a tentative purge, so the earlier purges did not apply.
			delete(isUndecided, operation.EnvelopeID)
		}
	}
	for _, operation := range operations {
		if operation.Code == client.CodePurged {
			delete(isUndecided, operation.EnvelopeID)
		}
	}
	return isUndecided
}

func (a *auditor) auditEnvelope(ctx context.Context, site, tenant, envelopeID string) {
	read := a.retryAttempts(ctx, tenant, site, func(target history.Target) *history.Operation {
		return a.recorder.ReadEnvelope(ctx, target, envelopeID, 0)
	})
	if read.Result != nil {
		for _, hash := range a.recorder.ListFileHashes(read) {
			a.auditFile(ctx, siteFile{site, tenant, hash})
		}
	}
}

func (a *auditor) auditHolds(ctx context.Context, site, tenant, envelopeID string) {
	a.retryAttempts(ctx, tenant, site, func(target history.Target) *history.Operation { return a.recorder.ListHolds(ctx, target, envelopeID) })
}

func (a *auditor) auditFile(ctx context.Context, file siteFile) {
	if _, isDownloaded := a.downloadedFiles.LoadOrStore(file, nil); !isDownloaded {
		a.retryAttempts(ctx, file.tenant, file.site, func(target history.Target) *history.Operation {
			return a.recorder.DownloadFile(ctx, target, file.hash, 0)
		})
	}
}

func (a *auditor) retryAttempts(ctx context.Context, tenant, site string, attempt func(history.Target) *history.Operation) *history.Operation {
	for start := time.Now(); ; {
		target := a.recorder.PickTarget(tenant, site)
		target.IsAudit = true
		operation := attempt(target)
		if time.Since(start) > a.timeout {
			a.hasTimedOut.Store(true)
		}
		if !operation.IsRetryable() || operation.IsEnvelopeMissing() || a.hasTimedOut.Load() || !history.Sleep(ctx, auditRetryDelay) {
			return operation
		}
	}
}

package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// probeCount is the number of creates, and of envelopes whose files are downloaded. It reaches most shards of a local cluster.
const probeCount, probeFileSize = 32, 1 << 10

// ProbeAvailability repeats the requests that site must serve whatever it is cut off from, until they succeed: an upload,
// creates, and the downloads of the files that its records list. It records a recovery error after timeout.
// The caller keeps the fault that began at faultTime in force, so a wait that only the fault's end would finish fails on any machine.
func ProbeAvailability(ctx context.Context, recorder *history.Recorder, timeout time.Duration, site string, faultTime time.Duration) {
	startTime := time.Now()
	var group errgroup.Group
	startProbe := func(tenant string, attempt func(history.Target) *history.Operation) {
		group.Go(func() error {
			for {
				operation := attempt(recorder.PickTarget(tenant, site))
				if operation == nil || !operation.IsRetryable() {
					return nil
				}
				if time.Since(startTime) > timeout || !history.Sleep(ctx, auditRetryDelay) {
					return fmt.Errorf("site %s gave no final answer within %s during a fault: %s", site, timeout, operation)
				}
			}
		})
	}
	tenant, upload := recorder.ListTenants()[0], history.NewFile(probeFileSize)
	startProbe(tenant, func(target history.Target) *history.Operation { return recorder.UploadFile(ctx, target, upload) })
	for _, write := range listLatestFileWrites(recorder.GetHistory(), faultTime) {
		startProbe(write.Tenant, func(target history.Target) *history.Operation {
			return downloadListedFiles(ctx, recorder, target, write.EnvelopeID)
		})
	}
	for range probeCount {
		request := recorder.NewRequest(client.StepCreate)
		request.Parties, request.Files, request.IsMultipart = NewParties(1), []history.File{history.NewFile(probeFileSize)}, true
		startProbe(tenant, func(target history.Target) *history.Operation { return recorder.SendWrite(ctx, target, "", request) })
	}
	if err := group.Wait(); err != nil {
		recorder.AddRecoveryError(err)
	}
}

// listLatestFileWrites returns the last probeCount acknowledged writes with files that began before faultTime.
// Their files are the likeliest to be missing.
func listLatestFileWrites(recorded *history.History, faultTime time.Duration) []*history.Operation {
	writes := slices.DeleteFunc(recorded.Operations, func(operation *history.Operation) bool {
		return operation.Start > faultTime || operation.Result == nil || operation.Request == nil || len(operation.Request.Files) == 0
	})
	return writes[max(len(writes)-probeCount, 0):]
}

// downloadListedFiles returns the first download without a final answer. It returns nil if there is none, or no record.
func downloadListedFiles(ctx context.Context, recorder *history.Recorder, target history.Target, envelopeID string) *history.Operation {
	read := recorder.ReadEnvelope(ctx, target, envelopeID, 0)
	if read.Result == nil {
		return nil
	}
	for _, hash := range recorder.ListFileHashes(read) {
		if download := recorder.DownloadFile(ctx, target, hash, read.Start); download.IsRetryable() {
			return download
		}
	}
	return nil
}

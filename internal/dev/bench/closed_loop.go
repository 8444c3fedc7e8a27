package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
)

// runWorkers calls task for each index below taskCount, until ctx ends or a task fails.
func runWorkers(ctx context.Context, taskCount, workerCount int, task func(index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(workerCount, taskCount) {
		group.Go(func() error {
			for groupContext.Err() == nil {
				index := int(nextIndex.Add(1) - 1)
				if index >= taskCount {
					return nil
				}
				if err := task(index); err != nil {
					return err
				}
			}
			return groupContext.Err()
		})
	}
	return group.Wait()
}

// measureClosedLoop waits for the start time and measures run as one window.
func (g *generator) measureClosedLoop(ctx context.Context, mode string, run func() error) (*Result, error) {
	startTime, err := g.getStartTime()
	if err != nil {
		return nil, err
	}
	sleepUntil(ctx, startTime)
	firstCPU := sampleCPU(g.options.ClusterPath)
	g.recorder = g.createRecorder(time.Now(), 0, 0)
	if err := errors.Join(run(), ctx.Err()); err != nil {
		return nil, err
	}
	duration := time.Since(g.recorder.startTime)
	result := g.buildResult(mode, duration, firstCPU, sampleCPU(g.options.ClusterPath))
	result.computeTotals()
	return result, nil
}

// measureNow sends an operation to a random site and records its latency from now.
func (g *generator) measureNow(class string, tenantIndex int, send func(*client.Client) outcome) outcome {
	site, api := g.selectSite(tenantIndex)
	startTime := time.Now()
	result := send(api)
	g.recorder.recordOperation(class, site, startTime, result)
	return result
}

// RunFiles uploads fileCount new files as fast as the cluster accepts them, then downloads each downloadsPerFile times.
func RunFiles(ctx context.Context, options Options, fileCount, downloadsPerFile int) (*Result, error) {
	const maxFileCount = 100_000_000 // The hashes are kept in memory.
	if err := errors.Join(checkRange("count", fileCount, 1, maxFileCount), checkRange("downloads-per-file", downloadsPerFile, 1, math.MaxInt32)); err != nil {
		return nil, err
	}
	g, err := newGenerator(ctx, options)
	if err != nil {
		return nil, err
	}
	defer g.closeConnections()
	hashes := make([]client.Hash, fileCount) // zero if the upload failed
	return g.measureClosedLoop(ctx, "files", func() error {
		err := runWorkers(ctx, fileCount, options.Concurrency, func(index int) error {
			file := g.files.newFile("")
			if g.measureNow(classUpload, index%len(g.clients), func(api *client.Client) outcome { return uploadFile(ctx, api, "", file) }).err == nil {
				hashes[index] = file.SHA256
			}
			return nil
		})
		if err != nil {
			return err
		}
		return runWorkers(ctx, fileCount*downloadsPerFile, options.Concurrency, func(index int) error {
			index %= fileCount
			if hash := hashes[index]; hash != (client.Hash{}) {
				g.measureNow(classDownload, index%len(g.clients), func(api *client.Client) outcome { return downloadFile(ctx, api, hash) })
			}
			return nil
		})
	})
}

// RunBacklog applies changeCount changes that carry fileCount new files in all, as fast as the
// cluster accepts them. Each envelope gets a create and up to four views, and stays open.
func RunBacklog(ctx context.Context, options Options, fileCount, changeCount int) (*Result, error) {
	if err := checkRange("changes", changeCount, 1, math.MaxInt32); err != nil {
		return nil, err
	}
	envelopeCount := (changeCount + actionsPerEnvelope - 1) / actionsPerEnvelope
	if err := checkRange("files", fileCount, envelopeCount, min(envelopeCount*maxFilesPerEnvelope, math.MaxInt32)); err != nil {
		return nil, fmt.Errorf("%w, for %d envelopes", err, envelopeCount)
	}
	g, err := newGenerator(ctx, options)
	if err != nil {
		return nil, err
	}
	defer g.closeConnections()
	return g.measureClosedLoop(ctx, "backlog", func() error {
		return runWorkers(ctx, envelopeCount, options.Concurrency, func(index int) error {
			g.fillEnvelope(ctx, index%len(g.clients), computeShare(fileCount, envelopeCount, index), computeShare(changeCount, envelopeCount, index))
			return nil
		})
	})
}

// computeShare returns the size of one part when total is divided evenly, the larger parts first.
func computeShare(total, partCount, partIndex int) int {
	return (total + partCount - 1 - partIndex) / partCount
}

func (g *generator) fillEnvelope(ctx context.Context, tenantIndex, fileCount, changeCount int) {
	model := g.newModel(tenantIndex)
	for changeIndex := range changeCount {
		class, request := classView, write{stepType: client.StepView, partyID: envelopeParties[0].ID}
		if changeIndex == 0 {
			class, request = classCreate, write{stepType: client.StepCreate}
		}
		for fileIndex := range computeShare(fileCount, changeCount, changeIndex) {
			request.files = append(request.files, g.files.newFile(fmt.Sprintf("page-%d.pdf", fileIndex)))
		}
		if g.measureNow(class, tenantIndex, func(api *client.Client) outcome { return g.sendWrite(ctx, api, model, request) }).err != nil {
			for range changeCount - changeIndex - 1 {
				g.recorder.recordSkip(time.Now())
			}
			return
		}
	}
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"serafin.example/store/client"
)

const (
	modeDownloads    = "downloads"
	setUpWorkerCount = 16
)

// RunDownloads downloads documentCount equally popular files in an open loop. Of mix it uses Rate, Duration and WarmUp.
func RunDownloads(ctx context.Context, options Options, mix MixOptions, documentCount int) (*Result, error) {
	if err := errors.Join(mix.validate(), checkRange("documents", documentCount, 1, 1_000_000)); err != nil {
		return nil, err
	}
	g, err := newGenerator(ctx, options)
	if err != nil {
		return nil, err
	}
	defer g.closeConnections()
	factory, documents := g.newSharedFileFactory(), make([]client.File, documentCount)
	for index := range documents {
		documents[index] = factory.newFile("")
	}
	err = runWorkers(ctx, documentCount, setUpWorkerCount, func(index int) error { return uploadFile(ctx, g.retryingClients[0], documents[index]).err })
	if err != nil {
		return nil, fmt.Errorf("upload a document: %w", err)
	}
	run := newMixRun(g, mix)
	result, err := run.generateLoad(ctx, modeDownloads, func(ctx context.Context, startTime time.Time) {
		run.scheduleArrivals(ctx, startTime, mix.Rate, 0, func(arrivalTime time.Time) {
			if run.isSaturated() {
				run.recorder.recordSkip(arrivalTime)
				return
			}
			hash := documents[rand.IntN(documentCount)].SHA256
			run.startTask(run.readWorkers, func(ctx context.Context) { run.measureDownload(ctx, 0, hash, arrivalTime) })
		})
	})
	return result, errors.Join(err, ctx.Err())
}

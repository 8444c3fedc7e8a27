package blob

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
)

const (
	maxFlightCount = 4096
	// maxFlightsPerCall keeps one call with many files from taking all flights.
	maxFlightsPerCall = 128
	// flightTimeout is the time without progress after which a flight ends. Calls to the peer site have their own timeouts instead.
	flightTimeout = 10 * time.Second
	// progressInterval is the period at which a flight's progress reaches its waiters.
	progressInterval = 250 * time.Millisecond
)

// flightTable merges concurrent transfers of one file in one direction.
type flightTable struct {
	mutex   sync.Mutex
	flights map[ids.FileKey]*flight
}

// findFlight returns nil if no flight of key is running.
func (t *flightTable) findFlight(key ids.FileKey) *flight {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.flights[key]
}

// flight is a transfer that continues when its waiters leave.
type flight struct {
	startTime time.Time
	// located is closed if and when a fetch has set firstChunk.
	located    chan struct{}
	firstChunk *chunkRead
	// finished is closed once err is set and the flight has left its table.
	finished   chan struct{}
	err        error
	chunkCount atomic.Int64
	// queuedContext is the flight's context while it waits in acquireBudget, and otherwise nil.
	queuedContext atomic.Pointer[context.Context]
}

// startFlight returns the running flight of key, or starts one with run.
func (e *environment) startFlight(table *flightTable, key ids.FileKey, run func(context.Context, *flight) error) *flight {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if running := table.flights[key]; running != nil {
		return running
	}
	state := &flight{startTime: time.Now(), located: make(chan struct{}), finished: make(chan struct{})}
	var err error = problem.Errorf(problem.Overloaded, "%d file transfers are running", maxFlightCount)
	if len(table.flights) < maxFlightCount {
		err = e.startTask(func(ctx context.Context) {
			ctx, cancel := watchdog.WithTimeout(ctx, flightTimeout)
			defer cancel()
			if state.err = run(ctx, state); state.err != nil && ctx.Err() != nil {
				state.err = newFileUnavailableError(key, context.Cause(ctx))
			}
			table.mutex.Lock()
			delete(table.flights, key)
			table.mutex.Unlock()
			close(state.finished)
		})
	}
	if err != nil {
		state.err = err
		close(state.finished)
		return state
	}
	if table.flights == nil {
		table.flights = map[ids.FileKey]*flight{}
	}
	table.flights[key] = state
	return state
}

// observeReads counts the chunks that read returns as the flight's progress.
func (f *flight) observeReads(read chunkSource) chunkSource {
	return func(ctx context.Context, chunk *chunkRead) error {
		err := read(ctx, chunk)
		if err == nil && chunk.index == 0 {
			// Each attempt reads the first chunk again.
			f.chunkCount.CompareAndSwap(0, 1)
		} else if err == nil {
			f.chunkCount.Add(1)
		}
		return err
	}
}

// newClaimedTransfer counts the progress of another node's transfer as that of the flight.
func (f *flight) newClaimedTransfer(ctx context.Context, key ids.FileKey, receivingNodes []ids.NodeID, isDurable func() bool, transferFile func() error) claimedTransfer {
	return claimedTransfer{
		key: claimKey{File: key}, receivingNodes: receivingNodes, getChunkCount: f.chunkCount.Load, isDurable: isDurable, transferFile: transferFile,
		reportChunks: func(chunkCount int64) {
			f.chunkCount.Add(chunkCount)
			watchdog.ReportProgress(ctx)
		},
	}
}

// acquireBudget times out only if the flight has had no waiter for flightTimeout. It precedes the first byte, so nothing is lost then.
func (f *flight) acquireBudget(ctx context.Context, budget *semaphore.Weighted, cost int64) error {
	f.queuedContext.Store(&ctx)
	defer f.queuedContext.Store(nil)
	defer watchdog.ReportProgress(ctx)
	return budget.Acquire(ctx, cost)
}

// reportWhenLocated reports progress once a fetch has its first chunk. It returns at the latest when the flight ends.
func (f *flight) reportWhenLocated(ctx context.Context) {
	select {
	case <-f.located:
		watchdog.ReportProgress(ctx)
	case <-f.finished:
	case <-ctx.Done():
	}
}

func (f *flight) waitUntilFinished(ctx context.Context) error {
	return waitForFirstFlight(ctx, []*flight{f})
}

// waitForFirstFlight returns the result of flights[0]. That one may be queued behind the others, so the chunks of all are progress.
func waitForFirstFlight(ctx context.Context, flights []*flight) error {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for reportedCount := pollFlights(flights); ; {
		select {
		case <-flights[0].finished:
			return flights[0].err
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			if count := pollFlights(flights); count > reportedCount {
				reportedCount = count
				watchdog.ReportProgress(ctx)
			}
		}
	}
}

// pollFlights restarts the timeouts of the queued flights, and returns a count that rises with each transferred chunk.
func pollFlights(flights []*flight) (chunkCount int64) {
	for _, state := range flights {
		if queued := state.queuedContext.Load(); queued != nil {
			watchdog.ReportProgress(*queued)
		}
		// The only chunk of a small file is no progress by itself.
		chunkCount += max(state.chunkCount.Load(), 1)
	}
	return chunkCount
}

// runFlights transfers files, maxFlightsPerCall at a time, and returns each one's error. Files that
// are small even together are no progress.
func runFlights(ctx context.Context, files []ids.FileInfo, start func(ids.FileInfo) *flight) []error {
	flights, errs := make([]*flight, len(files)), make([]error, len(files))
	startedCount, finishedSize := 0, int64(0)
	for index := range files {
		for ; startedCount < min(index+maxFlightsPerCall, len(files)) && ctx.Err() == nil; startedCount++ {
			flights[startedCount] = start(files[startedCount])
		}
		if errs[index] = ctx.Err(); errs[index] == nil {
			errs[index], flights[index] = waitForFirstFlight(ctx, flights[index:startedCount]), nil
		}
		if errs[index] == nil {
			finishedSize += files[index].Size
			watchdog.ReportFile(ctx, finishedSize)
		}
	}
	return errs
}

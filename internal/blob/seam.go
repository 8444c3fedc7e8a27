package blob

// This file holds the operations that keep records from pointing at files which their site cannot serve.

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/progress"
)

const (
	// minArrivalWait is the least wait for an expected file before it is fetched: five round trips.
	minArrivalWait      = 150 * time.Millisecond
	maxArrivalWait      = 2 * time.Second
	arrivalPeakLifetime = 2 * time.Second
	// ensureTimeout is the time without progress after which Ensure fails.
	ensureTimeout    = 3 * time.Second
	ensureRetryDelay = 100 * time.Millisecond
)

// arrivalEstimator holds the longest recent wait for an expected file that arrived by itself. On a
// saturated link all files come late, and a fixed wait would fetch each of them a second time.
type arrivalEstimator struct {
	mutex    sync.Mutex
	peakWait time.Duration
	peakTime time.Time
}

func (e *arrivalEstimator) getTimeout(now time.Time) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if now.Sub(e.peakTime) > arrivalPeakLifetime {
		return minArrivalWait
	}
	return min(max(2*e.peakWait, minArrivalWait), maxArrivalWait)
}

func (e *arrivalEstimator) recordWait(now time.Time, wait time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// The bar for a new peak sinks with the old one's age, so a steady wait renews it before it expires.
	if age := min(now.Sub(e.peakTime), arrivalPeakLifetime); wait.Seconds() >= e.peakWait.Seconds()*(1-age.Seconds()/arrivalPeakLifetime.Seconds()) {
		e.peakWait, e.peakTime = wait, now
	}
}

func getKeys(files []ids.FileInfo) []ids.FileKey {
	keys := make([]ids.FileKey, len(files))
	for index := range files {
		keys[index] = files[index].Key
	}
	return keys
}

// selectFiles returns the files whose location satisfies isSelected.
func selectFiles(files []ids.FileInfo, locations []location, isSelected func(*location) bool) (selected []ids.FileInfo) {
	for index := range files {
		if isSelected(&locations[index]) {
			selected = append(selected, files[index])
		}
	}
	return selected
}

func lacksQuorum(found *location) bool { return !found.isDurable() }

// findUnpinned pins files and returns those that are not on a write quorum, or all with an error.
func (s *Service) findUnpinned(ctx context.Context, files []ids.FileInfo) ([]ids.FileInfo, error) {
	locations, err := s.runQuery(ctx, queryOptions{mode: modePin, keys: getKeys(files)})
	if err != nil {
		return files, err
	}
	return selectFiles(files, locations, lacksQuorum), nil
}

// Ensure calls done(nil) once each file is durable and pinned at this site, fetching what is missing.
// With isExpected it first waits for files in flight. It fails after ensureTimeout without progress.
// Ensure does not block, and the caller must not modify files. done must not block, and may run on
// any goroutine, also before Ensure returns.
func (s *Service) Ensure(files []ids.FileInfo, isExpected bool, done func(error)) {
	s.ensureAfterWrites(files, 0, isExpected, done)
}

// ensureAfterWrites first waits for this node's running writes of files[startIndex:], which confirm
// them without a lookup.
func (s *Service) ensureAfterWrites(files []ids.FileInfo, startIndex int, isExpected bool, done func(error)) {
	epoch := s.options.GetEpoch()
	for index := startIndex; index < len(files); index++ {
		if _, isFound := s.sitePins.getSize(files[index].Key, epoch); isFound {
			continue
		}
		if s.writes.addWaiter(files[index].Key, func() { s.ensureAfterWrites(files, index+1, isExpected, done) }) {
			return
		}
	}
	options, startTime := queryOptions{mode: modePin, keys: getKeys(files)}, time.Now()
	if isExpected {
		options.arrivalWait = s.arrivalWaits.getTimeout(startTime)
	}
	s.startQuery(options, func(locations []location) {
		if len(selectFiles(files, locations, lacksQuorum)) > 0 {
			if err := s.startTask(func(ctx context.Context) { done(s.fetchUntilPinned(ctx, files, locations)) }); err != nil {
				done(err)
			}
			return
		}
		if now := time.Now(); isExpected {
			s.arrivalWaits.recordWait(now, now.Sub(startTime))
		}
		done(nil)
	})
}

// fetchUntilPinned confirms each fetch with a pin, since a merged fetch may have used an older epoch.
func (s *Service) fetchUntilPinned(ctx context.Context, files []ids.FileInfo, locations []location) error {
	ctx, cancel := progress.WithTimeout(ctx, ensureTimeout)
	defer cancel()
	for {
		missing := selectFiles(files, locations, func(found *location) bool { return lacksQuorum(found) && found.isWorthFetching() })
		if files = selectFiles(files, locations, lacksQuorum); len(files) == 0 {
			return nil
		}
		failure := errors.Join(runFlights(ctx, missing, s.startFetch)...)
		if failure != nil || len(missing) == 0 {
			_ = ctxtime.Sleep(ctx, ensureRetryDelay)
		}
		err := ctx.Err()
		if err == nil {
			locations, err = s.runQuery(ctx, queryOptions{mode: modePin, keys: getKeys(files)})
		}
		if err != nil {
			return newFileUnavailableError(files[0].Key, failure)
		}
	}
}

// Resolve pins files and returns their sizes, or -1 for a file that is certainly at neither site.
// It first fetches a file that only the peer site has.
func (s *Service) Resolve(ctx context.Context, keys []ids.FileKey) ([]int64, error) {
	requestTime := time.Now()
	locations, err := s.runQuery(ctx, queryOptions{mode: modePin, keys: keys})
	if err != nil {
		return nil, err
	}
	sizes := make([]int64, len(keys))
	var fetches errgroup.Group
	fetches.SetLimit(maxFlightsPerCall)
	for index, key := range keys {
		if sizes[index] = locations[index].size; !locations[index].isDurable() {
			fetches.Go(func() (err error) {
				if !locations[index].isWorthFetching() {
					return newNoAnswerError(key)
				}
				sizes[index], err = s.fetchAndPin(ctx, key, requestTime)
				return err
			})
		}
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}
	return sizes, nil
}

func (s *Service) fetchAndPin(ctx context.Context, key ids.FileKey, requestTime time.Time) (int64, error) {
	err := s.fetchForRequest(key, requestTime, func(state *flight) error { return state.waitUntilFinished(ctx) })
	if errors.Is(err, errAbsent) {
		return unknownSize, nil
	}
	if err != nil {
		return 0, err
	}
	locations, err := s.runQuery(ctx, queryOptions{mode: modePin, keys: []ids.FileKey{key}})
	if err != nil {
		return 0, err
	}
	if !locations[0].isDurable() {
		return 0, newNoAnswerError(key)
	}
	progress.ReportFile(ctx, locations[0].size)
	return locations[0].size, nil
}

// Check returns nil once a live node of this site has read and checked a copy of each file, or a
// missing file has been fetched. It never returns problem.NotFound.
func (s *Service) Check(ctx context.Context, files []ids.FileInfo) error {
	locations, err := s.runQuery(ctx, queryOptions{mode: modeVerify, keys: getKeys(files)})
	if err != nil {
		return err
	}
	var missing []ids.FileInfo
	for index, file := range files {
		switch found := &locations[index]; {
		case found.holderCount > 0:
		case found.isWorthFetching():
			missing = append(missing, file)
		default:
			return newNoAnswerError(file.Key)
		}
	}
	for index, fetchErr := range runFlights(ctx, missing, s.startFetch) {
		if errors.Is(fetchErr, errAbsent) {
			s.recordLoss(ctx, missing[index].Key, lossReferenced)
		}
		if fetchErr != nil && err == nil {
			err = newFileUnavailableError(missing[index].Key, fetchErr)
		}
	}
	return err
}

// FindAbsent returns the files that this site certainly lacks. It fails if any file is in doubt.
func (s *Service) FindAbsent(ctx context.Context, files []ids.FileInfo) ([]ids.FileInfo, error) {
	locations, err := s.runQuery(ctx, queryOptions{mode: modeStat, keys: getKeys(files)})
	if err != nil {
		return nil, err
	}
	for index := range locations {
		if found := &locations[index]; found.holderCount == 0 && !found.isAbsent() {
			return nil, newNoAnswerError(files[index].Key)
		}
	}
	return selectFiles(files, locations, (*location).isAbsent), nil
}

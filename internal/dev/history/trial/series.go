package trial

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// Series runs trials with consecutive seeds, several at a time.
type Series struct {
	FirstSeed uint64
	// Duration is the time during which trials start. Each worker runs at least one.
	Duration    time.Duration
	WorkerCount int
	// SweepsStorage selects the smaller estimate of the space for a trial.
	SweepsStorage bool
	// RunSeed runs one trial. A trial has failed if it returns an error, which says where the evidence is.
	RunSeed func(ctx context.Context, seed uint64) (Totals, error)
	// GetFreeBytes returns the free space of the file system that holds the clusters' disks and the evidence.
	GetFreeBytes func() (uint64, error)
	Output       io.Writer

	mutex       sync.Mutex
	seedCount   uint64
	totals      Totals
	failedSeeds []uint64
}

// The space for the disks of one cluster during a trial of 2 min, and during a case of the storage sweep.
const bytesPerRandomTrial, bytesPerStorageCase uint64 = 8 << 30, 2 << 30

// RunTrials prints a line per trial and then the totals. It returns an error if a trial has failed or ctx has ended.
func (s *Series) RunTrials(ctx context.Context) error {
	s.totals = newTotals()
	startTime := time.Now()
	var workers sync.WaitGroup
	for range s.WorkerCount {
		workers.Go(func() {
			for isFirst := true; ctx.Err() == nil && (isFirst || time.Since(startTime) < s.Duration && s.hasSpace()); isFirst = false {
				seed := s.takeSeed()
				totals, err := s.RunSeed(ctx, seed)
				s.addResult(seed, totals, err)
			}
		})
	}
	workers.Wait()
	fmt.Fprintf(s.Output, "seeds: %d (%d to %d) in %s\n", s.seedCount, s.FirstSeed, s.FirstSeed+s.seedCount-1, time.Since(startTime).Round(time.Second))
	s.totals.printCounts(s.Output)
	fmt.Fprintf(s.Output, "%s: %s\n", warningsLabel, formatCounts(s.totals.Warnings))
	s.totals.printSlowRequestCounts(s.Output)
	if len(s.failedSeeds) > 0 {
		return fmt.Errorf("the seeds %v failed", slices.Sorted(slices.Values(s.failedSeeds)))
	}
	return ctx.Err()
}

// hasSpace is false if the evidence of failed trials leaves too little space for another trial. On a full
// disk that trial would fail too, and so would the others that are running.
func (s *Series) hasSpace() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.failedSeeds) == 0 {
		return true
	}
	bytesPerTrial := bytesPerRandomTrial
	if s.SweepsStorage {
		bytesPerTrial = bytesPerStorageCase
	}
	freeBytes, err := s.GetFreeBytes()
	if neededBytes := uint64(s.WorkerCount) * bytesPerTrial; err == nil && freeBytes < neededBytes {
		err = fmt.Errorf("%d GiB are free, and %d seeds at a time need %d GiB", freeBytes>>30, s.WorkerCount, neededBytes>>30)
	}
	if err != nil {
		fmt.Fprintf(s.Output, "a worker starts no further seed: %v\n", err)
	}
	return err == nil
}

func (s *Series) takeSeed() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.seedCount++
	return s.FirstSeed + s.seedCount - 1
}

func (s *Series) addResult(seed uint64, totals Totals, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.totals.addTotals(totals)
	fmt.Fprintf(s.Output, "seed %d: %d operations, %d faults, violations: %s, warnings: %s\n",
		seed, sumCounts(totals.Operations), sumCounts(totals.Faults), formatCounts(totals.Violations), formatCounts(totals.Warnings))
	if err != nil {
		s.failedSeeds = append(s.failedSeeds, seed)
		fmt.Fprintf(s.Output, "seed %d FAILED: %v\n", seed, err)
	}
}

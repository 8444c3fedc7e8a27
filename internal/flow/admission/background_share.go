package admission

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// backgroundShareDivisor gives the part of a Budget that a BackgroundShare may take.
const backgroundShareDivisor = 4

// BackgroundShare is the part of a Budget for work that waits instead of being refused. Requests cannot starve it.
type BackgroundShare struct {
	budget   *Budget
	capacity int64
	slots    *semaphore.Weighted
}

// NewBackgroundShare takes nothing of b while the share is unused. b must not be nil.
func (b *Budget) NewBackgroundShare() *BackgroundShare {
	capacity := b.capacity / backgroundShareDivisor
	return &BackgroundShare{b, capacity, semaphore.NewWeighted(capacity)}
}

// WaitForAmount fails only if ctx ends. An amount above the share's capacity takes all of that, and so runs alone.
func (s *BackgroundShare) WaitForAmount(ctx context.Context, amount int64) (release func(), err error) {
	amount = min(amount, s.capacity)
	if err := s.slots.Acquire(ctx, amount); err != nil {
		return nil, err
	}
	s.addUsage(amount)
	return func() {
		s.addUsage(-amount)
		s.slots.Release(amount)
	}, nil
}

func (s *BackgroundShare) addUsage(amount int64) {
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	s.budget.used += amount
}

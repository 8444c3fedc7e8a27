// Package backup implements `serafin backup`. journal/backup.md explains the design.
package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/internal/cli/backup/repository"
)

// Session holds what all commands on a repository share.
type Session struct {
	Repository *repository.Repository
	// Cluster is nil for Verify and the exports.
	Cluster *clusterapi.Client
	// Concurrency is the number of envelopes that are read from or written to the repository at a time.
	Concurrency int
	// RetryTimeout is that of Cluster. It also bounds the wait for a lock.
	RetryTimeout time.Duration
	// Notes receives the progress, and a line for each problem.
	Notes io.Writer
}

// isFatal reports whether err would also be that of every further envelope.
func isFatal(ctx context.Context, err error) bool {
	return err != nil && (ctx.Err() != nil || errors.Is(err, repository.ErrStore) || isTokenRefused(err))
}

func isTokenRefused(err error) bool {
	return problem.HasCode(err, problem.Unauthenticated) || problem.HasCode(err, "forbidden")
}

// visitConcurrently ends at the first error of items or of visit.
func visitConcurrently[Item any](ctx context.Context, concurrency int, items iter.Seq2[Item, error], visit func(context.Context, Item) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(concurrency)
	for item, err := range items {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(visits.Wait(), err)
		}
		visits.Go(func() error { return visit(ctx, item) })
	}
	return visits.Wait()
}

// pipelineFactor is the number of envelopes in progress for each one that transfers bytes from or to the repository.
// The others wait for round trips between the sites.
const pipelineFactor = 16

func (s Session) newTransferSlots() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(s.Concurrency))
}

func runInSlot(ctx context.Context, slots *semaphore.Weighted, work func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return work()
}

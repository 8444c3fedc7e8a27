package cli

import (
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"
)

// maxConcurrentFiles hides the round trip and the fsync of each file.
const maxConcurrentFiles = 16

// mapConcurrently yields the results of process in the order of items, while it processes up to maxConcurrentFiles
// of them. When the loop ends, it cancels the remaining calls and waits for them.
func mapConcurrently[Item, Result any](ctx context.Context, items []Item, process func(context.Context, Item) (Result, error)) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		type outcome struct {
			result Result
			err    error
		}
		var pending []chan outcome
		for len(items)+len(pending) > 0 {
			for ; len(items) > 0 && len(pending) < maxConcurrentFiles; items = items[1:] {
				item, done := items[0], make(chan outcome, 1)
				pending = append(pending, done)
				calls.Go(func() {
					result, err := process(ctx, item)
					done <- outcome{result, err}
				})
			}
			first := <-pending[0]
			if pending = pending[1:]; !yield(first.result, first.err) {
				return
			}
		}
	}
}

// prefetchPages fetches the next page while handlePage runs. All pages before a failed fetch are handled.
func prefetchPages[Page any](ctx context.Context, fetchPage func(context.Context) (page Page, hasMore bool, err error), handlePage func(Page) error) error {
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan Page)
	group.Go(func() error {
		defer close(pages)
		for {
			page, hasMore, err := fetchPage(ctx)
			if err != nil {
				return err
			}
			select {
			case pages <- page:
			case <-ctx.Done():
				return ctx.Err()
			}
			if !hasMore {
				return nil
			}
		}
	})
	group.Go(func() error {
		for page := range pages {
			if err := handlePage(page); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

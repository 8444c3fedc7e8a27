package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// maxStoreClockOffset is the difference between two clocks up to which S3 accepts a signature.
const maxStoreClockOffset = 15 * time.Minute

func (s *session) hasErasureRows(rows shard.Reader, _ *shard.ArchiveState) bool {
	return len(shard.ListErasureRows(rows, nil, 1)) > 0
}

// eraseBundles checks the identity again after a page, because erasing in an unmounted directory succeeds too.
func (s *session) eraseBundles(ctx context.Context) error {
	isLocked := false
	err := s.walkQueue(ctx, shard.ListErasureRows, func(page []*shard.QueueRow) (firstFailure, err error) {
		if err := s.checkIdentity(ctx); err != nil {
			return nil, err
		}
		failures := s.runForEach(ctx, len(page), func(ctx context.Context, index int) error {
			return s.erasePrefix(ctx, s.archive.GetEnvelopePrefix(ids.EnvelopeKey(page[index].EnvelopeKey)))
		})
		change := &shard.ArchiveChange{}
		for index, row := range page {
			switch {
			case failures[index] == nil:
				change.SettledErasureRows = append(change.SettledErasureRows, row)
			case errors.Is(failures[index], errLocked):
				isLocked = true
			default:
				firstFailure = cmp.Or(firstFailure, fmt.Errorf("erase the bundles of envelope %s: %w", ids.EnvelopeKey(row.EnvelopeKey).GetID(), failures[index]))
			}
		}
		if err := s.checkIdentity(ctx); err != nil || len(change.SettledErasureRows) == 0 {
			return firstFailure, err
		}
		return firstFailure, s.commitChange(ctx, change)
	})
	if err == nil && isLocked {
		return clock.Sleep(ctx, maxRetryDelay)
	}
	return err
}

var errLocked = errors.New("an Object Lock retains the bundle")

// erasePrefix returns errLocked in place of the store's error while a lock that the attachment accepts explains that.
func (s *session) erasePrefix(ctx context.Context, prefix string) error {
	eraseErr := s.archive.Store.Erase(ctx, prefix)
	if eraseErr == nil {
		return nil
	}
	lockPeriod, err := s.archive.Store.GetLockPeriod(ctx)
	if err != nil || lockPeriod == 0 || lockPeriod > s.options.EraseWithin {
		return eraseErr
	}
	for object, err := range s.archive.Store.List(ctx, prefix, "") {
		if err == nil && s.options.GetTime().Before(object.ModificationTime.Add(lockPeriod+maxStoreClockOffset)) {
			return errLocked
		}
	}
	return eraseErr
}

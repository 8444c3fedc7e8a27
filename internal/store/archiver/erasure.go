package archiver

import (
	"cmp"
	"context"
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

func (s *session) hasErasureRows(rows shard.Reader, _ *shard.ArchiveState) bool {
	return len(shard.ListErasureRows(rows, nil, 1)) > 0
}

// eraseBundles checks the identity again after a page, because erasing in an unmounted directory succeeds too.
func (s *session) eraseBundles(ctx context.Context) error {
	return s.walkQueue(ctx, shard.ListErasureRows, func(page []*shard.QueueRow) (firstFailure, err error) {
		if err := s.checkIdentity(ctx); err != nil {
			return nil, err
		}
		failures := s.runForEach(ctx, len(page), func(ctx context.Context, index int) error {
			return s.archive.Store.Erase(ctx, s.archive.GetEnvelopePrefix(ids.EnvelopeKey(page[index].EnvelopeKey)))
		})
		change := &shard.ArchiveChange{}
		for index, row := range page {
			if failures[index] == nil {
				change.SettledErasureRows = append(change.SettledErasureRows, row)
			} else {
				firstFailure = cmp.Or(firstFailure, fmt.Errorf("erase the bundles of envelope %s: %w", ids.EnvelopeKey(row.EnvelopeKey).GetID(), failures[index]))
			}
		}
		if err := s.checkIdentity(ctx); err != nil || len(change.SettledErasureRows) == 0 {
			return firstFailure, err
		}
		return firstFailure, s.commitChange(ctx, change)
	})
}

package audit

import (
	"context"
	"encoding/binary"
	"slices"

	"golang.org/x/sync/errgroup"
)

// getLaneRange returns one of laneCount adjacent ranges of equal size, which together hold all keys.
func getLaneRange(lane, laneCount int) (keys keyRange) {
	const prefixCount = 1 << 16
	copy(keys.last[:], slices.Repeat([]byte{0xff}, len(keys.last)))
	binary.BigEndian.PutUint16(keys.first[:], uint16(lane*prefixCount/laneCount))
	binary.BigEndian.PutUint16(keys.last[:], uint16((lane+1)*prefixCount/laneCount-1))
	return keys
}

// pageAuditor audits a first part of keys. Calls with different values of lane run concurrently, on different nodes if possible.
type pageAuditor func(ctx context.Context, lane int, keys keyRange) (*PageReply, error)

// runPass audits all keys, and passes the counts of each page to addCounts, on any goroutine.
func runPass(ctx context.Context, laneCount int, auditPage pageAuditor, addCounts func(*Counts)) error {
	lanes, ctx := errgroup.WithContext(ctx)
	for lane := range laneCount {
		keys := getLaneRange(lane, laneCount)
		lanes.Go(func() error {
			for hasMore := true; hasMore; {
				reply, err := auditPage(ctx, lane, keys)
				if err != nil {
					return err
				}
				last, err := keys.decodeKey(reply.LastKey)
				if err != nil {
					return err
				}
				addCounts(reply.Counts)
				hasMore = keys.skipThrough(last)
			}
			return nil
		})
	}
	return lanes.Wait()
}

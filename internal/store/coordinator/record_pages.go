package coordinator

import (
	"bytes"
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

// recordPageInterval separates the pages of all large records that one node reads. It allows 256 MiB/s,
// which takes less than one core to fetch and encode.
const recordPageInterval = time.Second * shard.RecordPageSize / (256 << 20)

// recordPager reads the pages after the first of large records. The zero value is ready for use.
type recordPager struct {
	mutex        sync.Mutex
	nextPageTime time.Time
}

// reservePage returns how long the next page must wait.
func (p *recordPager) reservePage(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := max(p.nextPageTime.Sub(now), 0)
	p.nextPageTime = now.Add(delay + recordPageInterval)
	return delay
}

// readRemainder extends steps to the version that the first page found. The hash chain shows that all pages belong to it.
func (p *recordPager) readRemainder(ctx context.Context, steps []*envelope.Step, remainder *shard.RecordRemainder,
	readPage func(*shard.RecordRange) ([]*envelope.Step, error),
) ([]*envelope.Step, error) {
	for len(steps) < int(remainder.LastVersion) {
		if err := clock.Sleep(ctx, p.reservePage(time.Now())); err != nil {
			return nil, err
		}
		page, err := readPage(&shard.RecordRange{AfterVersion: uint32(len(steps)), LastVersion: remainder.LastVersion})
		if err != nil {
			return nil, err
		}
		if len(page) == 0 || !bytes.Equal(page[0].PreviousHash, steps[len(steps)-1].Hash) {
			break
		}
		steps = append(steps, page...)
		watchdog.ReportProgress(ctx)
	}
	if !bytes.Equal(steps[len(steps)-1].Hash, remainder.LastHash) {
		return nil, problem.Unavailablef(problem.ReasonVersionUnavailable, "the steps up to version %d changed during the read", remainder.LastVersion)
	}
	return steps, nil
}

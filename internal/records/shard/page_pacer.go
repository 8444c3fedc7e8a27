package shard

import (
	"maps"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// A page cannot end inside an envelope, so a large envelope takes it past maxPageLoadSize. Past minPacedPageSize,
	// the tenant's pages of that shard read pacedPageBytesPerSecond on average, which leaves the leader most of its time.
	minPacedPageSize        = 8 * maxPageLoadSize
	pacedPageBytesPerSecond = 128 << 20
)

// pagePacer holds the time before which a tenant gets no page of a list or of the feed.
type pagePacer struct{ resumeTimes map[ids.Tenant]time.Time }

func (p *pagePacer) isPaused(tenant ids.Tenant, now time.Time) bool {
	return now.Before(p.resumeTimes[tenant])
}

func (p *pagePacer) recordPage(tenant ids.Tenant, reader *pageReader, getTime func() time.Time) {
	if reader.loadedSize < minPacedPageSize {
		return
	}
	now := getTime()
	if p.resumeTimes == nil {
		p.resumeTimes = map[ids.Tenant]time.Time{}
	}
	maps.DeleteFunc(p.resumeTimes, func(other ids.Tenant, _ time.Time) bool { return !p.isPaused(other, now) })
	p.resumeTimes[tenant] = now.Add(time.Duration(reader.loadedSize) * time.Second / pacedPageBytesPerSecond)
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// In a catch-up, site b has both logs, and site a lacks the backlog of site b.
func TestDuplicateIsReportedOnceToAConsumerThatAlternatesInACatchUp(t *testing.T) {
	for _, isEachCreateUnchecked := range []bool{false, true} {
		a, b := newMemoryPair()
		for _, site := range []*memoryMachine{a, b} {
			site.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}})
			site.commitCommand(newLifecycleCommand(1, 0))
		}
		var cursor feedPager
		reportCount := 0
		newPager := func(site *memoryMachine) *feedPager {
			return &feedPager{
				feedServer: &feedServer{leadership: &leadership{machine: site.machine, protocol: site.header.Protocol}}, request: &FeedRequest{Limit: MaxPageLength},
				tenant: site.getFirstEnvelope().key.GetTenant(), reader: pageReader{histories: site.histories}, page: &FeedPage{}, usesRanges: true,
				positions: cursor.positions, ranges: cursor.ranges,
			}
		}
		readOwnCreate := func(site *memoryMachine) {
			pager, events := newPager(site), site.readEvents(site.options.Site)
			pager.takeEvent(events[len(events)-1])
			cursor = *pager
		}
		if isEachCreateUnchecked {
			cursor.positions[ids.SiteA] = a.header.Protocol.LogPosition - 1
		}
		readOwnCreate(b)
		for number := range 3 {
			readOwnCreate(a)
			b.ingestLog(a)
			pager := newPager(b)
			pager.reportUncheckedDuplicates(ids.SiteA)
			pager.reportUncheckedDuplicates(ids.SiteB)
			cursor, reportCount = *pager, reportCount+len(pager.page.Events)
			a.commitCommand(newLifecycleCommand(2+number, 0))
		}
		require.Equal(t, 1, reportCount)
	}
}

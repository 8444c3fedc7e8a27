package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func newFeedPager(site *memoryMachine, cursor feedPager) *feedPager {
	return &feedPager{
		feedServer: &feedServer{leadership: &leadership{machine: site.machine, protocol: site.header.Protocol}}, request: &FeedRequest{Limit: MaxPageLength},
		tenant: site.getFirstEnvelope().key.GetTenant(), reader: pageReader{histories: site.histories}, page: &FeedPage{}, usesRanges: true,
		positions: cursor.positions, ranges: cursor.ranges,
	}
}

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
		readOwnCreate := func(site *memoryMachine) {
			pager, events := newFeedPager(site, cursor), site.readEvents(site.options.Site)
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
			pager := newFeedPager(b, cursor)
			pager.reportUncheckedDuplicates(ids.SiteA)
			pager.reportUncheckedDuplicates(ids.SiteB)
			cursor, reportCount = *pager, reportCount+len(pager.page.Events)
			a.commitCommand(newLifecycleCommand(2+number, 0))
		}
		require.Equal(t, 1, reportCount)
	}
}

// The cursor gets a deferred create of site b after a later create, which has a duplicate at site a.
func TestDuplicateIsReportedOnceAfterADeferredCreate(t *testing.T) {
	a, b := newMemoryPair()
	b.commitCommand(newLifecycleCommand(2, 0))
	for _, site := range []*memoryMachine{a, b} {
		site.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH, AbandonsCreates: true}})
		site.commitCommand(newLifecycleCommand(1, 0))
	}
	b.commitCommand(newLifecycleCommand(3, 0))
	creates := b.readEvents(ids.SiteB)
	require.Len(t, creates, 3)
	cursor := feedPager{ranges: &FeedRanges{Ranges: []*FeedRange{{Site: uint32(ids.SiteB), FirstPosition: creates[0].Position, LastPosition: creates[0].Position}}}}
	cursor.positions[ids.SiteA] = a.header.Protocol.LogPosition
	readCreateAtSiteB := func(index int) {
		cursor = *newFeedPager(b, cursor)
		cursor.takeNextEvent(creates[index])
	}
	reportCount := 0
	readReportsAtSiteA := func() {
		cursor = *newFeedPager(a, cursor)
		cursor.reportUncheckedDuplicates(ids.SiteB)
		reportCount += len(cursor.page.Events)
	}
	readCreateAtSiteB(1)
	a.ingestLog(b)
	readReportsAtSiteA()
	readCreateAtSiteB(0)
	hasMore := cursor.page.HasMore
	readCreateAtSiteB(2)
	readReportsAtSiteA()
	require.Equal(t, 1, reportCount)
	require.True(t, hasMore, "the page that ends the deferred range must announce the report")
}

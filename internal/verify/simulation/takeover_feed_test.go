package simulation

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// timedCursor is a chain of cursors with times, as the API has them. A lost cursor gets no event.
type timedCursor struct {
	positions [2]uint64
	times     [2]int64
	ranges    *shard.FeedRanges
	viewCount int
	limit     uint32
}

func (c *timedCursor) readPage(source *site, done func()) {
	request := &shard.FeedRequest{Mode: shard.FeedMode_FEED_MODE_READ, Tenant: tenant[:], AfterPositions: c.positions[:], AfterTimes: c.times[:], Ranges: c.ranges, Limit: c.limit}
	source.startCall(source, source, &shard.Call{FeedRequest: request}, time.Second, func(*shard.Reply) {}, func(reply *shard.Reply, _ error) {
		defer done()
		page := reply.GetFeedPage()
		if page.GetIsCursorLost() {
			return
		}
		c.ranges = cmp.Or(page.GetRanges(), c.ranges)
		for _, event := range page.GetEvents() {
			if c.ranges = cmp.Or(event.Ranges, c.ranges); event.Row == nil {
				continue
			}
			c.positions[event.Site], c.times[event.Site] = event.Position, event.Row.GetAppendTime()
			if event.Row.Version == 2 && !event.IsSkipped {
				c.viewCount++
			}
		}
	})
}

// pollPages reads a page every millisecond, alternately at source and at nextSource.
func (c *timedCursor) pollPages(source, nextSource *site) {
	c.readPage(source, func() { source.schedule(time.Millisecond, func() { c.pollPages(nextSource, source) }) })
}

// The cursor has passed a view and a later create. The doubtful Takeover voids only the view, which the merge appends again.
// Cursors that start after the Takeover pass the voided position without its event, and must get the merged step.
func TestStepThatADoubtfulTakeoverSkipsIsDeliveredOnce(t *testing.T) {
	for seed := uint64(1); seed <= 40; seed++ {
		w, cursor, readDelay := newWorld(seed, nil), &timedCursor{limit: 50}, time.Duration(seed%8)*time.Millisecond
		w.profile.faultPhaseDuration, w.profile.triggerRate = 0, 0
		home := w.drawSite()
		restored := home.getPeer()
		home.startSite()
		restored.startSite()
		w.awaitConvergence()
		w.workload.sendWrite(home, w.workload.newCreate(false))
		w.advanceTime(operationTimeout)
		w.awaitConvergence()

		backup, key := restored.getView().cloneView(), w.listKeys(home, ids.SiteA, ids.SiteB)[0]
		restoreSite := func() {
			home.stopSite()
			restored.restoreGroup(backup)
			restored.group.disks, restored.loss.isUnnoticed = diskState{isHeardUntilStop: true, isRollbackUndetected: true, mayRetire: true}, false
		}
		w.workload.sendWrite(restored, w.workload.newView(key)).done = func(*shard.Result) {
			w.schedule(readDelay, func() { cursor.readPage(restored, func() { w.schedule(time.Microsecond, restoreSite) }) })
		}
		w.advanceTime(17*time.Millisecond + readDelay)
		w.workload.sendWrite(home, w.workload.newCreateWithoutFiles())
		w.waitUntil("takeover", recoveryTimeout, func() string { return describeIf(!restored.getView().header.Protocol.IsSkipping, "no takeover") })
		laterCursors := []*timedCursor{{limit: 1}, {limit: 1}, {limit: 1}}
		laterCursors[0].pollPages(home, home)
		laterCursors[1].pollPages(restored, restored)
		laterCursors[2].pollPages(home, restored)
		home.startSite()
		w.awaitConvergence()
		w.advanceTime(operationTimeout)
		cursorAtHome := *cursor
		cursor.readPage(restored, func() {})
		cursorAtHome.readPage(home, func() {})
		w.advanceTime(operationTimeout)
		require.LessOrEqual(t, max(cursor.viewCount, cursorAtHome.viewCount), 1, "the view arrives twice with seed %d", seed)
		for index, later := range laterCursors {
			require.Equal(t, len(home.getView().readEnvelope(key).steps)-1, later.viewCount, "views of later cursor %d with seed %d", index, seed)
		}
	}
}

package simulation

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/test/knownbug"
)

// timedCursor is a chain of cursors with times, as the API has them. A lost cursor gets no event.
type timedCursor struct {
	positions [2]uint64
	times     [2]int64
	ranges    *shard.FeedRanges
	viewCount int
}

func (c *timedCursor) readPage(source *site, done func()) {
	request := &shard.FeedRequest{Mode: shard.FeedMode_FEED_MODE_READ, Tenant: tenant[:], AfterPositions: c.positions[:], AfterTimes: c.times[:], Ranges: c.ranges, Limit: 50}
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

// The cursor has passed a view and a later create. The doubtful Takeover voids only the view, which the merge appends again.
func TestStepThatADoubtfulTakeoverSkipsIsDeliveredOnce(t *testing.T) {
	knownbug.ExpectFailure(t, "PF11", "the view arrives twice")
	for seed := uint64(1); seed <= 40; seed++ {
		w, cursor, readDelay := newWorld(seed, nil), &timedCursor{}, time.Duration(seed%8)*time.Millisecond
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
			restored.group.disks, restored.loss.isUnnoticed = diskState{isHeardUntilStop: true, isRollbackUndetected: true}, false
		}
		w.workload.sendWrite(restored, w.workload.newView(key)).done = func(*shard.Result) {
			w.schedule(readDelay, func() { cursor.readPage(restored, func() { w.schedule(time.Microsecond, restoreSite) }) })
		}
		w.advanceTime(17*time.Millisecond + readDelay)
		w.workload.sendWrite(home, w.workload.newCreateWithoutFiles())
		w.waitUntil("takeover", recoveryTimeout, func() string { return describeIf(!restored.getView().header.Protocol.IsSkipping, "no takeover") })
		home.startSite()
		w.awaitConvergence()
		w.advanceTime(operationTimeout)
		cursor.readPage(restored, func() {})
		w.advanceTime(operationTimeout)
		require.LessOrEqual(t, cursor.viewCount, 1, "the view arrives twice with seed %d", seed)
	}
}

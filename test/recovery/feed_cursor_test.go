package recovery

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/testcluster"
)

// readFeed returns the cursor after the next eventCount events at site.
func (f *fixture) readFeed(site, cursor string, eventCount int) string {
	f.t.Helper()
	for api := f.NewSiteClient(site); ; {
		page, err := api.ReadEvents(f.t.Context(), client.EventQuery{Cursor: cursor})
		require.NoError(f.t, err)
		if cursor, eventCount = page.Cursor, eventCount-len(page.Events); eventCount <= 0 {
			require.Zero(f.t, eventCount, "the feed repeats events")
			return cursor
		}
	}
}

func TestFeedCursorFromBeforeARestoreIsRefused(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.ShardCount = 2 })
	f.createEnvelopes("a", 2)
	survivingCursor := f.readFeed("a", "", 2)
	f.InjectFaults("kill witness", "kill a", "kill b", "snapshot a", "snapshot b", "snapshot witness", "start witness", "start a", "start b")
	f.WaitForRecovery()
	f.createEnvelopes("a", 16)
	lostCursors := []string{f.readFeed("a", survivingCursor, 16), f.readFeed("a", client.CursorNow, 0)}
	f.InjectFaults("rollback a", "rollback b", "rollback witness")
	// On new machines nothing shows that the disks are old.
	f.damageAnchors("", os.Remove)
	f.InjectFaults("start witness", "start a", "start b")
	f.WaitForRecovery()

	// The second time, the logs have grown past the cursors.
	for _, count := range []int{0, 80} {
		f.createEnvelopes("a", count)
		for _, site := range history.Sites {
			for _, cursor := range lostCursors {
				page, err := f.NewSiteClient(site).ReadEvents(t.Context(), client.EventQuery{Cursor: cursor})
				require.ErrorContains(t, err, "as after a restore", "site %s after %d creates returned %+v", site, count, page)
			}
			f.readFeed(site, survivingCursor, count)
		}
	}
}

func TestFeedCursorMayBeAheadOfTheMirror(t *testing.T) {
	f := startFixture(t)
	f.InjectFaults("cut a b")
	f.createEnvelopes("a", 8)
	f.createEnvelopes("b", 4)
	cursor := f.readFeed("b", f.readFeed("a", "", 8), 4)
	f.InjectFaults("heal")
	f.WaitForRecovery()
	f.createEnvelopes("a", 2)
	f.readFeed("b", cursor, 2)
}

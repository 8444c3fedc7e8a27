package recovery

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

// Node b2 stops between the append and the withdrawal of some creates, and its disk returns after a reported loss.
func TestMergeAfterLossRestoresNoWithdrawnCreate(t *testing.T) {
	const createCount, rowCount, sendInterval = 100, 1, 5 * time.Millisecond
	f := startFixture(t, func(options *testcluster.Options) { options.RTT = 200 * time.Millisecond })
	sends := f.newSends(createCount, rowCount)
	var senders sync.WaitGroup
	for index, send := range sends {
		for _, node := range []string{"a1", "b1"} {
			senders.Go(func() {
				time.Sleep(time.Duration(index) * sendInterval)
				send(node)
			})
		}
	}
	time.Sleep(createCount / 2 * sendInterval)
	f.InjectFaults("kill b2")
	senders.Wait()
	f.sendSimultaneously(sends, "a1", "b1")
	f.InjectFaults("unmount b2", "start b2")
	f.WaitForRecovery()
	expected := f.readCreateEvents("b")

	f.InjectFaults("snapshot a", "kill b")
	f.WaitForStatus("a", "has taken over", func(status client.SiteStatus) bool { return status.ShardsTakenOver > 0 })
	f.InjectFaults("rollback a", "start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.waitForFindings("steps_lost")

	f.InjectFaults("kill b2", "remount b2", "start b2")
	f.WaitForRecovery()
	require.Equal(t, expected, f.readCreateEvents("b"))
	f.requireRecovery()
}

package rollback

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport/transporttest"
)

func TestStopPublishesFinalCounterIfHistoryChangesDuringItsSave(t *testing.T) {
	network := transporttest.NewNetwork(t)
	for _, id := range slices.Concat(siteNodes[:3], peerNodes) {
		require.NoError(t, network.StartTransport(id).Close())
	}
	witness, err := NewObserver(nil)
	require.NoError(t, err)
	witness.ServeAsWitness(network.StartTransport(ids.Witness), func() bool { return true })

	var stoppingTracker atomic.Pointer[Tracker]
	changeHistoryAtSync := func(operation string, _ ...any) {
		if tracker := stoppingTracker.Load(); tracker != nil && strings.HasPrefix(operation, "sync") {
			tracker.updateState(func() {
				if tracker.history.IsStopped && stoppingTracker.Swap(nil) != nil {
					tracker.markHistoryChangedLocked()
				}
			})
		}
	}
	db, err := pebble.Open("", &pebble.Options{FS: vfs.WithLogging(vfs.NewMem(), changeHistoryAtSync)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	node := &testNode{db: db, changes: make(chan struct{}, 1)}
	node.counter.Store(5)
	node.startNode(t, network, self)
	node.MarkChecked()
	waitUntil(t, func() bool { return hasCounter(witness, 5) })

	stoppingTracker.Store(node.Tracker)
	node.Close()
	require.Nil(t, stoppingTracker.Load(), "the history has not changed during the last save")
	waitUntil(t, func() bool {
		seen, _ := witness.listChanges(ids.SiteA, 0)
		return slices.ContainsFunc(seen, (*Observation).GetIsFinal)
	})
}

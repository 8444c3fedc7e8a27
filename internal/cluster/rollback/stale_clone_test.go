package rollback

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/net/transport/transporttest"
	"serafin.example/store/test/knownbug"
)

func cloneDatabase(t *testing.T, source *pebble.DB) *pebble.DB {
	clone, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, clone.Close()) })
	rows, err := source.NewIter(nil)
	require.NoError(t, err)
	for rows.First(); rows.Valid(); rows.Next() {
		require.NoError(t, clone.Set(rows.Key(), rows.Value(), pebble.NoSync))
	}
	require.NoError(t, rows.Close())
	return clone
}

func TestStaleCloneDoesNotStopTheOriginal(t *testing.T) {
	knownbug.ExpectFailure(t, "Z24", "the original stops")
	original, witness, _ := startCheckedNode(t, 5)
	clone := &testNode{db: cloneDatabase(t, original.db), changes: make(chan struct{}, 1)}
	clone.counter.Store(5)
	publishCounter := func(counter uint64) {
		original.counter.Store(counter)
		syncutil.Notify(original.changes)
		waitUntil(t, func() bool { return original.isMemoryRestored.Load() || hasCounter(witness, counter) })
	}
	publishCounter(9)

	// A network has one transport per node id, so the clone reaches the same witness through a second one.
	network := transporttest.NewNetwork(t)
	for _, id := range slices.Concat(siteNodes[:3], peerNodes) {
		require.NoError(t, network.StartTransport(id).Close())
	}
	witness.ServeAsWitness(network.StartTransport(ids.Witness), func() bool { return true })
	clone.startNode(t, network, self)
	waitUntil(t, func() bool { return clone.GetVerdict(self) == Behind })
	clone.stopNode()

	// Each publication follows the answer to the previous one.
	for counter := range uint64(3) {
		publishCounter(10 + counter)
	}
	require.False(t, original.isMemoryRestored.Load(), "the original stops")
}

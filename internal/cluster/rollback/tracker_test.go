package rollback

import (
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cluster/freshness"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/net/transport/transporttest"
)

// testNode is a fenced node and its disk.
type testNode struct {
	*Tracker
	db       *pebble.DB
	counter  atomic.Uint64
	changes  chan struct{}
	stopNode func()
	// isMemoryRestored is whether the Tracker has reported errMemoryRestored.
	isMemoryRestored atomic.Bool
}

func (n *testNode) GetDiskCounter() (storeID, counter uint64) { return realStoreID, n.counter.Load() }

func (n *testNode) GetDiskChanges() <-chan struct{} { return n.changes }

func (n *testNode) startNode(t *testing.T, network *transporttest.Network, id ids.NodeID) {
	var err error
	endpoint := network.StartTransport(id)
	require.NoError(t, endpoint.GetClusterVersion().RaiseVersion(clusterversion.FinalRules))
	endpoint.SetIsolated(true)
	// Each start has a new anchor file, so that only the observers can convict.
	anchorFile := anchor.Open(filepath.Join(t.TempDir(), "anchor"), id.String())
	t.Cleanup(anchorFile.Close)
	n.Tracker, err = Open(Options{Anchor: anchorFile, Transport: endpoint, DB: n.db, OnFatal: func(err error) {
		n.isMemoryRestored.Store(assert.ErrorIs(t, err, errMemoryRestored))
	}})
	require.NoError(t, err)
	n.SetNodes(listNodes(id.GetSite(), 3), listNodes(id.GetSite().GetPeer(), 3))
	require.NoError(t, n.Start(n))
	tracker := n.Tracker
	n.stopNode = sync.OnceFunc(func() {
		tracker.Close()
		_ = endpoint.Close()
	})
	t.Cleanup(n.stopNode)
}

func waitUntil(t *testing.T, isTrue func() bool) {
	t.Helper()
	require.Eventually(t, isTrue, 15*time.Second, 10*time.Millisecond)
}

func hasCounter(observer *Observer, counter uint64) bool {
	seen, _ := observer.listChanges(ids.SiteA, 0)
	return slices.ContainsFunc(seen, func(observation *Observation) bool { return observation.Counter == counter })
}

func TestCountersAndVerdictsTravel(t *testing.T) {
	network, nodes := transporttest.NewNetwork(t), map[ids.NodeID]*testNode{}
	require.NoError(t, network.StartTransport(ids.Witness).Close())
	for _, id := range slices.Concat(siteNodes[:3], peerNodes) {
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, db.Close()) })
		nodes[id] = &testNode{db: db, changes: make(chan struct{}, 1)}
		nodes[id].counter.Store(1)
		nodes[id].startNode(t, network, id)
		nodes[id].MarkChecked()
	}
	subject, neighbor := nodes[self], nodes[siteNodes[1]]
	subject.counter.Store(7)
	syncutil.Notify(subject.changes)
	for id, node := range nodes {
		waitUntil(t, func() bool { return id == self || hasCounter(node.observer, 7) })
	}

	// Only the final publication carries this write.
	subject.counter.Store(8)
	subject.stopNode()
	waitUntil(t, func() bool { return neighbor.GetVerdict(self) == Unknown })
	witness, err := NewObserver(nil)
	require.NoError(t, err)
	witness.ServeAsWitness(network.StartTransport(ids.Witness), func() bool { return true })
	waitUntil(t, func() bool { return hasCounter(witness, 8) })

	subject.startNode(t, network, self)
	waitUntil(t, func() bool { return neighbor.GetVerdict(self) == Current && subject.IsProvenBySite() })
	require.True(t, subject.HasAllWritesOf(realStoreID))
	require.False(t, subject.HasAllWritesOf(realStoreID+1))
	subject.stopNode()
	subject.counter.Store(7)
	subject.startNode(t, network, self)
	waitUntil(t, func() bool { return neighbor.GetVerdict(self) == Behind })
	require.False(t, subject.HasAllWritesOf(realStoreID))
	subject.MarkChecked()
	require.False(t, subject.HasAllWritesOf(realStoreID))
	for id, node := range nodes {
		require.False(t, node.isMemoryRestored.Load(), "node %s", id)
	}
}

// startCheckedNode returns once the witness has observed counter.
func startCheckedNode(t *testing.T, counter uint64) (*testNode, *Observer, *transporttest.Network) {
	network := transporttest.NewNetwork(t)
	for _, id := range slices.Concat(siteNodes[:3], peerNodes) {
		require.NoError(t, network.StartTransport(id).Close())
	}
	witness, err := NewObserver(nil)
	require.NoError(t, err)
	witnessTransport := network.StartTransport(ids.Witness)
	witness.ServeAsWitness(witnessTransport, func() bool { return true })
	freshness.ServeOutsideRounds(witnessTransport, witness.GetFreshnessSource())
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	node := &testNode{db: db, changes: make(chan struct{}, 1)}
	node.counter.Store(counter)
	node.startNode(t, network, self)
	node.MarkChecked()
	waitUntil(t, func() bool { return hasCounter(witness, counter) })
	return node, witness, network
}

func TestNodeThatIsRestoredWithItsMemoryStopsAfterItsCounterHasCaughtUp(t *testing.T) {
	node, witness, _ := startCheckedNode(t, 5)
	var snapshot *History
	var markers sentMarkers
	// A marker whose echo is outstanding would also be that of the next publication.
	waitUntil(t, func() (isIdle bool) {
		node.updateState(func() {
			snapshot, markers = proto.CloneOf(node.history), maps.Clone(node.markers)
			isIdle = node.history.IsKnownToWitness && node.links.findLink(ids.Witness).sentVersion == node.version && markers[ids.Witness].GetFirstSendTime() == 0
		})
		return isIdle
	})
	node.counter.Store(9)
	syncutil.Notify(node.changes)
	waitUntil(t, func() bool { return hasCounter(witness, 9) })

	// The restored node makes five other writes before its next publication.
	node.updateState(func() { node.history, node.markers = snapshot, markers })
	node.counter.Store(10)
	syncutil.Notify(node.changes)
	waitUntil(t, func() bool { return hasCounter(witness, 10) })
	waitUntil(t, node.isMemoryRestored.Load)
}

func TestNodeThatIsRestoredWithItsMemoryStopsAndRestartsAsBehind(t *testing.T) {
	node, _, network := startCheckedNode(t, 9)
	node.counter.Store(5)
	syncutil.Notify(node.changes)
	waitUntil(t, node.isMemoryRestored.Load)
	// Writes before the stop carry the counter past the evidence.
	node.counter.Store(10)
	node.stopNode()
	node.startNode(t, network, self)
	require.Equal(t, Behind, node.GetVerdict(self))
}

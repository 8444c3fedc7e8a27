package rollback

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/net/transport/transporttest"
)

func TestOneSilentFollowerOfAnyPartyIsReported(t *testing.T) {
	tracker := &Tracker{}
	tracker.links.setNodes(self, siteNodes, peerNodes)
	links := tracker.links.listLinks()
	for _, tested := range links {
		for _, l := range links {
			l.isAwaited, l.answer, l.isOldRelease = false, &Answer{}, false
		}
		require.True(t, tracker.HaveAllFollowersReplied())
		tested.answer = nil
		require.False(t, tracker.HaveAllFollowersReplied(), "node %s is silent", tested.node)
		tested.isOldRelease = true
		require.True(t, tracker.HaveAllFollowersReplied(), "node %s runs an old release", tested.node)
	}
}

func TestNodeKeepsClusterVersion1UntilTheWitnessHasReplied(t *testing.T) {
	network := transporttest.NewNetwork(t)
	for _, id := range []ids.NodeID{ids.Witness, peerNodes[0]} {
		require.NoError(t, network.StartTransport(id).Close())
	}
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	anchorFile := anchor.Open(filepath.Join(t.TempDir(), "anchor"), self.String())
	t.Cleanup(anchorFile.Close)
	tracker, err := Open(Options{Anchor: anchorFile, Transport: network.StartTransport(self), DB: db, OnFatal: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	tracker.SetNodes(siteNodes[:1], peerNodes[:1])
	require.NoError(t, tracker.Start(&testNode{}))
	t.Cleanup(tracker.Close)
	poller := network.StartTransport(peerNodes[0])
	var supported clusterversion.Version
	queryVersion := func() bool {
		supported, err = poller.QuerySupportedVersion(t.Context(), self)
		return err == nil
	}
	waitUntil(t, queryVersion)
	require.Equal(t, clusterversion.Initial, supported)

	witness, err := NewObserver(nil)
	require.NoError(t, err)
	witness.ServeAsWitness(network.StartTransport(ids.Witness), func() bool { return true })
	waitUntil(t, func() bool { return queryVersion() && supported == clusterversion.Current })
}

func TestSilentSiteFollowersAreAwaitedOnlyIfTheAnchorMayBeRestored(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	anchorFile := anchor.Open(filepath.Join(t.TempDir(), "anchor"), self.String())
	t.Cleanup(anchorFile.Close)
	tracker, err := Open(Options{Anchor: anchorFile, Transport: transporttest.NewNetwork(t).StartTransport(self), DB: db})
	require.NoError(t, err)
	tracker.SetNodes(siteNodes[:3], peerNodes)
	tracker.history = startRun(nil, 1, 1, 1)
	tracker.links.findLink(siteNodes[1]).isOldRelease = true
	require.Equal(t, slices.Concat(siteNodes[2:3], peerNodes, []ids.NodeID{ids.Witness}), tracker.ListAwaitedFollowers())
	for _, node := range []ids.NodeID{peerNodes[0], peerNodes[1], ids.Witness} {
		tracker.links.findLink(node).answer = &Answer{}
	}
	require.Equal(t, siteNodes[2:3], tracker.ListAwaitedFollowers())
	tracker.history.IsKnownToPeer = true
	require.Equal(t, []ids.NodeID{siteNodes[2], peerNodes[2]}, tracker.ListAwaitedFollowers(), "only the silent peer node may have counters")

	// MayBeRestored is false for the zero value.
	tracker.anchor.file = &anchor.StampedFile{}
	require.Empty(t, tracker.ListAwaitedFollowers())
}

func TestOnlyWritesAfterTheUpgradeAreCounted(t *testing.T) {
	tracker := &Tracker{history: startRun(nil, realStoreID, 5, 1)}
	require.False(t, tracker.HasCountedWrites())
	tracker.history = startRun(tracker.history, realStoreID, 5, 1)
	require.False(t, tracker.HasCountedWrites())
	tracker.history = startRun(tracker.history, realStoreID, 6, 1)
	require.True(t, tracker.HasCountedWrites())
	tracker.history.markChecked()
	tracker.history = startRun(tracker.history, realStoreID, 6, 1)
	require.True(t, tracker.HasCountedWrites())
}

func TestPartyWithoutCountersDoesNotReplaceASilentOne(t *testing.T) {
	silent, empty := observerReport{}, observerReport{answer: &Answer{}}
	oldPeer, oldWitness := observerReport{answer: &Answer{}, isOldRelease: true}, observerReport{isOldRelease: true}
	for name, test := range map[string]struct {
		isKnownToPeer, isKnownToWitness bool
		peer, witness                   observerReport
		expected                        Verdict
	}{
		"old peer, silent witness":           {false, true, oldPeer, silent, Unknown},
		"copy from before the upgrade":       {false, false, oldPeer, silent, Unknown},
		"upgraded peer, silent witness":      {false, true, empty, silent, Unknown},
		"upgraded witness, silent peer":      {true, false, silent, empty, Unknown},
		"old peer, old witness":              {false, false, oldPeer, oldWitness, Compared},
		"old peer, witness has no objection": {false, true, oldPeer, empty, Compared},
		"disk that is known to nobody":       {false, false, empty, silent, Compared},
	} {
		t.Run(name, func(t *testing.T) {
			history := startRun(&History{StoreId: realStoreID, Run: 1, IsKnownToPeer: test.isKnownToPeer, IsKnownToWitness: test.isKnownToWitness}, realStoreID, 5, 2)
			observerReports := map[ids.NodeID]observerReport{ids.Witness: test.witness}
			for _, node := range peerNodes {
				observerReports[node] = test.peer
			}
			verdict, _ := decideVerdict(history, ids.SiteA, maps.All(observerReports))
			require.Equal(t, test.expected.String(), verdict.String())
		})
	}
}

package shardhost

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/rollback"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/net/transport/transporttest"
)

func TestDeclarationLastsOnlyWhileNoNodeHasHeardThePeer(t *testing.T) {
	network := transporttest.NewNetwork(t)
	nodes := []ids.NodeID{ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), ids.NewNodeID(ids.SiteA, 3)}
	own := NewPeerDeclaration(network.StartTransport(nodes[0]))
	validateUntil := func(isDone func() bool) {
		require.Eventually(t, func() bool {
			own.validateDeclaration(t.Context(), nodes)
			return isDone()
		}, 15*time.Second, 10*time.Millisecond)
	}
	now := clock.ReadClock()
	own.record.Store(&declarationRecord{recordTime: now, validationTime: now - declarationLifetime})
	own.validateDeclaration(t.Context(), nodes)
	require.False(t, own.isDeclared(), "without a majority")

	other := NewPeerDeclaration(network.StartTransport(nodes[1]))
	validateUntil(own.isDeclared)
	other.observePeerSite()
	validateUntil(func() bool { return own.record.Load() == nil })
}

func TestDeclarationReachesMembersThatARestoredMapLacks(t *testing.T) {
	network := transporttest.NewNetwork(t)
	members := []ids.NodeID{ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 4)}
	ownTransport, added := network.StartTransport(members[0]), NewPeerDeclaration(network.StartTransport(members[1]))
	db, err := pebble.Open("records", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	anchorFile := anchor.Open(filepath.Join(t.TempDir(), "anchor"), "a1")
	t.Cleanup(anchorFile.Close)
	tracker, err := rollback.Open(rollback.Options{Anchor: anchorFile, Transport: ownTransport, DB: db, ShardCount: 1})
	require.NoError(t, err)
	tracker.SetNodes(members, nil)
	host := &Host{options: Options{
		GetMap:   func() *sitemap.Map { return &sitemap.Map{} },
		Recovery: RecoveryOptions{Evidence: tracker, Declaration: NewPeerDeclaration(ownTransport)},
	}}
	require.Eventually(t, func() bool {
		host.DeferDeclaration(t.Context())
		return added.record.Load() != nil
	}, 15*time.Second, 10*time.Millisecond)
}

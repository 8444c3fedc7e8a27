package node

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/rollback"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport/transporttest"
	"serafin.example/store/internal/recovery/quarantine"
)

func TestQuarantinedOldCopyLeavesItsShardUncoveredAtTheInitialVersion(t *testing.T) {
	self, fileSystem := ids.NewNodeID(ids.SiteA, 1), vfs.NewMem()
	records, err := multiraft.OpenDB(fileSystem, "/data/records", multiraft.DefaultCacheBytes)
	require.NoError(t, err)
	defer records.Close()
	store, err := quarantine.Open(fileSystem, "/data")
	require.NoError(t, err)
	const oldCopyShard, currentCopyShard, otherShard = 0, 1, 2
	for _, id := range []multiraft.GroupID{oldCopyShard, currentCopyShard} {
		replica, err := (&multiraft.StoredReplica{Generation: 1, RaftId: 1<<32 | 1}).MarshalVT()
		require.NoError(t, err)
		require.NoError(t, records.Set(binary.BigEndian.AppendUint32([]byte("nr"), uint32(id)), replica, pebble.Sync))
		require.NoError(t, store.AddReplicas(records, []multiraft.GroupID{id}, "test", id == oldCopyShard))
	}
	anchorFile := anchor.Open(filepath.Join(t.TempDir(), "anchor"), self.String())
	defer anchorFile.Close()
	tracker, err := rollback.Open(rollback.Options{Anchor: anchorFile, Transport: transporttest.NewNetwork(t).StartTransport(self), DB: records})
	require.NoError(t, err)
	version, err := clusterversion.Open(clusterversion.Options{})
	require.NoError(t, err)
	recovery := diskRecovery{&node{
		records: records, quarantine: store, evidence: tracker,
		process: &config.Process{Settings: config.Settings{Self: self}, ClusterVersion: version},
	}}
	// The peer has mirrored the Resync of the old copies, which has closed the only grant.
	decideLevel := func(id ids.Shard) failover.CoverageLevel {
		return failover.DecideCoverage(ids.SiteA, failover.Mirror{Closed: 1}, &failover.GrantState{Trust: failover.TrustDisk}, recovery.readDetachNumber(id))
	}

	require.Less(t, decideLevel(oldCopyShard), failover.CoveragePresumed)
	require.Equal(t, failover.CoveragePresumed, decideLevel(currentCopyShard))
	require.Equal(t, failover.CoveragePresumed, decideLevel(otherShard))
	require.NoError(t, version.RaiseVersion(clusterversion.Recovery))
	require.Equal(t, failover.CoveragePresumed, decideLevel(oldCopyShard))
}

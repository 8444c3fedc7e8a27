package membership_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

var (
	a1, a2, b1 = ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), ids.NewNodeID(ids.SiteB, 1)
	cluster    = &config.Cluster{ID: "test", Nodes: []config.Node{{ID: a1, PeerAddress: "topology:1"}, {ID: b1}}}
	grown      = membership.Roster{Version: 2, Nodes: []config.Node{{ID: a1, PeerAddress: "roster:1"}, {ID: a2, PeerAddress: "roster:2"}}}
)

func openDirectory(t *testing.T, directories ...string) *membership.Directory {
	directory, err := membership.Open(vfs.Default, cluster, directories...)
	require.NoError(t, err)
	return directory
}

func TestNewestRosterOutlivesEitherDirectory(t *testing.T) {
	configDirectory, dataDirectory := t.TempDir(), t.TempDir()
	first := openDirectory(t, configDirectory, dataDirectory)
	first.InstallRoster(ids.SiteA, grown)
	first.InstallRoster(ids.SiteA, membership.Roster{Version: 1, Nodes: grown.Nodes[:1]})
	for _, reopened := range []*membership.Directory{first, openDirectory(t, configDirectory, t.TempDir()), openDirectory(t, t.TempDir(), dataDirectory)} {
		require.Equal(t, []ids.NodeID{a1, a2, b1}, reopened.GetAllNodeIDs())
		for id, expected := range map[ids.NodeID]string{a1: "topology:1", a2: "roster:2", ids.Witness: ""} {
			node, _ := reopened.FindNode(id)
			require.Equal(t, expected, node.PeerAddress)
		}
	}
}

func TestDamagedOrForeignFileSuppliesNoRoster(t *testing.T) {
	dataDirectory, endpoint := t.TempDir(), transporttest.NewNetwork(t).StartTransport(a1)
	path, first := filepath.Join(dataDirectory, membership.FileName), openDirectory(t, dataDirectory)
	first.Serve(endpoint)
	require.NoError(t, endpoint.GetClusterVersion().RaiseVersion(clusterversion.Current))
	first.InstallRoster(ids.SiteA, grown)
	foreign, err := membership.Open(vfs.Default, &config.Cluster{ID: "other"}, dataDirectory)
	require.NoError(t, err)
	require.Empty(t, foreign.GetAllNodeIDs())
	require.Equal(t, &grown, openDirectory(t, dataDirectory).GetRoster(ids.SiteA))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range content {
		content[offset] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		content[offset] ^= 1
		if roster := openDirectory(t, dataDirectory).GetRoster(ids.SiteA); roster.Version != 0 {
			require.Equal(t, &grown, roster, "bit flipped at offset %d", offset)
		}
	}
}

func TestRosterReachesProcessesThatStartLater(t *testing.T) {
	network := transporttest.NewNetwork(t)
	startProcess := func(id ids.NodeID) *membership.Directory {
		directory, endpoint := openDirectory(t), network.StartTransport(id)
		directory.Serve(endpoint)
		if id != ids.Witness {
			ctx, cancel := context.WithCancel(t.Context())
			var exchanges sync.WaitGroup
			exchanges.Go(func() { directory.RunExchanges(ctx, endpoint, func(ids.NodeID) bool { return true }) })
			t.Cleanup(exchanges.Wait)
			t.Cleanup(cancel)
		}
		return directory
	}
	startProcess(a1).InstallRoster(ids.SiteA, grown)
	for _, id := range []ids.NodeID{b1, ids.Witness} {
		directory := startProcess(id)
		require.Eventually(t, func() bool { return directory.GetRoster(ids.SiteA).Version == grown.Version }, time.Minute, 10*time.Millisecond, id)
	}
}

func TestRemovedNodeCanOnlyReadTheRosters(t *testing.T) {
	network := transporttest.NewNetwork(t)
	member, memberEndpoint := openDirectory(t), network.StartTransport(b1)
	member.Serve(memberEndpoint)
	memberEndpoint.Handle(transport.MethodShardCall, transport.ScopeCluster, func(request *transport.Request) { request.Reply() })
	removed, removedEndpoint := openDirectory(t), network.StartTransport(a2)
	callMember := func() error {
		_, err := removedEndpoint.Call(t.Context(), b1, transport.ChannelRequest, transport.MethodShardCall)
		return err
	}
	require.NoError(t, callMember())

	member.InstallRoster(ids.SiteA, membership.Roster{Version: 3, Nodes: grown.Nodes[:1], Removed: []ids.NodeID{a2}})
	require.ErrorContains(t, callMember(), "decommissioned")

	removed.InstallRoster(ids.SiteB, membership.Roster{Version: 9, Nodes: []config.Node{{ID: b1}}})
	ctx, cancel := context.WithCancel(t.Context())
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	defer cancel()
	exchanges.Go(func() { removed.RunExchanges(ctx, removedEndpoint, func(ids.NodeID) bool { return true }) })
	require.Eventually(t, func() bool { return removed.IsRemoved(a2) }, time.Minute, 10*time.Millisecond)
	require.Zero(t, member.GetRoster(ids.SiteB).Version)
}

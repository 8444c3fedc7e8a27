package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
)

var (
	a1 = ids.NewNodeID(ids.SiteA, 1)
	a2 = ids.NewNodeID(ids.SiteA, 2)
	a3 = ids.NewNodeID(ids.SiteA, 3)
	b1 = ids.NewNodeID(ids.SiteB, 1)
)

func createCluster(t testing.TB) string {
	machines, err := provision.ParseMachines(strings.NewReader(`
		a a1.example rack=r1
		a a2.example rack=r2 remote-host=a2.nat.example
		a a3.example
		b b1.example remote-host=b1.nat.example
		b b2.example
		b b3.example
		witness w.example`))
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "cluster")
	_, err = provision.CreateCluster(directory, provision.Options{
		Machines: machines, ShardCount: 12, FileGracePeriod: time.Minute, GCInterval: time.Second, TokenLifetime: time.Hour,
	})
	require.NoError(t, err)
	return directory
}

func TestLoadProcess(t *testing.T) {
	process, err := config.LoadProcess(filepath.Join(createCluster(t), "a1"))
	require.NoError(t, err)
	require.Equal(t, a1, process.Self)
	require.Equal(t, time.Minute, process.FileGracePeriod)
	require.Equal(t, time.Second, process.GCInterval)
	require.Equal(t, []ids.NodeID{a1, a2, a3}, process.GetNodeIDs(ids.SiteA))
	require.Equal(t, "r2", process.Nodes[1].Rack)
	require.Equal(t, config.DefaultReplaceAfter, process.ReplaceAfter)
	require.NotNil(t, process.APITLS)
	getAddresses := func() (addresses []string) {
		for _, id := range []ids.NodeID{a2, b1, ids.Witness} {
			addresses = append(addresses, process.GetDialAddress(id, process.FindNode))
		}
		return addresses
	}
	require.Equal(t, []string{"a2.example:7200", "b1.nat.example:7200", "w.example:7200"}, getAddresses())
	process.GatewayAddress = "gateway.example:1"
	require.Equal(t, []string{"a2.example:7200", "gateway.example:1", "gateway.example:1"}, getAddresses())
}

func TestInvalidFieldIsNamed(t *testing.T) {
	for _, test := range []struct{ fileName, old, replacement, expected string }{
		{config.TopologyFileName, `"format_version": 1`, `"format_version": 2, "added": 1`, "format_version is 2"},
		{config.TopologyFileName, `"shard_count"`, `"shards"`, `unknown field "shards"`},
		{config.TopologyFileName, `"1s"`, `"soon"`, `invalid duration "soon"`},
		{config.TopologyFileName, `"a2"`, `"a3"`, `duplicate name "a3"`},
		{config.TopologyFileName, `"a2"`, `"b4"`, "site a has 2 nodes"},
		{config.TopologyFileName, `a3.example:7200`, `a3.example`, "peer address of a3"},
		{config.TopologyFileName, `a3.example:7200`, `a1.example:7100`, "are both a1.example:7100"},
		{config.SettingsFileName, `"a1"`, `"a9"`, "node a9 of process.json is not listed"},
		{config.SettingsFileName, `"a1"`, `"a2"`, "peer.pem is not valid for a2"},
		{config.SettingsFileName, `":7200"`, `""`, "peer_listen_address"},
		{config.APIKeyFileName, "PRIVATE", "PUBLIC", "needs TLS"},
		{config.SealKeysFileName, `"kid": "`, `"kid": "x`, "lacks the public key"},
	} {
		directory := filepath.Join(createCluster(t), "a1")
		path := filepath.Join(directory, test.fileName)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), test.old, test.replacement)), 0o600))
		_, err = config.LoadProcess(directory)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestPrivateKeyInPublishedSetIsRejected(t *testing.T) {
	directory := filepath.Join(createCluster(t), "a1")
	key, err := os.ReadFile(filepath.Join(directory, config.SealKeyFileName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, config.SealKeysFileName), []byte(`{"keys": [`+string(key)+`]}`), 0o600))
	_, err = config.LoadProcess(directory)
	require.ErrorContains(t, err, "is not a public Ed25519 key")
}

func TestAPINeedsTLSUnlessLoopbackOrProxied(t *testing.T) {
	for address, expected := range map[string]bool{":1": true, "0.0.0.0:1": true, "192.0.2.1:1": true, "127.0.0.1:1": false, "[::1]:1": false, "localhost:1": false} {
		require.Equal(t, expected, config.Settings{Self: a1, APIListenAddress: address}.NeedsAPITLS(), address)
		require.False(t, config.Settings{Self: a1, APIListenAddress: address, IsBehindTLSProxy: true}.NeedsAPITLS())
	}
}

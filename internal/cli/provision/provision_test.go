package provision

import (
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/net/pki"
)

const machineList = `# site host options
a 192.0.2.1 api-host=store.example api-port=443
a 192.0.2.2
a 2001:db8::3 # IPv6

b b1.example
b b2.example peer-port=9000
b b3.example
witness w.example
`

func newOptions(t *testing.T, list string) Options {
	machines, err := ParseMachines(strings.NewReader(list))
	require.NoError(t, err)
	return Options{Machines: machines, ShardCount: DefaultShardCount, GCInterval: time.Hour, TenantNames: []string{"demo"}, TokenLifetime: time.Hour}
}

// createAndLoad returns the output directory, the configuration of a1, and the operator's cluster file.
func createAndLoad(t *testing.T, options Options) (string, *config.Process, *clusterfile.File) {
	directory := filepath.Join(t.TempDir(), "parent", "cluster")
	_, err := CreateCluster(directory, options)
	require.NoError(t, err)
	process, err := config.LoadProcess(filepath.Join(directory, "a1"))
	require.NoError(t, err)
	file, err := clusterfile.Read(filepath.Join(directory, OperatorDirectoryName, clusterfile.Name))
	require.NoError(t, err)
	return directory, process, file
}

func requireTrustedAPI(t *testing.T, process *config.Process, file *clusterfile.File) {
	client, err := file.NewTLSConfig()
	require.NoError(t, err)
	_, err = process.GetCertificates().API.Leaf.Verify(x509.VerifyOptions{DNSName: "store.example", Roots: client.RootCAs})
	require.NoError(t, err)
}

func TestTokensAndCertificatesWork(t *testing.T) {
	directory, process, file := createAndLoad(t, newOptions(t, machineList))
	require.Equal(t, []string{"https://store.example:443", "https://192.0.2.2:7100", "https://[2001:db8::3]:7100"}, file.GetURLs("a"))
	requireTrustedAPI(t, process, file)
	laterToken, err := IssueToken(filepath.Join(directory, OperatorDirectoryName), auth.Claims{TenantName: "later", Scopes: auth.DefaultScopes}, time.Hour)
	require.NoError(t, err)
	for token, expected := range map[string]auth.Identity{
		file.Tokens["demo"]: {TenantName: "demo", Tenant: ids.NewTenant("demo"), Scopes: auth.DefaultScopes},
		laterToken:          {TenantName: "later", Tenant: ids.NewTenant("later"), Scopes: auth.DefaultScopes},
		file.OperatorToken:  {IsOperator: true},
	} {
		identity, err := auth.NewVerifier(process.TokenKeys).VerifyToken(token)
		require.NoError(t, err)
		require.True(t, identity.ExpiresAt.After(time.Now()))
		expected.TokenID, expected.ExpiresAt = identity.TokenID, identity.ExpiresAt
		require.Equal(t, expected, identity)
	}
	_, err = config.LoadProcess(filepath.Join(directory, "witness"))
	require.NoError(t, err)
	_, err = IssueToken(filepath.Join(directory, "a1"), auth.Claims{IsOperator: true}, time.Hour)
	require.ErrorContains(t, err, "read the token key")
}

func TestPrivateKeysHaveMinimalDistribution(t *testing.T) {
	directory, _, _ := createAndLoad(t, newOptions(t, machineList))
	holders := map[string][]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := entry.Info()
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
		holders[entry.Name()] = append(holders[entry.Name()], filepath.Base(filepath.Dir(path)))
		return nil
	}))
	require.Equal(t, []string{OperatorDirectoryName}, holders[authorityKeyFileName])
	require.Equal(t, []string{OperatorDirectoryName}, holders[tokenKeyFileName])
	require.Equal(t, []string{"a1", "a2", "a3", "b1", "b2", "b3", OperatorDirectoryName}, holders[config.SealKeyFileName])
}

func TestSuppliedAPICertificateIsServed(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	certificate, err := pki.IssueCertificate(authority, "store.example")
	require.NoError(t, err)
	source := t.TempDir()
	require.NoError(t, writeKeyPair(source, "certificate", "key", certificate))
	options := newOptions(t, machineList)
	options.APICertificatePath, options.APIKeyPath = filepath.Join(source, "certificate"), filepath.Join(source, "key")
	_, process, file := createAndLoad(t, options)
	require.Equal(t, certificate.Certificate, process.GetCertificates().API.Certificate)
	requireTrustedAPI(t, process, file)
	options.IsBehindTLSProxy = true
	_, err = CreateCluster(filepath.Join(source, "cluster"), options)
	require.ErrorContains(t, err, "no node serves TLS")
}

func TestTLSProxyDisablesAPITLS(t *testing.T) {
	options := newOptions(t, machineList)
	options.IsBehindTLSProxy = true
	_, process, file := createAndLoad(t, options)
	require.Nil(t, process.APITLS)
	require.Equal(t, "http://store.example:443", file.Nodes[0].URL)
}

func TestExistingDirectoryIsNotOverwritten(t *testing.T) {
	directory, before, _ := createAndLoad(t, newOptions(t, machineList))
	_, err := CreateCluster(directory, newOptions(t, machineList))
	require.ErrorContains(t, err, "already exists")
	after, err := config.ReadCluster(filepath.Join(directory, "a1"))
	require.NoError(t, err)
	require.Equal(t, before.ID, after.ID)
}

func TestInvalidClusterWritesNothing(t *testing.T) {
	for list, expected := range map[string]string{
		strings.Replace(machineList, "b b3.example", "", 1):             "site b has 2 nodes",
		strings.Replace(machineList, "witness w.example", "", 1):        "0 witnesses",
		machineList + "witness w2.example":                              "2 witnesses",
		machineList + "b b1.example":                                    "are both b1.example:7200",
		machineList + "a B1.example peer-port=1":                        "host b1.example is at both sites",
		machineList + "b 2001:db8:0::3 peer-port=1":                     "host 2001:db8::3 is at both sites",
		machineList + "a w.example peer-port=1":                         "runs both node a4 and the witness",
		machineList + "a h rack=r1\na h rack=r2 api-port=1 peer-port=2": `in rack "r1" as node a4`,
	} {
		parent := t.TempDir()
		_, err := CreateCluster(filepath.Join(parent, "cluster"), newOptions(t, list))
		require.ErrorContains(t, err, expected)
		entries, err := os.ReadDir(parent)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}

func TestPrivateNetworksOfTheSitesMayOverlap(t *testing.T) {
	createAndLoad(t, newOptions(t, machineList+"a 10.0.0.1 remote-host=a.example\nb 10.0.0.1 remote-host=b.example"))
}

func TestOnlyTheHostOfANewNodeIsChecked(t *testing.T) {
	directory, process, _ := createAndLoad(t, newOptions(t, machineList))
	operator, err := OpenOperator(filepath.Join(directory, OperatorDirectoryName))
	require.NoError(t, err)
	process.Nodes = append(process.Nodes, config.Node{ID: ids.NewNodeID(ids.SiteA, 4), APIAddress: "w.example:1", PeerAddress: "w.example:2"})
	_, err = operator.PlanNode(ids.NewNodeID(ids.SiteA, 5), Machine{Host: "192.0.2.2", APIPort: 1, PeerPort: 2}, process.Nodes)
	require.NoError(t, err)
	_, err = operator.PlanNode(ids.NewNodeID(ids.SiteA, 5), Machine{Host: "b1.example", APIPort: 1, PeerPort: 2}, process.Nodes)
	require.ErrorContains(t, err, "host b1.example is at both sites, as node b1 and node a5")
}

func TestInvalidLineIsNamed(t *testing.T) {
	for line, expected := range map[string]string{
		"a": "SITE HOST", "c host": `site "c"`, "a host:7100": `host "host:7100"`, "a host rack": "KEY=VALUE",
		"a host zone=1": `option "zone"`, "a host api-port=70000": `port "70000"`, "witness host rack=r1": "only the option peer-port",
	} {
		_, err := ParseMachines(strings.NewReader("\n" + line))
		require.ErrorContains(t, err, "line 2")
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseMachines(f *testing.F) {
	f.Add(machineList)
	f.Fuzz(func(t *testing.T, list string) {
		machines, err := ParseMachines(strings.NewReader(list))
		if err != nil {
			return
		}
		if layout, err := NewLayout(config.Cluster{ID: "id", ShardCount: 1, GCInterval: time.Hour}, machines); err == nil {
			require.Len(t, layout.Cluster.Nodes, len(machines)-1)
		}
	})
}

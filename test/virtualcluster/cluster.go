// Package virtualcluster runs the real nodes and the witness in one process under testing/synctest, on an
// in-memory network and in-memory disks. Tests use it through scenario.RunVirtual. See docs/testing.md.
package virtualcluster

import (
	"cmp"
	"context"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/test/memnet"
)

const (
	clientHostName    = "client"
	defaultShardCount = 12
	tokenLifetime     = 90 * 24 * time.Hour
	// A loopback address needs no TLS on the API. No local cluster uses this subnet, in case a client lacks File.DialContext.
	subnet, firstPort = "127.86.0.", 200
)

// Cluster is safe for concurrent use.
type Cluster struct {
	// File has a DialContext, so the clients that are made from it reach this cluster.
	File *clusterfile.File

	t        *testing.T
	network  *memnet.Network
	log      *clusterLog
	machines []*machine
	options  devcluster.Options
	// objectStores maps a location to an *objectstoretest.Memory.
	objectStores     sync.Map
	isConfigWritable bool
	// mutex guards the state of the machines. No holder waits.
	mutex sync.Mutex
}

// Start starts all processes and does not wait for them. It must run inside RunTest, once.
// options.Directory receives config/ as `serafin init` writes it, and logs/cluster.log.
// The nodes of each site take hostCount addresses in turn. With one address, each node counts as a host.
func Start(t *testing.T, options devcluster.Options, hostCount int) *Cluster {
	t.Helper()
	return startCluster(t, options, hostCount, true)
}

// StartWithReadOnlyConfiguration is Start for one host, on which every process finds ConfigDirectory not writable.
func StartWithReadOnlyConfiguration(t *testing.T, options devcluster.Options) *Cluster {
	t.Helper()
	return startCluster(t, options, 1, false)
}

func startCluster(t *testing.T, options devcluster.Options, hostCount int, isConfigWritable bool) *Cluster {
	t.Helper()
	require.Zero(t, options.WANBandwidthMbit, "a virtual cluster has no bandwidth cap")
	require.Empty(t, options.Executable, "a virtual cluster runs the code of the test binary")
	c := &Cluster{t: t, options: options, network: memnet.New(options.RTT), isConfigWritable: isConfigWritable}
	var err error
	c.log, err = installLog(filepath.Join(options.Directory, "logs", "cluster.log"), c.reportCrash)
	require.NoError(t, err)

	configRoot := filepath.Join(options.Directory, "config")
	layout, err := provision.CreateCluster(configRoot, provision.Options{
		Machines: listMachines(cmp.Or(options.NodesPerSite, config.MinNodesPerSite), hostCount), ShardCount: cmp.Or(options.ShardCount, defaultShardCount),
		FileGracePeriod: cmp.Or(options.FileGracePeriod, config.DefaultFileGracePeriod), GCInterval: cmp.Or(options.GCInterval, config.DefaultGCInterval),
		EraseWithin: options.EraseWithin, ReplaceAfter: options.ReplaceAfter, TrustsAnchorAfterReboot: options.TrustsAnchorAfterReboot,
		TenantNames: []string{"demo", "other"}, TokenScopes: auth.AllScopes, TokenLifetime: tokenLifetime,
	})
	require.NoError(t, err)
	for _, settings := range layout.Processes {
		require.NoError(t, c.addMachine(filepath.Join(configRoot, settings.Self.String())))
	}
	c.File, err = clusterfile.Read(filepath.Join(configRoot, provision.OperatorDirectoryName, clusterfile.Name))
	require.NoError(t, err)
	clientHost := c.network.NewHost(clientHostName, "")
	c.File.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return clientHost.Dial(ctx, address) }
	for _, m := range c.machines {
		require.NoError(t, c.changeMachines(m.getName(), (*machine).startProcess))
	}
	return c
}

func listMachines(nodesPerSite, hostCount int) []provision.Machine {
	machines := []provision.Machine{{Site: ids.SiteWitness, Host: subnet + "1", PeerPort: firstPort}}
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		for index := range nodesPerSite {
			port := firstPort + 2*len(machines)
			machines = append(machines, provision.Machine{Site: site, Host: subnet + strconv.Itoa(1+index%hostCount), APIPort: port, PeerPort: port + 1})
		}
	}
	return machines
}

// addMachine copies configDirectory from the operating system's file system to a new disk.
func (c *Cluster) addMachine(configDirectory string) error {
	configuration, err := config.LoadProcess(configDirectory)
	if err != nil {
		return err
	}
	configuration.Directory, configuration.Archives = ConfigDirectory, c.options.GetArchives()
	m := &machine{cluster: c, configuration: *configuration, bootNumber: 1, disk: &disk{MemFS: vfs.NewCrashableMem()}}
	c.machines = append(c.machines, m)
	_, err = vfs.Clone(vfs.Default, m.disk, configDirectory, ConfigDirectory)
	return err
}

// AccessDisks calls access with the file system of each machine of target. It holds ConfigDirectory and DataDirectory.
// access must not wait, and must not keep fileSystem, which every start and end of the process replaces.
func (c *Cluster) AccessDisks(target string, access func(fileSystem vfs.FS) error) error {
	return c.changeMachines(target, func(m *machine) error { return access(m.disk.MemFS) })
}

// ResetLogTime makes the times in the log count from now.
func (c *Cluster) ResetLogTime() { c.log.resetTime() }

func (c *Cluster) reportCrash(description string) { c.t.Error("no_crash: " + description) }

// GetLinkBytes returns the number of bytes that have been sent between the sites and to or from the witness.
func (c *Cluster) GetLinkBytes() int { return c.network.GetLinkBytes() }

// Package devcluster runs a whole cluster on one Linux machine: it supervises one process per node and
// the witness, routes the traffic between sites through a simulated network, and injects faults.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/devcluster/linkproxy"
	"serafin.example/store/internal/dev/devcluster/nodesockets"
	"serafin.example/store/internal/net/tcpsocket"
)

// shutdownTimeout is the time between SIGTERM and SIGKILL.
const shutdownTimeout = 3 * time.Second

var errStopped = errors.New("the cluster has stopped")

// Cluster is a running local cluster.
type Cluster struct {
	options Options
	lock    *os.File
	ports   portReservations
	proxy   *linkproxy.Pool
	shaper  *nodesockets.Shaper
	// members holds the nodes of site a, those of site b, and the witness. mutex guards it and topology.
	members []*member
	// topology also keeps the nodes that were decommissioned during this run.
	topology config.Cluster
	// credentials holds the tokens that were issued at the first start.
	credentials *clusterfile.File
	control     *controlServer
	stallReason error
	// failStartup has no effect once Start has returned.
	failStartup context.CancelCauseFunc
	// lifetime ends with Stop.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// additionMutex serializes addNode, which waits for the cluster without holding mutex.
	additionMutex sync.Mutex

	// mutex serializes faults, the handling of exits, and Stop.
	mutex                sync.Mutex
	isPublished, isEnded bool
}

// Start returns once both sites are in sync, or a resumed cluster has stalled, and cluster.json is written.
// ctx bounds only the start-up.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.resolvePaths(); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(ctx, options.Directory)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := &Cluster{options: options, lock: lock, failStartup: cancel}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	for _, step := range []func(context.Context) error{c.configureMembers, c.launchMembers, c.waitUntilInSync, c.publishCluster} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, c.Stop())
		}
	}
	return c, nil
}

// GetFilePath returns the path of cluster.json.
func (c *Cluster) GetFilePath() string { return filepath.Join(c.options.Directory, clusterfile.Name) }

// configureMembers starts the proxy, and writes this run's addresses to the configuration directories.
func (c *Cluster) configureMembers(context.Context) error {
	if err := removeIfPresent(c.GetFilePath()); err != nil {
		return err
	}
	layout, err := prepareLayout(&c.options, &c.ports)
	if err != nil {
		return err
	}
	c.credentials, err = clusterfile.Read(filepath.Join(c.options.getConfigDirectory(provision.OperatorDirectoryName), clusterfile.Name))
	if err != nil {
		return err
	}
	layout.Cluster.Archives = c.options.GetArchives()
	if err := c.options.createArchiveDirectories(); err != nil {
		return err
	}
	targets := map[ids.NodeID]netip.AddrPort{}
	for _, settings := range layout.Processes {
		targets[settings.Self] = netip.MustParseAddrPort(settings.PeerListenAddress)
	}
	proxyOptions := linkproxy.Options{RTT: c.options.RTT, BandwidthMbit: c.options.WANBandwidthMbit, Targets: targets, ForwardsInsideSites: c.options.ProxiesInsideSites}
	c.proxy, err = linkproxy.StartPool(proxyOptions, tcpsocket.ReadDescriptorLimit(), c.reportProxyFailure)
	if err != nil {
		return err
	}
	c.shaper = nodesockets.NewShaper(c.proxy)
	for _, settings := range layout.Processes {
		settings.GatewayAddress, settings.UsesGatewayInsideSite = c.proxy.GetGatewayAddress(settings.Self), c.options.ProxiesInsideSites
		added := newMember(&c.options, settings)
		if err := config.WriteProcess(added.configDirectory, &layout.Cluster, settings); err != nil {
			return err
		}
		c.members = append(c.members, added)
	}
	c.topology = layout.Cluster
	return c.saveTopology()
}

func (c *Cluster) reportProxyFailure(err error) {
	slog.Error("the simulated network drops connections", "error", err)
	c.failStartup(err)
	if c.options.OnProxyFailure != nil {
		c.options.OnProxyFailure(err)
	}
}

func (c *Cluster) launchMembers(context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.startMembers(c.members)
}

func (c *Cluster) publishCluster(ctx context.Context) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if c.control, err = startControlServer(c.options.Directory, c.serveCommand); err != nil {
		return err
	}
	c.isPublished = true
	return c.writeClusterFile()
}

// writeClusterFile requires c.mutex.
func (c *Cluster) writeClusterFile() error { return c.newClusterFile().Write(c.GetFilePath()) }

func (c *Cluster) newClusterFile() *clusterfile.File {
	file := &clusterfile.File{Tokens: c.credentials.Tokens, OperatorToken: c.credentials.OperatorToken, ProxyPID: os.Getpid()}
	for _, m := range c.members {
		if m.Self == ids.Witness {
			file.Witness = clusterfile.Witness{PID: m.getPID(), DataDirectory: m.dataDirectory}
			continue
		}
		file.Nodes = append(file.Nodes, clusterfile.Node{
			Name: m.Self.String(), Site: m.Self.GetSite().String(), URL: m.getURL(), PID: m.getPID(), DataDirectory: m.dataDirectory,
		})
	}
	return file
}

// startMembers starts those of members that are down. It requires c.mutex.
func (c *Cluster) startMembers(members []*member) error {
	environment := getChildEnvironment(len(c.members) - 1)
	for _, m := range members {
		if m.process != nil && m.process.hasExited() {
			c.recordExit(m, m.process)
		}
		if m.process != nil {
			continue
		}
		c.proxy.SetDown(false, m.Self)
		child, err := m.startProcess(c.options.Executable, environment, c.lock)
		if err != nil {
			c.proxy.SetDown(true, m.Self)
			return fmt.Errorf("start %s: %w", m.Self, err)
		}
		c.attachProcess(m, child)
		go func() {
			<-child.exited
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.recordExit(m, child)
		}()
	}
	return nil
}

// recordExit handles an exit that the supervisor did not cause. It requires c.mutex.
func (c *Cluster) recordExit(m *member, child *process) {
	if m.process != child {
		return
	}
	c.detachProcess(m)
	c.proxy.SetDown(true, m.Self)
	switch {
	case c.isRemoved(m):
		c.dropMember(m)
	case !c.isPublished:
		c.failStartup(fmt.Errorf("a process exited during start-up: %s", m.describeExit(child)))
	default:
		slog.Warn("process exited and stays down", "name", m.Self, "status", child.command.ProcessState.String(), "log", m.logPath)
	}
	if !c.isPublished {
		return
	}
	if err := c.writeClusterFile(); err != nil {
		slog.Error("cannot update the cluster file", "error", err)
	}
}

// reapMembers waits for members to exit. It requires c.mutex.
func (c *Cluster) reapMembers(members []*member) {
	for _, m := range members {
		if m.process != nil {
			<-m.process.exited
			c.detachProcess(m)
		}
	}
}

// Stop ends all processes, also paused ones, and removes cluster.json. Further calls have no effect.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEnded {
		return nil
	}
	c.isEnded = true
	c.endLifetime()
	err := removeIfPresent(c.GetFilePath())
	if c.control != nil {
		err = errors.Join(err, c.control.stopServer())
	}
	terminateMembers(c.members, shutdownTimeout)
	signalMembers(c.members, syscall.SIGKILL)
	c.reapMembers(c.members)
	if c.proxy != nil {
		c.proxy.Close()
	}
	c.ports.releasePorts()
	return errors.Join(err, c.lock.Close())
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

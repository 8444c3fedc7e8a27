package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
)

const (
	// membershipTimeout bounds the start of an added node, and the end of a removed one.
	membershipTimeout      = time.Minute
	membershipPollInterval = 20 * time.Millisecond
)

// readRosters returns the newest rosters that any process of cluster has stored.
func readRosters(options *Options, cluster *config.Cluster) (*membership.Directory, error) {
	directories := []string{options.getConfigDirectory(ids.Witness.String())}
	for _, node := range cluster.Nodes {
		directories = append(directories, options.getConfigDirectory(node.ID.String()))
	}
	return membership.Open(vfs.Default, cluster, directories...)
}

// saveTopology stores the nodes that the next start runs. It requires c.mutex.
func (c *Cluster) saveTopology() error {
	return errors.Join(
		config.WriteCluster(c.options.getConfigDirectory(ids.Witness.String()), &c.topology),
		config.WriteCluster(c.options.getConfigDirectory(provision.OperatorDirectoryName), &c.topology))
}

// addNode returns once a new node of site serves.
func (c *Cluster) addNode(site ids.Site, rack string) (ids.NodeID, error) {
	c.additionMutex.Lock()
	defer c.additionMutex.Unlock()
	ctx, cancel := context.WithTimeout(c.lifetime, membershipTimeout)
	defer cancel()
	lock, err := provision.LockOperatorDirectory(ctx, c.options.getConfigDirectory(provision.OperatorDirectoryName))
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	operator, err := provision.OpenOperator(c.options.getConfigDirectory(provision.OperatorDirectoryName))
	if err != nil {
		return 0, err
	}
	machine, client, err := c.prepareAddition(site, rack)
	if err != nil {
		return 0, err
	}
	plan, err := client.InviteMachine(ctx, operator, machine)
	if err != nil {
		return 0, err
	}
	added, err := c.launchNode(operator, plan)
	if err == nil {
		err = client.WaitUntilJoined(ctx, added.Self)
	}
	if err == nil {
		err = waitUntil(ctx, membershipPollInterval, func() bool { return isListening(ctx, added.APIListenAddress) })
	}
	if err != nil {
		return 0, fmt.Errorf("start node %s: %w", plan.Node.ID, err)
	}
	return added.Self, nil
}

// prepareAddition reserves the ports of a new node, and returns a client of the present nodes.
func (c *Cluster) prepareAddition(site ids.Site, rack string) (machine provision.Machine, client *admin.NodeClient, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEnded {
		return machine, nil, errStopped
	}
	var preferred netip.AddrPort
	for _, node := range c.topology.Nodes {
		if port := netip.MustParseAddrPort(node.APIAddress).Port(); c.options.BasePort != 0 && port >= preferred.Port() {
			preferred = netip.AddrPortFrom(loopbackAddress, port+1)
		}
	}
	machine = provision.Machine{Site: site, Host: loopbackAddress.String(), Rack: rack}
	var apiErr, peerErr error
	machine.APIPort, apiErr = c.ports.reservePreferredPort(preferred.String())
	machine.PeerPort, peerErr = c.ports.reserveFreePort()
	client, err = admin.NewNodeClient(c.newClusterFile())
	return machine, client, errors.Join(apiErr, peerErr, err)
}

func (c *Cluster) launchNode(operator *provision.Operator, plan *provision.NodePlan) (*member, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEnded {
		return nil, errStopped
	}
	if err := c.proxy.AddTarget(plan.Node.ID, netip.MustParseAddrPort(plan.Settings.PeerListenAddress)); err != nil {
		return nil, err
	}
	plan.Settings.GatewayAddress, plan.Settings.UsesGatewayInsideSite = c.proxy.GetGatewayAddress(plan.Node.ID), c.options.ProxiesInsideSites
	added := newMember(&c.options, plan.Settings)
	if err := operator.IssueNode(added.configDirectory, plan); err != nil {
		return nil, err
	}
	c.topology.Nodes = append(c.topology.Nodes, plan.Node)
	c.members = slices.Insert(c.members, slices.IndexFunc(c.members, func(m *member) bool { return m.Self > added.Self }), added)
	return added, errors.Join(c.saveTopology(), c.startMembers([]*member{added}), c.writeClusterFile())
}

// isRemoved reports whether m has been decommissioned. It requires c.mutex.
func (c *Cluster) isRemoved(m *member) bool {
	rosters, err := readRosters(&c.options, &c.topology)
	if err != nil {
		slog.Warn("cannot read the rosters", "error", err)
	}
	return err == nil && m.Self != ids.Witness && rosters.IsRemoved(m.Self)
}

// dropMember forgets a decommissioned member that has exited. Its directories stay. It requires c.mutex.
func (c *Cluster) dropMember(removed *member) {
	c.members = slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m == removed })
	c.proxy.SetDown(true, removed.Self)
	slog.Info("node was decommissioned", "name", removed.Self)
}

// removeNode returns once node, which its site has removed, has ended and is not in cluster.json.
func (c *Cluster) removeNode(node ids.NodeID) error {
	ctx, cancel := context.WithTimeout(c.lifetime, membershipTimeout)
	defer cancel()
	var writeErr error
	err := waitUntil(ctx, membershipPollInterval, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		members, err := c.findMembers(node.String())
		switch {
		case err != nil || c.isEnded:
			return true
		case !c.isRemoved(members[0]):
			return false
		case members[0].process != nil:
			// The node stops by itself, and recordExit drops it.
			setPaused(members, false)
			return false
		}
		c.dropMember(members[0])
		writeErr = c.writeClusterFile()
		return true
	})
	if err != nil {
		return fmt.Errorf("wait for the end of node %s: %w", node, err)
	}
	return writeErr
}

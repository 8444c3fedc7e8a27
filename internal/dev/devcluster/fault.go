package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/dev/devcluster/linkproxy"
)

const (
	// OneWayFlag restricts a cut to one direction.
	OneWayFlag = "--one-way"
	// pauseTimeout allows for a thread that is inside a long fsync, which a signal does not interrupt.
	pauseTimeout = 30 * time.Second
	// stopTimeout exceeds the time for which a node drains its requests.
	stopTimeout = 30 * time.Second
	// listenTimeout bounds the wait for a started process to open its port.
	listenTimeout      = time.Second
	listenPollInterval = 5 * time.Millisecond
	faultUsage         = "kill|stop|start|pause|resume|wipe TARGET, cut X Y [--one-way], " + slowUsage + ", hold bulk, or heal"
)

// applyFault parses the arguments of `serafin fault`, and returns once the fault is in force.
func (c *Cluster) applyFault(arguments []string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEnded {
		return errStopped
	}
	words := slices.DeleteFunc(slices.Clone(arguments), func(word string) bool { return word == OneWayFlag })
	isOneWay := len(words) < len(arguments)
	processActions := map[string]func([]*member) error{
		"kill": c.killMembers, "stop": c.stopMembers, "start": c.restartMembers, "pause": pauseMembers, "resume": resumeMembers, "wipe": c.wipeMembers,
	}
	switch {
	case len(words) == 3 && words[0] == "cut":
		return c.cutTraffic(words[1], words[2], isOneWay)
	case slices.Equal(arguments, []string{"heal"}):
		return c.healFaults()
	case len(arguments) > 0 && arguments[0] == "slow":
		return c.slowNode(arguments[1:])
	case slices.Equal(arguments, []string{"hold", "bulk"}):
		c.proxy.HoldBulk()
		return nil
	case len(words) == 2 && !isOneWay && processActions[words[0]] != nil:
		members, err := c.findMembers(words[1])
		if err != nil {
			return err
		}
		return errors.Join(processActions[words[0]](members), c.writeClusterFile())
	}
	return fmt.Errorf("fault %q is not one of: %s", strings.Join(arguments, " "), faultUsage)
}

func (c *Cluster) findMembers(target string) ([]*member, error) {
	var members []*member
	for _, m := range c.members {
		if m.Self.String() == target || m.Self.GetSite().String() == target {
			members = append(members, m)
		}
	}
	if members == nil {
		return nil, fmt.Errorf("target %q is not a, b, witness, or the name of a node in %s", target, c.GetFilePath())
	}
	return members, nil
}

// findEndpoint resolves the name of a site, of the witness or of a node.
func (c *Cluster) findEndpoint(name string) (linkproxy.Endpoint, error) {
	members, err := c.findMembers(name)
	if err != nil {
		return linkproxy.Endpoint{}, err
	}
	endpoint := linkproxy.Endpoint{Site: members[0].Self.GetSite()}
	if endpoint.Site.String() != name {
		endpoint.Node = members[0].Self
	}
	return endpoint, nil
}

func (c *Cluster) cutTraffic(fromName, toName string, isOneWay bool) error {
	from, fromErr := c.findEndpoint(fromName)
	to, toErr := c.findEndpoint(toName)
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	if from.Site == to.Site && (!c.options.ProxiesInsideSites || from.Site == ids.SiteWitness) {
		return fmt.Errorf("cut needs two different sites out of a, b and witness, or nodes of them, but %q and %q are both in %s", fromName, toName, from.Site)
	}
	c.proxy.Cut(from, to, isOneWay)
	return nil
}

// killMembers silences the members first, so that the closing of their sockets does not cross the proxy.
func (c *Cluster) killMembers(members []*member) error {
	var nodeIDs []ids.NodeID
	for _, m := range members {
		nodeIDs = append(nodeIDs, m.Self)
	}
	c.proxy.SetDown(true, nodeIDs...)
	signalMembers(members, syscall.SIGKILL)
	c.reapMembers(members)
	return nil
}

// stopMembers sends SIGTERM, and kills the members that have not exited after stopTimeout.
func (c *Cluster) stopMembers(members []*member) error {
	terminateMembers(members, stopTimeout)
	return c.killMembers(members)
}

// terminateMembers sends SIGTERM, also to paused members, and waits up to timeout for their exits.
func terminateMembers(members []*member, timeout time.Duration) {
	signalMembers(members, syscall.SIGTERM)
	setPaused(members, false)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_ = waitForProcesses(ctx, members, (*process).hasExited) // The caller kills the rest.
}

func (c *Cluster) wipeMembers(members []*member) error {
	err := c.killMembers(members)
	for _, m := range members {
		err = errors.Join(err, emptyDirectory(m.dataDirectory))
	}
	return err
}

// restartMembers waits briefly for the members to listen, so that a request that follows is not refused.
// A member that is slower, or that exits, is no error: that is the behavior under test.
func (c *Cluster) restartMembers(members []*member) error {
	if err := c.startMembers(members); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), listenTimeout)
	defer cancel()
	for _, m := range members {
		_ = waitUntil(ctx, listenPollInterval, func() bool {
			return m.process.hasExited() || isListening(ctx, cmp.Or(m.APIListenAddress, m.PeerListenAddress))
		})
	}
	return nil
}

func isListening(ctx context.Context, address string) bool {
	probe, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return err == nil && probe.Close() == nil
}

func pauseMembers(members []*member) error {
	setPaused(members, true)
	ctx, cancel := context.WithTimeout(context.Background(), pauseTimeout)
	defer cancel()
	return waitForProcesses(ctx, members, (*process).isStopped)
}

func resumeMembers(members []*member) error {
	setPaused(members, false)
	return nil
}

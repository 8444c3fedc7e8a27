package injector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
)

const (
	procedureRetryDelay = 200 * time.Millisecond
	modeRequestTimeout  = 5 * time.Second
	removalTimeout      = 10 * time.Second
)

// retryProcedure repeats attempt, as an operator would during other faults, until it succeeds or ctx ends.
func retryProcedure(ctx context.Context, name string, attempt func() error) error {
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if !history.Sleep(ctx, procedureRetryDelay) {
			return fmt.Errorf("%s did not complete: %w", name, err)
		}
	}
}

// SetMode drains, fences or resumes site. It retries until ctx ends.
func (i *Injector) SetMode(ctx context.Context, site string, mode client.SiteMode) error {
	switch mode {
	case client.ModeDraining:
		i.startFault(history.Drain, site)
	case client.ModeFenced:
		i.startFault(history.Fence, site)
	}
	err := retryProcedure(ctx, fmt.Sprintf("the change of site %s to mode %s", site, mode), func() error { return i.sendMode(ctx, site, mode) })
	if err == nil && mode == client.ModeActive {
		i.endFaults(site, history.Drain, history.Fence)
	}
	return err
}

// sendMode asks one running node, and keeps it from being paused meanwhile. A request that waited in the
// socket of a paused node could otherwise undo a later change of the mode.
func (i *Injector) sendMode(ctx context.Context, site string, mode client.SiteMode) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	nodes := slices.DeleteFunc(i.recorder.ListNodes(site), func(node clusterfile.Node) bool {
		return i.hasFault(node.Name, history.Pause) || i.hasFault(node.Name, exitKinds...)
	})
	if len(nodes) == 0 {
		return errors.New("no node is running")
	}
	cluster := *i.recorder.GetCluster()
	cluster.Nodes = []clusterfile.Node{nodes[rand.IntN(len(nodes))]}
	options, err := clusterclient.NewOptions(&cluster)
	if err != nil {
		return err
	}
	options.Token, options.DisableRetries = cluster.OperatorToken, true
	operator, err := client.New(options)
	if err != nil {
		return err
	}
	defer operator.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, modeRequestTimeout)
	defer cancel()
	return operator.SetSiteMode(ctx, site, mode)
}

// addNode returns once a further node of site serves, and gets requests. The site then rebalances.
func (i *Injector) addNode(ctx context.Context, site string) error {
	defer i.startFault(history.AddNode, site)()
	return errors.Join(retryProcedure(ctx, "the addition of a node to site "+site, func() error {
		_, err := devcluster.AddNode(ctx, i.directory, site)
		return err
	}), i.updateMembers(site))
}

// decommissionNode returns once the node called name has exited, and gets no more requests.
func (i *Injector) decommissionNode(ctx context.Context, name string) error {
	node, err := ids.ParseNodeID(name)
	if err != nil {
		return err
	}
	nodeClient, err := admin.NewNodeClient(i.recorder.GetCluster())
	if err != nil {
		return err
	}
	defer i.startFault(history.Decommission, name)()
	var progress admin.DecommissionProgress
	err = retryProcedure(ctx, "the decommission of node "+name, func() error {
		if err := nodeClient.DecommissionNode(ctx, node, false, func(latest admin.DecommissionProgress) { progress = latest }); err != nil {
			return fmt.Errorf("%w; the last progress was %+v", err, progress)
		}
		return devcluster.RemoveNode(ctx, i.directory, node)
	})
	if err != nil {
		return err
	}
	defer i.endFaults(name, append([]history.FaultKind{history.Pause, history.Crash}, exitKinds...)...)
	return i.updateMembers(node.GetSite().String())
}

// updateMembers gives the recorder the present nodes of site. Those of the other site may be changing.
func (i *Injector) updateMembers(site string) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	cluster, err := i.readCluster()
	if err != nil {
		return err
	}
	cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(node clusterfile.Node) bool { return node.Site != site })
	cluster.Nodes = append(cluster.Nodes, i.recorder.ListNodes(history.GetPeerSite(site))...)
	return i.recorder.SetCluster(cluster)
}

// waitForRemoval reports whether the decommission of a node has begun, and the node leaves cluster.json within removalTimeout.
// The supervisor resumes a removed node so that it can stop, so a command can fail just before it has left.
func (i *Injector) waitForRemoval(ctx context.Context, name string) bool {
	isDecommission := func(fault history.Fault) bool { return fault.Kind == history.Decommission && fault.Target == name }
	if !slices.ContainsFunc(i.recorder.ListFaults(), isDecommission) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	for {
		cluster, err := i.readCluster()
		if err == nil && !slices.ContainsFunc(cluster.Nodes, func(node clusterfile.Node) bool { return node.Name == name }) {
			return true
		}
		if !history.Sleep(ctx, procedureRetryDelay) {
			return false
		}
	}
}

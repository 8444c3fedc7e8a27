package admin

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/internal/cluster/sitemap"
)

const (
	progressPollInterval = 250 * time.Millisecond
	// cancellationTimeout tells a canceled decommission from the answer of a node with an older map.
	cancellationTimeout = 5 * time.Second
)

// InviteMachine registers machine with its site, and returns the configuration to issue for it. A
// repeated call for a machine that has not joined yet returns the same node.
func (c *NodeClient) InviteMachine(ctx context.Context, operator *provision.Operator, machine provision.Machine) (*provision.NodePlan, error) {
	site, err := c.ListNodes(ctx, machine.Site)
	if err != nil {
		return nil, err
	}
	id, err := chooseNodeID(site, machine, operator.GetIssuedAddresses(machine.Site))
	if err != nil {
		return nil, err
	}
	// Other invited nodes are left out: they may never join.
	site.Nodes = slices.DeleteFunc(site.Nodes, func(node nodeapi.NodeStatus) bool { return node.State == sitemap.StateInvited })
	plan, err := operator.PlanNode(id, machine, site.GetOtherNodes(id))
	if err != nil {
		return nil, err
	}
	_, err = c.changeSite(ctx, machine.Site, "", plan.Node, func(site *nodeapi.SiteNodes) bool { return site.FindNode(id) != nil })
	return plan, err
}

// chooseNodeID also consults issuedAddresses, because a site that is restored or rebuilt forgets its invitations.
func chooseNodeID(site *nodeapi.SiteNodes, machine provision.Machine, issuedAddresses map[ids.NodeID]string) (ids.NodeID, error) {
	used := slices.Clone(site.Removed)
	for _, node := range site.Nodes {
		if node.State == sitemap.StateInvited && node.PeerAddress == machine.GetPeerAddress() {
			return node.ID, nil
		}
		used = append(used, node.ID)
	}
	for _, id := range slices.Sorted(maps.Keys(issuedAddresses)) {
		if !slices.Contains(used, id) && issuedAddresses[id] == machine.GetAPIAddress() {
			return id, nil
		}
		used = append(used, id)
	}
	highest := slices.Max(append(used, ids.NewNodeID(machine.Site, site.HighestInvitedNumber)))
	if highest.GetNumber() == math.MaxUint16 {
		return 0, fmt.Errorf("site %s has used all node numbers", machine.Site)
	}
	return highest + 1, nil
}

// DecommissionProgress describes a decommission.
type DecommissionProgress struct {
	Node      ids.NodeID `json:"node"`
	IsRemoved bool       `json:"removed"`
	// ShardCount and FileGroupCount are the groups in which the node still has a role.
	ShardCount     int `json:"shard_replicas"`
	FileGroupCount int `json:"file_groups"`
	// DownNodes may be what the decommission waits for.
	DownNodes []ids.NodeID `json:"down_nodes"`
	// AreFilesGivenUp is true if the node is removed without the files that only it holds.
	AreFilesGivenUp bool `json:"files_given_up,omitempty"`
}

func getProgress(site *nodeapi.SiteNodes, id ids.NodeID) DecommissionProgress {
	progress := DecommissionProgress{Node: id, IsRemoved: slices.Contains(site.Removed, id), DownNodes: []ids.NodeID{}}
	if node := site.FindNode(id); node != nil {
		progress.ShardCount, progress.FileGroupCount, progress.AreFilesGivenUp = node.ShardCount, node.FileGroupCount, node.AreFilesGivenUp
	}
	for _, node := range site.Nodes {
		if !node.IsUp && node.State != sitemap.StateInvited {
			progress.DownNodes = append(progress.DownNodes, node.ID)
		}
	}
	return progress
}

func (c *NodeClient) startDecommission(ctx context.Context, node ids.NodeID, request nodeapi.DecommissionRequest) (*nodeapi.SiteNodes, error) {
	return c.changeSite(ctx, node.GetSite(), "/"+node.String()+nodeapi.DecommissionSuffix, request, func(site *nodeapi.SiteNodes) bool {
		status := site.FindNode(node)
		return status != nil && status.State == sitemap.StateDecommissioning || slices.Contains(site.Removed, node)
	})
}

// DecommissionNode starts the decommission of node, and returns once node is removed. It calls report
// after each poll. If ctx ends first, the site continues by itself.
func (c *NodeClient) DecommissionNode(ctx context.Context, node ids.NodeID, isRackLossAllowed bool, report func(DecommissionProgress)) error {
	if err := c.checkRemovalIsAudited(ctx, node); err != nil {
		return err
	}
	site, err := c.startDecommission(ctx, node, nodeapi.DecommissionRequest{IsRackLossAllowed: isRackLossAllowed})
	if err != nil {
		return err
	}
	for lastConfirmation := time.Now(); err == nil; {
		progress := getProgress(site, node)
		if report(progress); progress.IsRemoved {
			return nil
		}
		if status := site.FindNode(node); status != nil && status.State == sitemap.StateDecommissioning {
			lastConfirmation = time.Now()
		} else if time.Since(lastConfirmation) > cancellationTimeout {
			return fmt.Errorf("the decommission of node %s was canceled, by a command or by a restart of the site; repeat the command to continue it", node)
		}
		if err = clock.Sleep(ctx, progressPollInterval); err == nil {
			site, err = c.ListNodes(ctx, node.GetSite())
		}
	}
	return fmt.Errorf("the site continues to decommission node %s; repeat the command to follow it: %w", node, err)
}

// GiveUpFiles starts the decommission of node, and lets it complete without the files that only node holds.
// It gives up nothing if node is up or has been removed. Otherwise it calls report, because the removal can precede the next poll.
func (c *NodeClient) GiveUpFiles(ctx context.Context, node ids.NodeID, isRackLossAllowed bool, report func(DecommissionProgress)) error {
	before, err := c.ListNodes(ctx, node.GetSite())
	if err != nil {
		return err
	}
	after, err := c.startDecommission(ctx, node, nodeapi.DecommissionRequest{IsRackLossAllowed: isRackLossAllowed, IsDataLossConfirmed: true})
	if err != nil {
		return err
	}
	progress := getProgress(after, node)
	if earlier := getProgress(before, node); progress.IsRemoved && slices.Contains(earlier.DownNodes, node) {
		progress = earlier
		progress.AreFilesGivenUp = true
	}
	if progress.AreFilesGivenUp {
		report(progress)
	}
	return nil
}

// WaitUntilJoined returns once node is a member of its site and up.
func (c *NodeClient) WaitUntilJoined(ctx context.Context, node ids.NodeID) error {
	for {
		site, err := c.ListNodes(ctx, node.GetSite())
		if err != nil {
			return err
		}
		if status := site.FindNode(node); status != nil && status.IsUp {
			return nil
		}
		if err := clock.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
}

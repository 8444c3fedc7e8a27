package nodeadmin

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
	"serafin.example/store/internal/cluster/sitemap"
)

const (
	progressPollInterval = 250 * time.Millisecond
	// cancellationTimeout tells a canceled decommission from the answer of a node with an older map.
	cancellationTimeout = 5 * time.Second
)

// InviteMachine registers machine with its site, and returns the configuration to issue for it. A
// repeated call for a machine that has not joined yet returns the same node.
func (c *Client) InviteMachine(ctx context.Context, operator *provision.Operator, machine provision.Machine) (*provision.NodePlan, error) {
	site, err := c.ListNodes(ctx, machine.Site)
	if err != nil {
		return nil, err
	}
	id, err := site.chooseNodeID(machine, operator.GetIssuedAddresses(machine.Site))
	if err != nil {
		return nil, err
	}
	// Other invited nodes are left out: they may never join.
	site.Nodes = slices.DeleteFunc(site.Nodes, func(node NodeStatus) bool { return node.State == sitemap.StateInvited })
	plan, err := operator.PlanNode(id, machine, site.getOtherNodes(id))
	if err != nil {
		return nil, err
	}
	_, err = callSite[SiteNodes](ctx, c, machine.Site, "", plan.Node)
	return plan, err
}

// chooseNodeID also consults issuedAddresses, because a site that is restored or rebuilt forgets its invitations.
func (s *SiteNodes) chooseNodeID(machine provision.Machine, issuedAddresses map[ids.NodeID]string) (ids.NodeID, error) {
	used := slices.Clone(s.Removed)
	for _, node := range s.Nodes {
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
	highest := slices.Max(append(used, ids.NewNodeID(machine.Site, 0)))
	if highest.GetNumber() == math.MaxUint16 {
		return 0, fmt.Errorf("site %s has used all node numbers", machine.Site)
	}
	return highest + 1, nil
}

// Progress describes a decommission.
type Progress struct {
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

func (s *SiteNodes) getProgress(id ids.NodeID) Progress {
	progress := Progress{Node: id, IsRemoved: slices.Contains(s.Removed, id), DownNodes: []ids.NodeID{}}
	if node := s.FindNode(id); node != nil {
		progress.ShardCount, progress.FileGroupCount, progress.AreFilesGivenUp = node.ShardCount, node.FileGroupCount, node.AreFilesGivenUp
	}
	for _, node := range s.Nodes {
		if !node.IsUp && node.State != sitemap.StateInvited {
			progress.DownNodes = append(progress.DownNodes, node.ID)
		}
	}
	return progress
}

// DecommissionNode starts the decommission of node, and returns once node is removed. It calls report
// after each poll. If ctx ends first, the site continues by itself.
func (c *Client) DecommissionNode(ctx context.Context, node ids.NodeID, isRackLossAllowed bool, report func(Progress)) error {
	site, err := callSite[SiteNodes](ctx, c, node.GetSite(), "/"+node.String()+decommissionSuffix, decommissionRequest{IsRackLossAllowed: isRackLossAllowed})
	if err != nil {
		return err
	}
	for lastConfirmation := time.Now(); err == nil; {
		progress := site.getProgress(node)
		if report(progress); progress.IsRemoved {
			return nil
		}
		if status := site.FindNode(node); status != nil && status.State == sitemap.StateDecommissioning {
			lastConfirmation = time.Now()
		} else if time.Since(lastConfirmation) > cancellationTimeout {
			return fmt.Errorf("the decommission of node %s was canceled", node)
		}
		if err = clock.Sleep(ctx, progressPollInterval); err == nil {
			site, err = c.ListNodes(ctx, node.GetSite())
		}
	}
	return fmt.Errorf("the site continues to decommission node %s; repeat the command to follow it: %w", node, err)
}

// GiveUpFiles starts the decommission of node, and lets it complete without the files that only node holds.
// It gives up nothing if node is up or has been removed. Otherwise it calls report, because the removal can precede the next poll.
func (c *Client) GiveUpFiles(ctx context.Context, node ids.NodeID, isRackLossAllowed bool, report func(Progress)) error {
	before, err := c.ListNodes(ctx, node.GetSite())
	if err != nil {
		return err
	}
	after, err := callSite[SiteNodes](ctx, c, node.GetSite(), "/"+node.String()+decommissionSuffix, decommissionRequest{IsRackLossAllowed: isRackLossAllowed, IsDataLossConfirmed: true})
	if err != nil {
		return err
	}
	progress := after.getProgress(node)
	if earlier := before.getProgress(node); progress.IsRemoved && slices.Contains(earlier.DownNodes, node) {
		progress = earlier
		progress.AreFilesGivenUp = true
	}
	if progress.AreFilesGivenUp {
		report(progress)
	}
	return nil
}

// WaitUntilJoined returns once node is a member of its site and up.
func (c *Client) WaitUntilJoined(ctx context.Context, node ids.NodeID) error {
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

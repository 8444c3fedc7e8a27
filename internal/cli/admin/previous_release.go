package admin

import (
	"context"
	"fmt"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cluster/sitemap"
)

const statusPath = "/v1/admin/status"

// versionReport is the part of the body of statusPath that describes the cluster version.
type versionReport struct {
	ClusterVersion clusterversion.Version `json:"cluster_version"`
	UpgradeBlocker ids.NodeID             `json:"upgrade_awaits"`
}

// checkRemovalIsAudited fails if node is down while a node of release 0.2 runs at its site. As the leader of the site map,
// that one would remove node without an audit of the files. The check cannot be on the server, which may be that node.
func (c *NodeClient) checkRemovalIsAudited(ctx context.Context, node ids.NodeID) error {
	site, err := c.ListNodes(ctx, node.GetSite())
	if err != nil {
		return err
	}
	if status := site.FindNode(node); status == nil || status.IsUp || status.State != sitemap.StateActive {
		return nil
	}
	for _, member := range c.cluster.Nodes {
		id, err := ids.ParseNodeID(member.Name)
		if status := site.FindNode(id); err != nil || status == nil || !status.IsUp {
			continue
		}
		report, err := clusterclient.CallNode[versionReport](ctx, c.admin, member.URL, statusPath, nil)
		switch {
		case err != nil:
		case report.ClusterVersion >= clusterversion.ExtendedRules:
			return nil
		case report.UpgradeBlocker == 0: // A newer program names the member that holds the version.
			return fmt.Errorf("node %s is down, and node %s runs release 0.2, which would remove it without an audit of the files; "+
				"start %[1]s, or first upgrade the running nodes of site %[3]s", node, id, node.GetSite())
		}
	}
	return nil
}

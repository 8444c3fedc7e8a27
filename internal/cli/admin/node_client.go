package admin

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/membership/nodeapi"
)

const (
	// retryTimeout covers the election of a new leader of the site map, and several silent nodes.
	retryTimeout = 30 * time.Second
	retryDelay   = 100 * time.Millisecond
)

// NodeClient calls the operator endpoints. Every call is idempotent, so it tries the nodes of a site in
// turn. It is not safe for concurrent use.
type NodeClient struct {
	cluster *clusterfile.File
	admin   *clusterclient.AdminClient
	// urlIndex stays at the node that last answered, so that answers do not go back to an older map.
	urlIndex int
}

// NewNodeClient returns a client of the nodes of cluster, with its operator token.
func NewNodeClient(cluster *clusterfile.File) (*NodeClient, error) {
	admin, err := clusterclient.NewAdminClient(cluster, cluster.OperatorToken)
	return &NodeClient{cluster: cluster, admin: admin}, err
}

// callSite sends a GET, or a POST if body is not nil, to a path below nodeapi.Path.
func callSite[T any](ctx context.Context, c *NodeClient, site ids.Site, suffix string, body any) (*T, error) {
	urls := c.cluster.GetURLs(site.String())
	if len(urls) == 0 {
		return nil, fmt.Errorf("the cluster file lists no node of site %s", site)
	}
	var reportedErr error
	for deadline := time.Now().Add(retryTimeout); ; c.urlIndex++ {
		result, err := clusterclient.CallNode[T](ctx, c.admin, urls[c.urlIndex%len(urls)], nodeapi.Path+suffix, body)
		if err == nil || clusterclient.IsRefusal(err) {
			return result, err
		}
		reportedErr = chooseReportedError(reportedErr, err)
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("no node of site %s completed the request within %s: %w", site, retryTimeout, reportedErr)
		}
		if err := clock.Sleep(ctx, retryDelay); err != nil {
			return nil, err
		}
	}
}

// chooseReportedError prefers an unknown outcome, and then a running node's answer to a dead node's connection error.
func chooseReportedError(earlier, latest error) error {
	if errors.Is(earlier, clusterclient.ErrOutcomeUnknown) || earlier != nil && !errors.As(earlier, new(*url.Error)) && errors.As(latest, new(*url.Error)) {
		return earlier
	}
	return latest
}

// ListNodes describes the nodes of site.
func (c *NodeClient) ListNodes(ctx context.Context, site ids.Site) (*nodeapi.SiteNodes, error) {
	return callSite[nodeapi.SiteNodes](ctx, c, site, "", nil)
}

// CancelDecommission makes node an ordinary member again.
func (c *NodeClient) CancelDecommission(ctx context.Context, node ids.NodeID) error {
	_, err := callSite[nodeapi.SiteNodes](ctx, c, node.GetSite(), "/"+node.String()+nodeapi.CancelSuffix, struct{}{})
	return err
}

// ConfirmRemoval asks every process whether it knows that node is removed.
func (c *NodeClient) ConfirmRemoval(ctx context.Context, node ids.NodeID) (*nodeapi.RemovalReport, error) {
	return callSite[nodeapi.RemovalReport](ctx, c, node.GetSite(), "/"+node.String()+nodeapi.RemovalSuffix, nil)
}

// CheckStop asks node's site whether node can be stopped now.
func (c *NodeClient) CheckStop(ctx context.Context, node ids.NodeID) (*nodeapi.StopVerdict, error) {
	return callSite[nodeapi.StopVerdict](ctx, c, node.GetSite(), "/"+node.String()+nodeapi.SafeToStopSuffix, nil)
}

package admin

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/internal/cluster/sitemap"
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

// querySite sends a GET to a path below nodeapi.Path.
func querySite[T any](ctx context.Context, c *NodeClient, site ids.Site, suffix string) (*T, error) {
	return callSite(ctx, c, site, func(baseURL string) (*T, error) {
		return clusterclient.CallNode[T](ctx, c.admin, baseURL, nodeapi.Path+suffix, nil)
	})
}

// changeSite sends a POST to a path below nodeapi.Path, until showsChange accepts the response.
func (c *NodeClient) changeSite(ctx context.Context, site ids.Site, suffix string, body any, showsChange func(*nodeapi.SiteNodes) bool) (*nodeapi.SiteNodes, error) {
	return callSite(ctx, c, site, func(baseURL string) (*nodeapi.SiteNodes, error) {
		nodes, err := clusterclient.CallNode[nodeapi.SiteNodes](ctx, c.admin, baseURL, nodeapi.Path+suffix, body)
		if err == nil && !showsChange(nodes) {
			return nil, fmt.Errorf("%s: %w", baseURL, clusterclient.ErrChangeNotShown)
		}
		return nodes, err
	})
}

// callSite calls callNode with the nodes of site in turn, until it succeeds or is refused.
func callSite[T any](ctx context.Context, c *NodeClient, site ids.Site, callNode func(baseURL string) (*T, error)) (*T, error) {
	urls := c.cluster.GetURLs(site.String())
	if len(urls) == 0 {
		return nil, fmt.Errorf("the cluster file lists no node of site %s", site)
	}
	var reportedErr error
	untriedURLs, hasTimedOut := slices.Clone(urls), false
	for deadline := time.Now().Add(retryTimeout); ; {
		baseURL := urls[c.urlIndex%len(urls)]
		result, err := callNode(baseURL)
		if err == nil || clusterclient.IsRefusal(err) {
			return result, err
		}
		reportedErr = chooseReportedError(reportedErr, err)
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("no node of site %s completed the request within %s: %w", site, retryTimeout, reportedErr)
		}
		c.urlIndex++
		untriedURLs = slices.DeleteFunc(untriedURLs, func(untried string) bool { return untried == baseURL })
		if requestErr, isRequestErr := errors.AsType[*url.Error](err); isRequestErr && requestErr.Timeout() {
			hasTimedOut = true
		}
		// Other nodes often share the host or the rack of a silent one, and each would take a whole timeout.
		if hasTimedOut {
			respondingURL := c.admin.FindRespondingNode(ctx, untriedURLs)
			if respondingURL == "" {
				untriedURLs = slices.Clone(urls)
				respondingURL = c.admin.FindRespondingNode(ctx, untriedURLs)
			}
			if respondingURL != "" {
				c.urlIndex = slices.Index(urls, respondingURL)
			}
		}
		if err := clock.Sleep(ctx, retryDelay); err != nil {
			return nil, fmt.Errorf("%w; last attempt: %w", err, reportedErr)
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
	return querySite[nodeapi.SiteNodes](ctx, c, site, "")
}

// CancelDecommission makes node an ordinary member again.
func (c *NodeClient) CancelDecommission(ctx context.Context, node ids.NodeID) error {
	_, err := c.changeSite(ctx, node.GetSite(), "/"+node.String()+nodeapi.CancelSuffix, struct{}{}, func(site *nodeapi.SiteNodes) bool {
		status := site.FindNode(node)
		return status != nil && status.State != sitemap.StateDecommissioning
	})
	return err
}

// ConfirmRemoval asks every process whether it knows that node is removed.
func (c *NodeClient) ConfirmRemoval(ctx context.Context, node ids.NodeID) (*nodeapi.RemovalReport, error) {
	return querySite[nodeapi.RemovalReport](ctx, c, node.GetSite(), "/"+node.String()+nodeapi.RemovalSuffix)
}

// CheckStop asks node's site whether node can be stopped now.
func (c *NodeClient) CheckStop(ctx context.Context, node ids.NodeID) (*nodeapi.StopVerdict, error) {
	return querySite[nodeapi.StopVerdict](ctx, c, node.GetSite(), "/"+node.String()+nodeapi.SafeToStopSuffix)
}

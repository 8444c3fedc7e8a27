package testcluster

import (
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/server/diagnostics"
)

// Sites holds the names of both sites.
var Sites = []string{"a", "b"}

// WaitForStatus polls the status of site until isExpected accepts it, and returns that status.
func (c *Cluster) WaitForStatus(site, description string, isExpected func(client.SiteStatus) bool) (status client.SiteStatus) {
	c.t.Helper()
	c.WaitUntil("site "+site+" "+description, func() (err error) {
		ctx, cancel := context.WithTimeout(c.t.Context(), statusTimeout)
		defer cancel()
		if status, err = c.operator.GetStatus(ctx, site); err == nil && !isExpected(status) {
			return fmt.Errorf("the status is %+v", status)
		}
		return err
	})
	return status
}

// WaitForState waits until site reports state.
func (c *Cluster) WaitForState(site string, state client.SiteState) {
	c.t.Helper()
	c.WaitForStatus(site, "is "+string(state), func(status client.SiteStatus) bool { return status.State == state })
}

// WaitUntilRepaired waits until all nodes of site are up and everything has three copies there.
func (c *Cluster) WaitUntilRepaired(site string) {
	c.t.Helper()
	c.WaitForStatus(site, "is repaired", func(status client.SiteStatus) bool {
		return status.NodesUp == status.NodesTotal && status.UnderReplicated == 0 && status.ShardsUnavailable == 0
	})
}

// WaitUntilHealthy waits until both sites are repaired and in sync, and returns the time that this took.
func (c *Cluster) WaitUntilHealthy() time.Duration {
	c.t.Helper()
	start := time.Now()
	for _, site := range Sites {
		c.WaitUntilRepaired(site)
	}
	for _, site := range Sites {
		c.WaitForState(site, client.StateInSync)
	}
	return time.Since(start)
}

// WaitUntilWitnessGrants waits until both sites have answered the witness since its start. in_sync does not imply that.
func (c *Cluster) WaitUntilWitnessGrants() {
	c.t.Helper()
	admin, err := clusterclient.NewAdminClient(c.File, c.File.OperatorToken)
	require.NoError(c.t, err)
	c.WaitUntil("the witness can grant", func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), statusTimeout)
		defer cancel()
		report, err := clusterclient.GetFromAnyNode[diagnostics.Report](ctx, admin, c.File.GetURLs("a"), diagnostics.StatusPath)
		if err != nil {
			return err
		}
		for _, site := range report.Sites {
			if site.Witness != diagnostics.WitnessReachable {
				return fmt.Errorf("site %s reports the witness as %q", site.Site, site.Witness)
			}
		}
		return nil
	})
}

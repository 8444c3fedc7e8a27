package blob

import (
	"context"
	"maps"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

const (
	// methodReadCoverage is methodGetCoverage without the sender's token, so that it can be relayed.
	methodReadCoverage  = transport.MethodBlobReadCoverage
	methodRelayCoverage = transport.MethodBlobRelayCoverage
)

func (c *Coverage) getRelay() transport.Relay {
	return transport.Relay{Transport: c.service.options.Transport, Method: methodRelayCoverage, IsUp: c.service.isUp}
}

func (c *Coverage) registerRelayHandlers() {
	c.service.handleInTask(methodReadCoverage, transport.ScopeSite, func(context.Context, ids.NodeID, []byte) ([]byte, error) {
		return c.buildReport().MarshalVT()
	})
	c.getRelay().ServeMethods(methodReadCoverage)
}

// collectReachableReports is collectReports, and also asks the nodes that only another live node reaches.
func (c *Coverage) collectReachableReports(ctx context.Context) map[ids.NodeID]*CoverageReport {
	ctx, cancel := context.WithTimeout(ctx, coverageTimeout)
	defer cancel()
	waitForRelayed := c.getRelay().CallDownNodes(ctx, c.service.options.GetSiteNodes(), methodReadCoverage, nil)
	reports := c.collectReports(ctx)
	maps.Copy(reports, decodeReports(waitForRelayed()))
	return reports
}

package coordinator

import (
	"context"
	"encoding/json"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/store/shardhost"
)

// fenceAllNodes returns nil once every node that can acknowledge a write has stored the fence.
func (c *SiteController) fenceAllNodes(ctx context.Context) (err error) {
	if c.isFenced() {
		err = c.options.SiteMap.RenewFence(ctx)
	} else {
		err = c.fenceForOperator(ctx)
	}
	if err != nil {
		return err
	}
	members := c.options.SiteMap.GetMap().GetNodes()
	reports := []sitemap.DeliveryReport{c.options.SiteMap.DeliverMap(ctx)}
	if confirmed := reports[0].ConfirmedNodes; len(confirmed) < len(members) {
		// Another node may have a route that this one lacks.
		ctx, cancel := context.WithTimeout(ctx, sitemap.DeliveryTimeout+shardhost.ReplyMargin)
		defer cancel()
		for _, reply := range c.options.Transport.CallEach(ctx, confirmed, c.options.Liveness.IsUp, methodDeliverMap, nil) {
			var report sitemap.DeliveryReport
			if err := json.Unmarshal(reply, &report); err != nil {
				return err
			}
			reports = append(reports, report)
		}
	}
	return checkFenceConfirmed(members, reports)
}

func (c *SiteController) serveMapDelivery([]byte) ([]byte, error) {
	return json.Marshal(c.options.SiteMap.DeliverMap(context.Background()))
}

// checkFenceConfirmed accepts unconfirmed members only if they are a minority that no reporting node reaches.
// They acknowledge no write, because confirmSingleSiteWrite needs the answer of a member that has confirmed.
func checkFenceConfirmed(members []ids.NodeID, reports []sitemap.DeliveryReport) error {
	var confirmed, live []ids.NodeID
	for _, report := range reports {
		confirmed, live = append(confirmed, report.ConfirmedNodes...), append(live, report.LiveNodes...)
	}
	unconfirmed := slices.DeleteFunc(slices.Clone(members), func(node ids.NodeID) bool { return slices.Contains(confirmed, node) })
	if 2*len(unconfirmed) < len(members) && !slices.ContainsFunc(unconfirmed, func(node ids.NodeID) bool { return slices.Contains(live, node) }) {
		return nil
	}
	return problem.Unavailablef(problem.ReasonOutcomeUnknown,
		"the fence is stored, but nodes %v have not confirmed it and may still acknowledge writes; repeat the command, or make sure that they are stopped", unconfirmed)
}

package node

import (
	"context"
	"net/http"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/cluster/coverage"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/lossguard"
	"serafin.example/store/internal/server/api"
)

// serveLossGuard tells both sites which replicas this node has, also before the site has admitted it.
func (n *node) serveLossGuard() {
	recovery := diskRecovery{n}
	n.lossGuard = lossguard.New(lossguard.Options{
		Transport: n.transport, ShardCount: n.process.ShardCount, GetNodes: n.members.GetNodeIDs, CollectEvidence: coverage.CollectEvidence,
		Disk: lossguard.Disk{
			Records: multiraft.NewKeyScanner(n.records), Quarantine: n.quarantine,
			ShardOptions: shard.Options{Site: n.process.Self.GetSite(), ClusterID: n.process.ID, Sealer: n.keys},
			IsBehind:     recovery.IsDiskBehind, IsQuarantinedIntact: recovery.isQuarantinedIntact, GetLostDetachNumber: n.evidence.GetLostDetachNumber,
		},
	})
}

func (n *node) getRecoveryRoute() api.Route {
	// The command repeats its request until the recovery ends.
	policies := api.Policies{http.MethodPost: {Audit: &api.Audit{Operation: "site_recover", IsBulk: true}}}
	return api.Route{Pattern: "/v1/admin/site/recover", Access: api.AccessOperator, Policies: policies, Handlers: map[string]api.Handler{
		http.MethodPost: func(writer http.ResponseWriter, request *http.Request) error {
			site, confirmation, err := api.ParseRecoveryQuery(request.URL.RawQuery)
			if err != nil {
				return err
			}
			if expected := n.process.Self.GetSite().String(); site != expected {
				return problem.Errorf(problem.InvalidRequest, "query parameter site is %.20q, but node %s belongs to site %s", site, n.process.Self, expected)
			}
			order := &sitemap.RecoveryRequest{}
			if confirmation != failover.ConfirmsDataLoss {
				if order, err = n.newLosslessRecoveryRequest(request.Context(), confirmation); err != nil {
					return err
				}
			}
			progress := n.siteMap.RequestRecovery(request.Context(), order)
			if err := lossguard.CheckWaits(n.process.Self.GetSite(), progress.Waits, confirmation); err != nil {
				return err
			}
			return api.WriteJSON(writer, progress)
		},
	}}
}

// newLosslessRecoveryRequest renews a running request without a new check, because the recovery replaces the groups that the check counts.
func (n *node) newLosslessRecoveryRequest(ctx context.Context, confirmation failover.OperatorConfirmation) (*sitemap.RecoveryRequest, error) {
	isDisconnected := func(node uint32) bool { return !n.evidence.IsConnected(ids.NodeID(node)) }
	if running := n.siteMap.GetRecoveryRequest(); running != nil && running.GetConfirmation() == confirmation && !slices.ContainsFunc(running.RequiredNodes, isDisconnected) {
		return running, nil
	}
	requiredNodes, err := n.lossGuard.CheckRecovery(ctx)
	if err != nil {
		return nil, err
	}
	watchdog.ReportProgress(ctx)
	order := &sitemap.RecoveryRequest{IsLossless: true, AreDisksNewest: confirmation == failover.ConfirmsNewestDisks}
	for _, node := range requiredNodes {
		order.RequiredNodes = append(order.RequiredNodes, uint32(node))
	}
	return order, ctx.Err()
}

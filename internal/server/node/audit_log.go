package node

import (
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/store/auditlog"
)

// openAuditLog precedes the node's admission, because operators send commands to a node that waits for it.
func (n *node) openAuditLog() {
	n.auditLog = auditlog.Open(auditlog.Options{
		Node: n.process.Self, ShardCount: n.process.ShardCount, GetTime: n.clock.GuessTime, ReadLatestTime: n.clock.ReadLatestTime,
		FS: n.environment.FS, SpoolDirectories: []string{n.dataDirectory, n.process.Directory},
		IsEnabled: func() bool { return n.transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) },
		GetStore: func() (storeapi.Store, error) {
			if store := n.coordinator.Load(); store != nil {
				return store, nil
			}
			return nil, problem.Unavailablef(problem.ReasonStarting, "node %s cannot reach the audit log yet", n.process.Self)
		},
	})
}

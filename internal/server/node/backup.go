package node

import (
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/server/adminapi"
	"serafin.example/store/internal/server/api"
)

func (n *node) getBackupRoutes() []api.Route {
	server := &adminapi.BackupServer{
		Store: n.coordinator.Load(), Tenants: n.tenants, Pacer: adminapi.NewBackupPacer(n.background),
		GetClusterVersion: n.process.ClusterVersion.GetActive, RecordBackupTime: n.siteMap.RecordBackupTime,
		AuthorityKeys: n.keys.GetAuthorityKeys(),
		DescribeCluster: func() backupapi.Cluster {
			_, isCertain := n.clock.ReadLatestTime()
			return backupapi.Cluster{
				ID: n.process.ID, ShardCount: n.process.ShardCount, SealKeys: n.keys.GetSealKeys(), Time: n.clock.GuessTime().UTC(),
				EarliestTime: n.clock.GetEarliestTime().UTC(), IsTimeDisputed: !isCertain, RestoringRepositoryID: n.keys.GetRestoringRepositoryID(),
				ClusterVersion: n.process.ClusterVersion.GetActive(),
			}
		},
	}
	return server.GetRoutes()
}

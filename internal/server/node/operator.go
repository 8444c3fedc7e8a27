package node

import (
	"crypto/tls"
	"path/filepath"
	"slices"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/server/adminapi"
	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/internal/server/keyring"
	"serafin.example/store/internal/server/metrics"
)

// openKeys loads the token and seal keys, and starts to exchange their changes with the other nodes.
func (n *node) openKeys(stopping <-chan struct{}) error {
	process := n.process
	authorityPEM, err := atomicfile.ReadFile(n.environment.FS, filepath.Join(process.Directory, config.AuthorityFileName))
	if err != nil {
		return err
	}
	ring, err := keyring.Open(keyring.Options{
		InitialKeys:  keyring.InitialKeys{TokenKeys: process.TokenKeys, SealKeys: process.SealKeys, SealKey: process.SealKey},
		AuthorityPEM: authorityPEM, GetCertificate: func() tls.Certificate { return process.GetCertificates().Peer },
		FS: n.environment.FS, DataDirectory: n.dataDirectory, ConfigDirectory: process.Directory,
	})
	if err != nil {
		return err
	}
	n.keys = keyring.StartExchanger(ring, keyring.ExchangeOptions{
		Transport: n.transport, GetNodes: n.members.GetNodeIDs, IsUp: n.liveness.IsUp, IsPeerSiteGone: n.liveness.IsPeerSiteGone,
		Stopping: stopping, OnFatal: n.stopProcess,
	})
	ring.GetVerifier().SetClock(n.clock.HasDeadlinePassed)
	n.liveness.Subscribe(n.keys.NotifyLivenessChanged)
	n.cleanups = append(n.cleanups, n.keys.Close)
	return nil
}

func (n *node) getLinkOptions() api.LinkOptions {
	return api.LinkOptions{GetTime: n.clock.GetEarliestReportedTime, IsEnabled: func() bool { return n.transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) }}
}

// addOperatorFeatures completes options with the keys, the diagnostics, the status page and the metrics.
func (n *node) addOperatorFeatures(options api.Options) api.Options {
	var diagnosis *diagnostics.Service
	eraser := n.newEraser(options.Store, func() *diagnostics.Service { return diagnosis })
	diagnosis = diagnostics.New(diagnostics.Options{
		ShardCount: n.process.ShardCount, FS: n.environment.FS, DataDirectory: n.dataDirectory, Transport: n.transport, Liveness: n.liveness, Health: n.health, Members: n.members,
		SiteMap: n.siteMap, Shards: n.shards, Files: n.files, Witness: n.witness, Merge: n.merge, Store: options.Store,
		GetKeyChangeCount: n.keys.GetChangeCount, GetKeyChangeDigest: n.keys.GetChangeDigest, GetRestoringRepositoryID: n.keys.GetRestoringRepositoryID,
		CountDivergedReplicas: n.raft.CountDivergedReplicas,
		GetErasureStatus:      eraser.GetStatus,
		GetArchiveStatus:      n.archiver.GetStatus,
		GetArchiveView:        n.archiver.GetNodeView,
		GetAuditStatus:        n.auditor.Load().GetStatus,
		GetAgreedTime:         n.clock.GuessTime,
		GetDisputedSpan:       n.clock.GetDisputedSpan,
		GetCertificates:       n.process.GetCertificates,
		ListExpiringTokens:    n.keys.GetVerifier().ListExpiringTokens,
	})
	n.startErasure(eraser)
	registry := metrics.New(metrics.Options{
		Node: n.process.Self, ShardCount: n.process.ShardCount, Admission: n.admission, SampleNode: diagnosis.SampleNode,
		CountUncoveredFileGroups: n.files.Coverage.CountUncovered, GetTraffic: n.transport.GetTraffic,
	})
	options.Verifier, options.GetSealKeys, options.ObserveRequest = n.keys.GetVerifier(), n.keys.GetSealKeys, registry.ObserveRequest
	options.RecordTenantName, options.Routes = n.tenants.RecordTenantName, append(options.Routes, adminapi.GetTenantRoute(n.tenants))
	options.Links, options.ReadLatestTime = n.getLinkOptions(), n.clock.ReadLatestTime
	options.CheckDisks, options.NodeName = n.checkShardDisks, n.process.Self.String()
	options.Routes = append(slices.Concat(options.Routes, diagnosis.GetRoutes(), adminapi.GetMergeRoutes(n.merge)), n.keys.GetRoute(), n.getWitnessRoute(), registry.GetRoute(), diagnostics.NewStatusPageRoute())
	options.Routes = append(options.Routes, adminapi.GetArchiveRoutes(n.archiver, n.process.Self.GetSite())...)
	options.AuditLog, options.Routes = n.auditLog, append(options.Routes, api.NewAuditRoute(n.auditLog))
	return options
}

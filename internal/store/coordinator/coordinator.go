// Package coordinator implements storeapi.Store on one node. It joins the two channels: it puts a
// request's files in place before a shard orders the step, and checks a record's files before a client sees it.
package coordinator

import (
	"context"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/store/query"
	"serafin.example/store/internal/store/shardhost"
)

const (
	methodNodeSummary      = transport.MethodCoordinatorNodeSummary
	methodSiteSummary      = transport.MethodCoordinatorSiteSummary
	methodDeclareDestroyed = transport.MethodCoordinatorDeclareDestroyed
	methodConsentToFence   = transport.MethodCoordinatorConsentToFence
	methodAcceptLostFiles  = transport.MethodCoordinatorAcceptLostFiles
	// methodRelaySiteSummary returns the summary of the peer site.
	methodRelaySiteSummary = transport.MethodCoordinatorRelaySiteSummary
	// methodDeliverMap returns a sitemap.DeliveryReport in JSON.
	methodDeliverMap    = transport.MethodCoordinatorDeliverMap
	methodRelayNodeCall = transport.MethodCoordinatorRelayNodeCall
)

// Options configures a Coordinator.
type Options struct {
	ClusterID  string
	ShardCount int
	// GetPeerNodes returns the current members of the peer site.
	GetPeerNodes func() []ids.NodeID
	Transport    *transport.Transport
	Liveness     *liveness.Monitor
	SiteMap      *sitemap.Manager
	Shards       *shardhost.Host
	Files        *blob.Service
	Admission    *admission.Controller
	// ConfirmState is that of freshness.Checker.
	ConfirmState func(context.Context) error
	// HasUnmergedReplicas reports whether this node's quarantine may hold steps that the live shards lack.
	HasUnmergedReplicas func() bool
	// GetArchiveView does not block.
	GetArchiveView func() archiveapi.NodeView
	// IsDiskFull and IsSpaceScarce report whether this node has reached pack.SpaceNearReserve and pack.SpaceScarce.
	IsDiskFull, IsSpaceScarce func() bool
	GetFullNodes              func(ids.Site) nodehealth.FullNodes
	Witness                   *witness.Client
	Archives                  *sitearchive.Provider
	// ReportBundleDamage takes an envelope whose bundle a read has found missing or damaged. It must not block.
	ReportBundleDamage func(ids.EnvelopeKey)
}

// Coordinator combines the services that make up storeapi.Store. All are safe for concurrent use.
type Coordinator struct {
	*EnvelopeService
	*query.Service
	*BulkSender
	*SiteController
	*StatusAggregator
	fileRecords *fileRecords
}

var _ storeapi.Store = (*Coordinator)(nil)

// New requires a site map manager that has started.
func New(options Options) *Coordinator {
	view, scheduler := &siteView{options, options.Transport.GetSelf().GetSite()}, &bulkScheduler{limiter: options.Admission.BulkRows}
	shards, status := &shardClient{view, scheduler.recordSigners}, newStatusAggregator(view)
	records := newFileRecords(shards, status)
	envelopes := &EnvelopeService{shardClient: shards, references: newReferenceBatcher(records.findClusterReferences), archive: newArchiveReader(records), placements: custody.NewPlacementSource()}
	c := &Coordinator{
		EnvelopeService: envelopes,
		Service: query.NewService(query.Options{
			ClusterID: options.ClusterID, Site: view.site, ShardCount: options.ShardCount, Admission: options.Admission,
			Shards: options.Shards, SubmitOperation: shards.submitOperation, CheckServing: view.checkNotFencedOrIsolated, CountNodes: view.countNodes,
			CanSubscribe: func() bool { return options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) },
		}),
		BulkSender:       &BulkSender{shards, envelopes, scheduler},
		SiteController:   newSiteController(view, status, records),
		StatusAggregator: status,
		fileRecords:      records,
	}
	view.getRelay().ServeMethods(methodNodeSummary, methodAcceptLostFiles)
	status.rejoin.isComplete(status.hasRejoined)
	return c
}

// GetFileRecords returns the argument of blob.Coverage.RunComparisons.
func (c *Coordinator) GetFileRecords() blob.Records { return c.fileRecords }

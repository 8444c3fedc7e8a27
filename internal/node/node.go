// Package node assembles and runs one storage node.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/api"
	"serafin.example/store/internal/blob"
	"serafin.example/store/internal/config"
	"serafin.example/store/internal/coordinator"
	"serafin.example/store/internal/httpserver"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/keyring"
	"serafin.example/store/internal/liveness"
	"serafin.example/store/internal/membership"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/pacing"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/placement"
	"serafin.example/store/internal/rawsocket"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/shard"
	"serafin.example/store/internal/shardhost"
	"serafin.example/store/internal/sitemap"
	"serafin.example/store/internal/transport"
	"serafin.example/store/internal/wal"
	"serafin.example/store/internal/witness"
)

const (
	// envelopeCacheSize is shared by the shard replicas of a node.
	envelopeCacheSize = 64 << 20
	// A cluster with more than maxFewShardsCount shards ships larger batches, and lets the leases of
	// unused shards lapse, because renewing all of them would dominate its idle cost.
	maxFewShardsCount = 64
	leaseIdleTimeout  = 5 * time.Second

	shutdownTimeout = 5 * time.Second
	handOverTimeout = time.Second
)

type node struct {
	process       *config.Process
	dataDirectory string
	// cleanups run in reverse order when the node stops.
	cleanups []func()

	members   *membership.Directory
	transport *transport.Transport
	liveness  *liveness.Monitor
	keys      *keyring.Exchanger
	records   *pebble.DB
	log       *wal.Log
	packs     *pack.Store
	raft      *multiraft.Host
	siteMap   *sitemap.Manager
	files     *blob.Service
	shards    *shardhost.Host
	witness   *witness.Client
}

// Run serves until ctx ends or the node is decommissioned, and then stops gracefully. A storage failure ends the process.
func Run(ctx context.Context, process *config.Process, dataDirectory string) error {
	n := &node{process: process, dataDirectory: dataDirectory}
	defer func() {
		for index := range n.cleanups {
			n.cleanups[len(n.cleanups)-1-index]()
		}
	}()
	if err := n.openStorage(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if err := n.connectToCluster(stop); err != nil {
		return err
	}
	if err := n.openKeys(); err != nil {
		return err
	}
	if err := n.joinSite(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	n.liveness.Subscribe(n.connectToLiveNodes)
	n.connectToLiveNodes()
	n.startFileCleanup()
	n.keys.FetchChanges()
	return n.serveAPI(ctx)
}

// stopProcess exits without cleanup: after a failed fsync, no further write may be acknowledged.
func stopProcess(err error) {
	slog.Error("stopping after a storage failure", "error", err)
	os.Exit(1)
}

func (n *node) closeOnStop(closer io.Closer) {
	n.cleanups = append(n.cleanups, func() {
		if err := closer.Close(); err != nil {
			slog.Warn("close failed during shutdown", "error", err)
		}
	})
}

func (n *node) openStorage() (err error) {
	if err := os.MkdirAll(n.dataDirectory, 0o700); err != nil {
		return err
	}
	if n.records, err = multiraft.OpenDB(vfs.Default, filepath.Join(n.dataDirectory, "records")); err != nil {
		return fmt.Errorf("open the records in %s: %w", n.dataDirectory, err)
	}
	n.closeOnStop(n.records)
	if n.log, err = wal.Open(wal.Options{
		FS: vfs.Default, Path: filepath.Join(n.dataDirectory, "commit.log"), Streams: []wal.StreamID{wal.StreamRaft, wal.StreamPack},
	}); err != nil {
		return err
	}
	n.closeOnStop(n.log)
	if n.packs, err = pack.Open(pack.Options{FS: vfs.Default, Log: n.log, Directory: filepath.Join(n.dataDirectory, "files"), OnFatal: stopProcess}); err != nil {
		return fmt.Errorf("open the files in %s: %w", n.dataDirectory, err)
	}
	n.closeOnStop(n.packs)
	return nil
}

// connectToCluster starts the transport and the failure detector, which follow the members of both
// sites. It calls stop once this node has been decommissioned.
func (n *node) connectToCluster(stop func()) (err error) {
	process, site := n.process, n.process.Self.GetSite()
	if n.members, err = membership.Open(&process.Cluster, process.Directory, n.dataDirectory); err != nil {
		return err
	}
	if n.transport, err = process.StartTransport(n.members.FindNode); err != nil {
		return err
	}
	n.closeOnStop(n.transport)
	n.liveness = liveness.New(liveness.Options{Transport: n.transport, SiteNodes: n.members.GetNodeIDs(site), PeerNodes: n.getPeerNodes()})
	n.members.Subscribe(func() {
		n.liveness.SetNodes(n.members.GetNodeIDs(site), n.getPeerNodes())
		if n.members.IsRemoved(process.Self) {
			slog.Info("stopping, because this node has been decommissioned", "node", process.Self)
			stop()
		}
	})
	n.members.Serve(n.transport)
	lifetime, endLifetime := context.WithCancel(context.Background())
	var exchanges sync.WaitGroup
	exchanges.Go(func() { n.members.RunExchanges(lifetime, n.transport, n.liveness.IsUp) })
	n.cleanups = append(n.cleanups, n.liveness.Close, exchanges.Wait, endLifetime)
	return nil
}

func (n *node) getPeerNodes() []ids.NodeID {
	return n.members.GetNodeIDs(n.process.Self.GetSite().GetPeer())
}

// joinSite returns once the site has admitted this node and its replicas run.
func (n *node) joinSite(ctx context.Context) (err error) {
	process := n.process
	// The services need the map, and the replicas need the services. Both become available inside siteMap.Start.
	startServices := sync.OnceValue(n.startServices)
	n.siteMap, err = sitemap.New(sitemap.Options{
		Transport: n.transport, DB: n.records, Liveness: n.liveness, ClusterID: process.ID, Members: n.members, ShardCount: process.ShardCount,
		ReplaceAfter: process.ReplaceAfter,
		IsSeededAtPeer: func(ctx context.Context, id ids.Shard) bool {
			return startServices() == nil && n.shards.IsSeededAtPeer(ctx, id)
		},
		GetFileProgress: func(isComplete bool) []placement.FileProgress {
			if startServices() != nil {
				return nil
			}
			return n.files.GetProgress(isComplete)
		},
	})
	if err != nil {
		return err
	}
	n.raft, err = multiraft.NewHost(multiraft.Options{
		DB: n.records, Log: n.log, FS: vfs.Default, SnapshotDirectory: filepath.Join(n.dataDirectory, "snapshots"), Transport: n.transport,
		IsUp: n.liveness.IsUp, ReportFailure: n.liveness.ReportFailure, OnFatal: stopProcess,
		NewStateMachine: func(group *multiraft.Group) multiraft.StateMachine {
			if group.GetID() == sitemap.GroupID {
				return n.siteMap.NewStateMachine(group)
			}
			if err := startServices(); err != nil {
				stopProcess(err)
			}
			return n.shards.NewStateMachine(group)
		},
	})
	if err != nil {
		return err
	}
	n.liveness.Subscribe(n.raft.NotifyLivenessChanged)
	if err = n.siteMap.Start(ctx, n.raft); err == nil {
		err = startServices()
	}
	n.cleanups = append(n.cleanups, n.raft.Close, n.siteMap.Close)
	if err == nil {
		n.liveness.SetReady()
	}
	return err
}

func (n *node) startServices() (err error) {
	process, site := n.process, n.process.Self.GetSite()
	n.applySiteMode()
	throttle := newBacklogThrottle()
	n.files, err = blob.New(blob.Options{
		Transport: n.transport, Packs: n.packs, SpoolDirectory: filepath.Join(n.dataDirectory, "spool"), GetPeerNodes: n.getPeerNodes,
		LossPath:     filepath.Join(n.dataDirectory, "lost-files"),
		GetPlacement: func() *placement.Files { return n.siteMap.GetMap().GetFilePlacement() }, RequestPlacement: n.siteMap.RequestMap,
		GetEpoch: func() uint64 { return n.siteMap.GetMap().GetEpoch() },
		IsUp:     n.liveness.IsUp, ReportFailure: n.liveness.ReportFailure, IsPeerSiteGone: n.liveness.IsPeerSiteGone,
		Pacing: process.Backlog, Throttle: throttle,
	})
	if err != nil {
		return err
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	n.cleanups = append(n.cleanups, n.files.Close, endLifetime)
	n.liveness.Subscribe(n.files.NotifyLivenessChanged)
	// The guess is exact until the peer site moves a replica. After that its nodes redirect.
	var peerPlacement atomic.Pointer[[][]ids.NodeID]
	n.members.Subscribe(func() {
		peerPlacement.Store(new(placement.GetInitialShardNodes(n.members.GetRoster(site.GetPeer()).GetRacks(), process.ShardCount)))
	})
	n.shards = shardhost.New(lifetime, shardhost.Options{
		Replica: getReplicaOptions(process, len(n.members.GetNodeIDs(site)), n.keys, throttle), ShardCount: process.ShardCount, GetPeerNodes: n.getPeerNodes, GetMap: n.siteMap.GetMap,
		GetPeerShardNodes: func(id ids.Shard) []ids.NodeID { return (*peerPlacement.Load())[id] },
		DB:                n.records, Raft: n.raft, Transport: n.transport, Liveness: n.liveness, Files: n.files,
		RequestGrant: func(request witness.GrantRequest, done func(witness.Grant)) { n.witness.RequestGrant(request, done) },
	})
	n.siteMap.Subscribe(func() {
		n.applySiteMode()
		n.shards.NotifyChange()
		n.files.NotifyPlacementChanged()
	})
	n.witness, err = witness.NewClient(witness.ClientOptions{Transport: n.transport, DB: n.records, ShardCount: process.ShardCount, GetReport: n.shards.GetWitnessReport})
	if err != nil {
		return err
	}
	n.cleanups = append(n.cleanups, n.witness.Close)
	return nil
}

func (n *node) applySiteMode() {
	n.transport.SetIsolated(n.siteMap.GetMap().GetSiteMode() == service.ModeFenced)
}

func getReplicaOptions(process *config.Process, siteNodeCount int, sealer shard.SealKeys, throttle *pacing.Throttle) shard.Options {
	site := process.Self.GetSite()
	replicasPerNode := max(process.ShardCount*placement.ReplicaCount/siteNodeCount, 1)
	options := shard.Options{Site: site, Sealer: sealer, Throttle: throttle, CacheSize: envelopeCacheSize / replicasPerNode}
	options.HasManyShards = process.ShardCount > maxFewShardsCount
	options.LeadersPerNode = max(process.ShardCount/siteNodeCount, 1)
	if options.HasManyShards {
		options.LeaseIdleTimeout = leaseIdleTimeout
	}
	return options
}

func (n *node) serveAPI(ctx context.Context) error {
	process := n.process
	store := coordinator.New(coordinator.Options{
		ClusterID: process.ID, ShardCount: process.ShardCount, GetPeerNodes: n.getPeerNodes,
		Transport: n.transport, Liveness: n.liveness, SiteMap: n.siteMap, Shards: n.shards, Files: n.files, Witness: n.witness,
		CheckFreeSpace: n.packs.CheckFreeSpace,
	})
	go store.RunFenceMonitor(ctx)
	listener, err := net.Listen("tcp", process.APIListenAddress)
	if err != nil {
		return fmt.Errorf("listen on the API address: %w", err)
	}
	listener = rawsocket.WrapListener(listener)
	server := api.NewServer(n.addOperatorFeatures(api.Options{Store: n.newMemberStore(store), TLSConfig: process.APITLS, Routes: n.getMembershipRoutes()}))
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	slog.Info("node is serving", "node", process.Self, "api_address", process.APIListenAddress)
	select {
	case err := <-served:
		return fmt.Errorf("serve the API: %w", err)
	case <-ctx.Done():
	}
	n.stopServing(server)
	return nil
}

// stopServing lets requests finish and moves leadership away, so that a planned stop delays no client.
func (n *node) stopServing(server *httpserver.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(ctx); err != nil {
		slog.Warn("requests were still running at shutdown", "error", errors.Join(err, server.Close()))
	}
	ctx, cancel = context.WithTimeout(context.Background(), handOverTimeout)
	defer cancel()
	if err := n.siteMap.HandOverLeadership(ctx); err != nil {
		slog.Info("stopping without handing over all leadership", "error", err)
	}
}

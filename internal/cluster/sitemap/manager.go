// Package sitemap maintains a site's membership and placement.
//
// One Raft group per site orders the versions of the map, and every node caches the newest version
// that it knows on disk. Requests use only that cache, so they do not depend on the group's quorum.
// The map describes target configurations: each node creates and deletes its own replicas to match,
// the leader of each group changes the Raft configuration to match, and the leader of the site map's
// group records the outcome and plans the next repair.
//
// The decisions are pure functions in the files *_rules.go and map_changes.go.
package sitemap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
)

// GroupID is the id of the site map's Raft group.
const GroupID multiraft.GroupID = 1 << 31

var errClosed = errors.New("site map manager is closed")

// Options configures a Manager.
type Options struct {
	Transport *transport.Transport
	// DB must be the database of the multiraft.Host, so that a copy of the disk has both from one moment.
	DB        *pebble.DB
	Liveness  *liveness.Monitor
	ClusterID string
	// Members gives the nodes that bootstrap the site, and receives the roster of every later map.
	Members    *membership.Directory
	ShardCount int
	// ReadOnlyMarkerPath is the path of a bootstrap marker that is ignored because it cannot be removed, or "".
	ReadOnlyMarkerPath string
	// ReplaceAfter is how long a node must be down before its replicas are re-created on other
	// nodes. Zero means config.DefaultReplaceAfter.
	ReplaceAfter time.Duration
	// GetFileProgress describes this node's file replicas, or only those that move. It is called after admission.
	GetFileProgress func(isComplete bool) []placement.FileProgress
	// FileGracePeriod is the time for which an upload is kept without a reference.
	FileGracePeriod time.Duration
	// IsPeerComplete reports whether the peer site is known to lack no file. It queries both sites, after admission.
	IsPeerComplete func() bool
	// CheckFileAudit reports whether both sites are in sync, and an audit that began after notBefore has found all referenced
	// files on the live nodes. If not, it requests an audit. It queries both sites, after admission.
	CheckFileAudit func(notBefore time.Time) bool
	Recovery       Recovery
	// GetShardTrust judges this node's replica of a shard, and returns ShardUnconfirmed if it has none. It must not block.
	GetShardTrust func(ids.Shard) ShardTrust
	// IsDiskFull reports whether this node refuses files. It may be nil.
	IsDiskFull func() bool
	// IsSpaceLow reports whether the shards that this node leads store no step. It may be nil.
	IsSpaceLow func() bool
	// IsDegraded names the nodes that lead only if no other can. It may be nil. Call NotifyHealthChanged after a change.
	IsDegraded func(ids.NodeID) bool
	// Health may be nil. If not, IsWitnessReachable must be set too, and is called after admission.
	Health             *nodehealth.NodeHealth
	IsWitnessReachable func() bool
}

// Manager is one node's part of the site map. Its methods are safe for concurrent use.
type Manager struct {
	options Options
	self    ids.NodeID
	logger  *slog.Logger
	cache   *cache
	// host is set by Start, before any handler or loop runs.
	host *multiraft.Host

	isAdmitted    atomic.Bool
	isMapLeader   atomic.Bool
	spaceSurvey   atomic.Pointer[spaceSurvey]
	isHandingOver atomic.Bool
	// isStopping precedes isHandingOver. stoppingNodes may be read once that is set, and includes this node.
	isStopping    atomic.Bool
	stoppingNodes []ids.NodeID
	isFetchingMap atomic.Bool
	// reconciledVersion is the version of the last map that the host's replicas have matched.
	reconciledVersion atomic.Uint64
	// mapRestartEpoch is the restart epoch of the site map's group while this node leads it.
	mapRestartEpoch atomic.Uint64
	// recoveryOrder is the operator's last request for recovery, or nil.
	recoveryOrder atomic.Pointer[recoveryOrder]
	// isDeclaredDestroyed is the last result of Recovery.QueryDeclaration.
	isDeclaredDestroyed atomic.Bool
	// bootstrapRank gives NodeState.BootstrapRank, and is 0 until updateBootstrapRank sets it.
	bootstrapRank atomic.Uint64
	// admissionWait is the last reason why the node was not admitted, or nil.
	admissionWait atomic.Pointer[string]
	// awaitedDisks holds the missing voters of this node's unverified replicas, or nil.
	awaitedDisks atomic.Pointer[[]ids.NodeID]
	// observedFailures gives Report.ObservedFailures, and may be nil.
	observedFailures atomic.Pointer[[]ids.NodeID]
	// hasForeignMap is set when a node has sent a map of another bootstrap.
	hasForeignMap atomic.Bool

	lifetime    context.Context
	endLifetime context.CancelFunc
	tasks       sync.WaitGroup

	mutex        sync.Mutex
	subscribers  syncutil.Subscribers
	wakeChannels []chan struct{}
	lastWakeTime time.Time
}

// New reads the cached map. It fails if DB belongs to another cluster, node or shard count.
func New(options Options) (*Manager, error) {
	self := options.Transport.GetSelf()
	if options.ShardCount < 1 {
		return nil, fmt.Errorf("shard count is %d, expected at least 1", options.ShardCount)
	}
	options.ReplaceAfter = cmp.Or(options.ReplaceAfter, config.DefaultReplaceAfter)
	m := &Manager{options: options, self: self, logger: slog.With("node", self)}
	identity := &Identity{ClusterId: options.ClusterID, Node: uint32(self), ShardCount: uint32(options.ShardCount)}
	var err error
	if m.cache, err = openCache(options.DB, identity, m.handleCacheChange); err != nil {
		return nil, err
	}
	m.publishRoster()
	m.lifetime, m.endLifetime = context.WithCancel(context.Background())
	return m, nil
}

// Start blocks until the site has admitted this node, and then starts host. From then on the host's
// replicas, their configurations and their leaders follow the map. ctx applies only to the call.
func (m *Manager) Start(ctx context.Context, host *multiraft.Host) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.lifetime, cancel)()
	result := make(chan error, 1)
	if !m.startTask(func() { result <- m.startHost(ctx, host) }) {
		return errClosed
	}
	return <-result
}

func (m *Manager) startHost(ctx context.Context, host *multiraft.Host) error {
	m.host = host
	isDiskNew, err := m.waitForAdmission(ctx)
	if err != nil {
		return err
	}
	if err := m.options.Recovery.RemoveBootstrapMarker(); err != nil {
		return err
	}
	// Obsolete replicas are removed before any group runs.
	if err := m.reconcileReplicas(); err != nil {
		return err
	}
	if isDiskNew {
		host.SkipVerification()
	}
	if err := host.Start(); err != nil {
		return err
	}
	m.isAdmitted.Store(true)
	m.options.Members.Subscribe(m.wakeLoops)
	m.options.Liveness.Subscribe(m.wakeLoops)
	m.options.Transport.GetClusterVersion().Subscribe(m.wakeLoops)
	m.startLoop(m.maintainReplicas)
	m.startLoop(m.finishBallot)
	m.startLoop((&mapGroupMonitor{Manager: m}).recreateStuckGroup)
	m.startLoop(m.checkBootstrap)
	m.startLoop(m.replaceStoppedReplicas)
	m.startLoop((&verifier{Manager: m, startTime: time.Now()}).waiveMissingVoters)
	m.startLoop(m.maintainFormerVoters)
	m.startLoop((&anchorCompleter{Manager: m}).completeAnchor)
	m.startLoop(m.newNotifier())
	m.startLoop(m.newMapPoller())
	m.startLoop(m.completePendingFence)
	m.startLoop(newGroupMaintainer(m).maintainGroups)
	m.startLoop((&repairer{Manager: m, downSince: map[ids.NodeID]time.Time{}, wasSeenUp: map[ids.NodeID]bool{}}).repairMap)
	m.startLoop((&distributor{Manager: m, deliveries: map[ids.NodeID]delivery{}}).distributeMap)
	return nil
}

// Close stops all background work and makes a pending Start fail. Close the host afterwards.
func (m *Manager) Close() {
	m.mutex.Lock()
	m.endLifetime()
	m.mutex.Unlock()
	m.tasks.Wait()
}

// GetMap returns the newest map that this node knows, without a lock. It returns nil until Start has
// admitted the node, which is before any state machine of the host runs.
func (m *Manager) GetMap() *Map {
	if m.reconciledVersion.Load() == 0 {
		return nil
	}
	return m.cache.getMap()
}

// Subscribe registers a function that is called, from one goroutine, at the end of Start and after
// GetMap's result has changed or recovery was requested. It must not block.
func (m *Manager) Subscribe(onChange func()) { m.subscribers.AddSubscriber(onChange) }

// newNotifier returns the step of a loop that calls the subscribers.
func (m *Manager) newNotifier() func(context.Context) time.Duration {
	var notified *Map
	return func(context.Context) time.Duration {
		if current := m.cache.getMap(); current != notified || m.IsRecoveryRequested() {
			notified = current
			m.subscribers.NotifySubscribers()
		}
		return noTimeout
	}
}

// SetSiteMode returns nil once mode is committed and in this node's map. It retries until ctx ends,
// and after an error with problem.ReasonOutcomeUnknown the change may still take effect.
func (m *Manager) SetSiteMode(ctx context.Context, mode storeapi.SiteMode) error {
	if err := validateSiteMode(mode); err != nil {
		return err
	}
	return m.changeMode(ctx, fmt.Sprintf("set site mode %q", mode), func(successor *MapRecord) error {
		if mode == storeapi.ModeDraining && m.cache.getMap().GetSiteMode() == storeapi.ModeFenced {
			return problem.Errorf(problem.InvalidTransition, "site %[1]s is fenced, and a drain would end the fence; run 'serafin site resume %[1]s' first", m.self.GetSite())
		}
		successor.setMode(mode)
		return nil
	})
}

// isUp is true for this node even before it reports that it is ready.
func (m *Manager) isUp(node ids.NodeID) bool { return node == m.self || m.options.Liveness.IsUp(node) }

func (m *Manager) selectLiveNodes(nodes []ids.NodeID) []ids.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node ids.NodeID) bool { return !m.isUp(node) })
}

package sitemap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport/transporttest"
)

const (
	testTimeout    = 30 * time.Second
	pollInterval   = 10 * time.Millisecond
	testShardCount = 4
)

// testSite runs the nodes of site a in one process, on disks in memory that lose unsynced writes in a crash.
type testSite struct {
	fileGracePeriod              time.Duration
	readOnlyMarkerPath           string
	isPeerSiteLost, hasOpenGrant atomic.Bool
	recoveries                   map[ids.NodeID]*fakeRecovery

	isDeclaredDestroyed atomic.Bool

	t            *testing.T
	network      *transporttest.Network
	topology     placement.Topology
	shardCount   int
	replaceAfter time.Duration
	disks        map[ids.NodeID]*vfs.MemFS
	nodes        map[ids.NodeID]*testNode
	// acknowledged lists the values that every shard has committed.
	acknowledged []string

	checkFileAudit func(*Manager) bool
}

type testNode struct {
	db      *pebble.DB
	monitor *liveness.Monitor
	manager *Manager
	host    *multiraft.Host
	// startErr is valid once started is closed.
	started  chan struct{}
	startErr error
}

// newTestSite returns a site with empty disks and no running node. Node ids are 1 to nodeCount.
func newTestSite(t *testing.T, nodeCount int) *testSite {
	t.Parallel()
	return newAdditionalSite(t, nodeCount)
}

// newAdditionalSite is newTestSite for a test that is already parallel.
func newAdditionalSite(t *testing.T, nodeCount int) *testSite {
	site := &testSite{
		t: t, network: transporttest.NewNetwork(t), topology: newTestTopology(nodeCount), shardCount: testShardCount,
		disks: map[ids.NodeID]*vfs.MemFS{}, nodes: map[ids.NodeID]*testNode{}, recoveries: map[ids.NodeID]*fakeRecovery{},
		checkFileAudit: func(*Manager) bool { return true },
	}
	for node := range site.topology {
		site.disks[node] = vfs.NewCrashableMem()
	}
	t.Cleanup(func() { site.crashNodes(site.getAllNodes()...) })
	return site
}

func newTestTopology(nodeCount int) placement.Topology {
	topology := placement.Topology{}
	for index := range nodeCount {
		topology[ids.NewNodeID(ids.SiteA, uint16(index+1))] = placement.Location{}
	}
	return topology
}

func newTestRoster(topology placement.Topology) *membership.Roster {
	roster := new(membership.Roster)
	for _, node := range placement.GetSortedNodes(topology) {
		roster.Nodes = append(roster.Nodes, config.Node{ID: node, Rack: topology[node].Rack})
	}
	return roster
}

// reportCopiedFiles describes a node that has no files to copy.
func reportCopiedFiles(manager *Manager) (progress []placement.FileProgress) {
	for index, group := range manager.GetMap().GetFilePlacement().Groups {
		progress = append(progress, placement.FileProgress{Group: ids.FileGroup(index), Version: group.Version, IsCurrent: true, CopiedFrom: group.GetMembers()})
	}
	return progress
}

// startHealthySite returns a bootstrapped site in which every shard holds a value.
func startHealthySite(t *testing.T, nodeCount int) *testSite {
	site := newTestSite(t, nodeCount)
	site.startNodes(site.getAllNodes()...)
	site.waitUntilHealthy()
	site.writeValue()
	return site
}

func (s *testSite) getAllNodes() []ids.NodeID { return placement.GetSortedNodes(s.topology) }

// startNodes does not wait for admission.
func (s *testSite) startNodes(nodes ...ids.NodeID) {
	for _, id := range nodes {
		node, endpoint := &testNode{started: make(chan struct{})}, s.network.StartTransport(id)
		require.NoError(s.t, endpoint.GetClusterVersion().RaiseVersion(clusterversion.Current))
		var err error
		node.db, err = multiraft.OpenDB(s.disks[id], "records", multiraft.DefaultCacheBytes)
		require.NoError(s.t, err)
		members, err := membership.Open(vfs.Default, &config.Cluster{ID: "test", Nodes: newTestRoster(s.topology).Nodes})
		require.NoError(s.t, err)
		node.monitor = liveness.New(liveness.Options{Transport: endpoint, SiteNodes: s.getAllNodes()})
		members.Subscribe(func() { node.monitor.SetNodes(members.GetNodeIDs(ids.SiteA), nil) })
		node.manager, err = New(Options{
			Transport: endpoint, DB: node.db, Liveness: node.monitor,
			Recovery: s.getRecovery(id), GetShardTrust: func(ids.Shard) ShardTrust { return ShardComplete },
			GetFileProgress: func(bool) []placement.FileProgress { return reportCopiedFiles(node.manager) },
			IsPeerComplete:  func() bool { return false },
			CheckFileAudit:  func(time.Time) bool { return s.checkFileAudit(node.manager) },
			ClusterID:       "test", Members: members, ShardCount: s.shardCount, ReplaceAfter: s.replaceAfter, ReadOnlyMarkerPath: s.readOnlyMarkerPath, FileGracePeriod: s.fileGracePeriod,
		})
		require.NoError(s.t, err)
		node.host, err = multiraft.NewHost(multiraft.Options{
			DB: node.db, FS: s.disks[id], SnapshotDirectory: "snapshots", Transport: endpoint, NewStateMachine: node.newStateMachine,
			IsUp: node.monitor.IsUp, ReportFailure: node.monitor.ReportFailure,
			CopyToQuarantine: s.getRecovery(id).CopyToQuarantine, OnQuarantineRequest: node.manager.NotifyQuarantineRequest,
			IsQuarantined: func(multiraft.GroupID, uint64, multiraft.Member) bool { return false },
			OnFatal:       func(err error) { s.t.Errorf("node %s: %v", id, err) },
		})
		require.NoError(s.t, err)
		node.monitor.Subscribe(node.host.NotifyLivenessChanged)
		s.nodes[id] = node
		go func() {
			defer close(node.started)
			if node.startErr = node.manager.Start(context.Background(), node.host); node.startErr == nil {
				node.monitor.SetReady()
			}
		}()
	}
}

func (n *testNode) newStateMachine(group *multiraft.Group) multiraft.StateMachine {
	if group.GetID() == GroupID {
		return n.manager.NewStateMachine(group)
	}
	return &valueSet{group: group}
}

func (n *testNode) isAdmitted() bool {
	select {
	case <-n.started:
		return n.startErr == nil
	default:
		return false
	}
}

// crashNodes cuts the power of those of nodes that run.
func (s *testSite) crashNodes(nodes ...ids.NodeID) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(id ids.NodeID) bool { return s.nodes[id] == nil })
	for _, id := range nodes {
		_ = s.nodes[id].manager.options.Transport.Close() // The network closes it first at the end of a test.
	}
	for _, id := range nodes {
		s.disks[id] = s.copyDisk(id)
	}
	for _, id := range nodes {
		node := s.nodes[id]
		delete(s.nodes, id)
		node.manager.Close()
		<-node.started
		node.monitor.Close()
		node.host.Close()
		require.NoError(s.t, node.db.Close())
	}
}

func (s *testSite) copyDisk(node ids.NodeID) *vfs.MemFS {
	return s.disks[node].CrashClone(vfs.CrashCloneCfg{})
}

// wipeNodes crashes nodes and gives them empty disks.
func (s *testSite) wipeNodes(nodes ...ids.NodeID) {
	s.crashNodes(nodes...)
	for _, id := range nodes {
		s.disks[id] = vfs.NewCrashableMem()
	}
}

// waitUntil repeats check until it returns nil.
func (s *testSite) waitUntil(check func() error) {
	s.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("timeout after %s: %v", testTimeout, err)
		}
	}
}

func (s *testSite) waitUntilAdmitted(nodes ...ids.NodeID) {
	s.t.Helper()
	for _, id := range nodes {
		select {
		case <-s.nodes[id].started:
			require.NoError(s.t, s.nodes[id].startErr)
		case <-time.After(testTimeout):
			s.t.Fatalf("node %s was not admitted within %s", id, testTimeout)
		}
	}
}

// requireNotAdmitted waits for longer than fullSurveyTimeout.
func (s *testSite) requireNotAdmitted(nodes ...ids.NodeID) {
	s.t.Helper()
	time.Sleep(fullSurveyTimeout * 3 / 2)
	for _, id := range nodes {
		require.False(s.t, s.nodes[id].isAdmitted(), "node %s", id)
		require.Nil(s.t, s.nodes[id].manager.GetMap())
	}
}

// getRecord returns the newest map of any running node.
func (s *testSite) getRecord() (newest *MapRecord) {
	for _, node := range s.nodes {
		if record := node.manager.cache.getRecord(); record.GetVersion() > newest.GetVersion() {
			newest = record
		}
	}
	return newest
}

// findLeader returns 0 and nil if no running node leads the group.
func (s *testSite) findLeader(id multiraft.GroupID) (ids.NodeID, *multiraft.Group) {
	for nodeID, node := range s.nodes {
		if group := node.host.GetGroup(id); node.isAdmitted() && group != nil && group.GetLeader() == nodeID {
			return nodeID, group
		}
	}
	return 0, nil
}

// waitUntilHealthy waits until all running nodes have one map, and every group is exactly as it lists.
func (s *testSite) waitUntilHealthy() {
	s.t.Helper()
	s.waitUntil(s.checkHealth)
}

func (s *testSite) checkHealth() error {
	record := s.getRecord()
	for id, node := range s.nodes {
		if !node.isAdmitted() || node.manager.reconciledVersion.Load() != record.GetVersion() {
			return fmt.Errorf("node %s is not admitted with map version %#x", id, record.GetVersion())
		}
		if count := node.manager.CountUnderReplicated(s.t.Context()); count != 0 {
			return fmt.Errorf("node %s leads %d under-replicated groups", id, count)
		}
	}
	for id, target := range record.iterateGroups() {
		_, leader := s.findLeader(id)
		if leader == nil {
			return fmt.Errorf("group %d has no leader: %v", id, target)
		}
		status, err := leader.GetStatus(s.t.Context())
		if err != nil || !isFullyReplicated(target, status) || len(status.Learners) > 0 {
			return errors.Join(err, fmt.Errorf("group %d has status %+v, expected %v", id, status, target))
		}
	}
	return nil
}

// writeValue commits a new value in every shard.
func (s *testSite) writeValue() {
	s.t.Helper()
	value := fmt.Sprintf("value-%d", len(s.acknowledged))
	for shard := range multiraft.GroupID(s.shardCount) {
		s.waitUntil(func() error {
			id, leader := s.findLeader(shard)
			if leader == nil {
				s.wakeGroup(shard)
				return fmt.Errorf("shard %d has no leader", shard)
			}
			if s.nodes[id].hasValue(leader, value) {
				return nil
			}
			leader.Do(func() { leader.GetStateMachine().(*valueSet).proposeValue(value) })
			return fmt.Errorf("leader %s of shard %d has not committed %q", id, shard, value)
		})
	}
	s.acknowledged = append(s.acknowledged, value)
}

func (s *testSite) wakeGroup(id multiraft.GroupID) {
	for _, node := range s.nodes {
		if group := node.host.GetGroup(id); node.isAdmitted() && group != nil {
			group.Wake()
		}
	}
}

// requireValues waits until the running replicas of each shard have all acknowledged values, except
// that those of emptyShards must have none.
func (s *testSite) requireValues(emptyShards ...multiraft.GroupID) {
	s.t.Helper()
	s.waitUntil(func() error {
		for shard := range multiraft.GroupID(s.shardCount) {
			for _, id := range s.getRecord().Shards[shard].getNodes() {
				node := s.nodes[id]
				if node == nil {
					continue
				}
				group, isExpected := node.host.GetGroup(shard), !slices.Contains(emptyShards, shard)
				for _, value := range s.acknowledged {
					if group == nil || node.hasValue(group, value) != isExpected {
						return fmt.Errorf("presence of %q in shard %d on node %s is not %t", value, shard, id, isExpected)
					}
				}
			}
		}
		return nil
	})
}

func (n *testNode) hasValue(group *multiraft.Group, value string) bool {
	_, closer, err := n.db.Get(slices.Concat(group.GetKeyPrefix(), []byte(value)))
	return err == nil && closer.Close() == nil
}

// valueSet is a shard that stores each command as a key.
type valueSet struct {
	group    *multiraft.Group
	isLeader bool
}

func (v *valueSet) proposeValue(value string) {
	if v.isLeader {
		v.group.Propose([]byte(value))
	}
}

func (v *valueSet) Apply(batch *pebble.Batch, command []byte) {
	_ = batch.Set(slices.Concat(v.group.GetKeyPrefix(), command), nil, nil) // Only an indexed batch can fail.
}
func (v *valueSet) SetLeader(isLeader bool) { v.isLeader = isLeader }
func (v *valueSet) Restore()                {}
func (v *valueSet) Flush()                  {}
func (v *valueSet) Close()                  {}

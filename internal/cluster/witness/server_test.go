package witness

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/net/transport/transporttest"
)

const (
	testShardCount = 64
	waitTimeout    = 15 * time.Second
	pollInterval   = 10 * time.Millisecond
)

// testSite is a site of one node that leads every shard.
type testSite struct {
	*Client
	db           *pebble.DB
	detachNumber atomic.Uint64
}

type testCluster struct {
	t       *testing.T
	network *transporttest.Network
	a, b    *testSite
	// stopWitness returns the result of RunServer.
	stopWitness func() error
}

// startSites starts the sites before the witness exists.
func startSites(t *testing.T) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, network: transporttest.NewNetwork(t), a: &testSite{}, b: &testSite{}}
	require.NoError(t, c.network.StartTransport(ids.Witness).Close())
	for node, site := range map[ids.NodeID]*testSite{a1: c.a, b1: c.b} {
		var err error
		site.db, err = pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, site.db.Close()) })
		c.startClient(node, site)
	}
	return c
}

func (c *testCluster) startClient(node ids.NodeID, site *testSite) {
	var err error
	site.Client, err = NewClient(ClientOptions{
		Transport: c.network.StartTransport(node), DB: site.db, ShardCount: testShardCount, SetSilent: func(bool) {}, SetPeerHeard: func(bool) {},
		GetReport: func(_ ids.Shard, _ uint64, done func(failover.Report)) {
			done(failover.Report{DetachNumber: site.detachNumber.Load()})
		},
	})
	require.NoError(c.t, err)
	c.t.Cleanup(site.Close)
}

func (c *testCluster) startWitness(fileSystem vfs.FS) {
	network, results := c.network.StartTransport(ids.Witness), make(chan error, 1)
	ctx, cancel := context.WithCancel(c.t.Context())
	go func() {
		results <- RunServer(ctx, ServerOptions{
			Transport: network, FS: fileSystem, Directory: testDirectory, ClusterID: testClusterID,
			Nodes: []ids.NodeID{a1, b1}, ShardCount: testShardCount,
		})
	}()
	c.stopWitness = sync.OnceValue(func() error {
		cancel()
		defer network.Close()
		return <-results
	})
}

func (c *testCluster) waitUntilRecovered(sites ...*testSite) {
	for _, site := range sites {
		require.Eventually(c.t, func() bool { return site.IsReachable() && !site.IsRecovering() }, waitTimeout, pollInterval)
	}
}

func (s *testSite) requestTakeover() failover.GrantKind {
	s.detachNumber.Store(1)
	grants := make(chan failover.Grant, 1)
	s.RequestGrant(failover.GrantRequest{DetachNumber: 1, WantsTakeover: true}, func(grant failover.Grant) { grants <- grant })
	return (<-grants).Kind
}

func (c *testCluster) waitForGrant(site *testSite, expected failover.GrantKind) {
	require.Eventually(c.t, func() bool { return site.requestTakeover() == expected }, waitTimeout, pollInterval)
}

func (c *testCluster) requireNoGrant(site *testSite) {
	require.Eventually(c.t, site.IsReachable, waitTimeout, pollInterval)
	for end := time.Now().Add(reconnectTicks*tickInterval + time.Second); time.Now().Before(end); time.Sleep(pollInterval) {
		require.Equal(c.t, failover.GrantNone, site.requestTakeover())
	}
}

// confirmDisk returns the first result that is not retryable.
func (c *testCluster) confirmDisk(site *testSite) (err error) {
	require.Eventually(c.t, func() bool {
		err = site.ConfirmDisk(c.t.Context(), false)
		return !problem.HasCode(err, problem.Unavailable)
	}, waitTimeout, 10*pollInterval)
	return err
}

func (c *testCluster) queryGrants(site *testSite) (state failover.GrantState) {
	results := make(chan error, 1)
	QueryGrants(site.options.Transport, 0, func(received failover.GrantState, err error) {
		state = received
		results <- err
	})
	require.NoError(c.t, <-results)
	require.NotZero(c.t, state.QueryNumber)
	state.QueryNumber = 0 // It depends on the time.
	return state
}

func copyDurableFiles(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

func TestWitnessAppearsLateAndHandsOffOnlyAGoneSite(t *testing.T) {
	c := startSites(t)
	require.False(t, c.a.IsReachable())
	require.Equal(t, failover.GrantNone, c.a.requestTakeover())
	c.startWitness(vfs.NewMem())
	c.waitUntilRecovered(c.a, c.b)
	c.waitForGrant(c.a, failover.GrantSolo)
	c.b.Close()
	c.waitForGrant(c.a, failover.GrantTakeover)
	require.Equal(t, failover.GrantNone, c.b.requestTakeover(), "closed client")
	require.NoError(t, c.stopWitness())
	require.Eventually(t, func() bool { return !c.a.IsReachable() }, waitTimeout, pollInterval)
}

func TestGrantSurvivesPowerLoss(t *testing.T) {
	c, disk := startSites(t), vfs.NewCrashableMem()
	c.startWitness(disk)
	c.waitUntilRecovered(c.a, c.b)
	c.b.Close()
	c.waitForGrant(c.a, failover.GrantTakeover)
	crashed := copyDurableFiles(disk)
	c.a.Close()
	require.NoError(t, c.stopWitness())
	c.startWitness(crashed)
	c.startClient(b1, c.b)
	require.NoError(t, c.confirmDisk(c.b))
	c.waitUntilRecovered(c.b)
	require.Equal(t, failover.GrantState{Granted: [2]uint64{1, 0}, Takeover: [2]uint64{1, 0}, Trust: failover.TrustConfirmed}, c.queryGrants(c.b))
	require.Equal(t, failover.GrantNone, c.b.requestTakeover())
}

func TestRestartedWitnessHandsOffWithOneSiteOnlyOnceConfirmed(t *testing.T) {
	c, disk := startSites(t), vfs.NewMem()
	c.startWitness(disk)
	c.waitUntilRecovered(c.a, c.b)
	require.NoError(t, c.stopWitness())
	c.b.Close()
	c.startWitness(disk)
	c.requireNoGrant(c.a)
	require.Equal(t, failover.TrustDisk, c.queryGrants(c.a).Trust)
	require.NoError(t, c.confirmDisk(c.a))
	c.waitForGrant(c.a, failover.GrantTakeover)
}

func TestWipedOrOldWitnessNeedsBothSites(t *testing.T) {
	for _, name := range []string{"wiped", "old"} {
		t.Run(name, func(t *testing.T) {
			c, disk := startSites(t), vfs.NewCrashableMem()
			c.startWitness(disk)
			c.waitUntilRecovered(c.a, c.b)
			replacement := copyDurableFiles(disk)
			if name == "wiped" {
				replacement = vfs.NewMem()
			}
			c.waitForGrant(c.a, failover.GrantSolo)
			require.NoError(t, c.stopWitness())
			c.b.Close()
			c.a.Close() // The evidence must come from the node's disk.
			c.startClient(a1, c.a)
			c.startWitness(replacement)
			require.True(t, problem.HasCode(c.confirmDisk(c.a), problem.InvalidTransition))
			require.Equal(t, failover.TrustNone, c.queryGrants(c.a).Trust)
			c.requireNoGrant(c.a)
			require.True(t, c.a.IsRecovering())
			c.startClient(b1, c.b)
			c.waitUntilRecovered(c.a, c.b)
			require.Equal(t, failover.GrantNone, c.b.requestTakeover(), "site a may hold a takeover")
			c.waitForGrant(c.a, failover.GrantSolo)
		})
	}
}

func TestClientDropsStateOfReplacedWitness(t *testing.T) {
	c := startSites(t)
	c.startWitness(vfs.NewMem())
	c.waitUntilRecovered(c.a, c.b)
	c.b.Close() // Without heartbeats, only the end of the connection can change its state.
	require.NoError(t, c.stopWitness())
	require.Eventually(t, func() bool { return !c.a.IsReachable() && !c.b.IsReachable() }, waitTimeout, pollInterval)
	c.startWitness(vfs.NewMem())
	require.Eventually(t, c.a.IsReachable, waitTimeout, pollInterval)
	require.True(t, c.a.IsRecovering())
}

func TestRepliesWaitForOneSharedSave(t *testing.T) {
	c := startSites(t)
	var renameCount atomic.Int32
	var diskLock sync.Mutex
	c.startWitness(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename {
			diskLock.Lock()
			defer diskLock.Unlock()
			renameCount.Add(1)
		}
		return nil
	})))
	c.waitUntilRecovered(c.a, c.b)
	diskLock.Lock()
	require.Equal(t, failover.GrantNone, c.a.requestTakeover(), "the disk is stalled")
	renameCount.Store(0)
	grants := make(chan failover.Grant, testShardCount)
	for shard := range ids.Shard(testShardCount) {
		c.a.RequestGrant(failover.GrantRequest{Shard: shard, DetachNumber: 1}, func(grant failover.Grant) { grants <- grant })
	}
	diskLock.Unlock()
	for range testShardCount {
		require.Equal(t, failover.GrantSolo, (<-grants).Kind)
	}
	require.Less(t, int(renameCount.Load()), testShardCount/4)
}

func TestFailedSaveStopsWitness(t *testing.T) {
	c := startSites(t)
	var isFailing atomic.Bool
	c.startWitness(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSync {
			return errorfs.ErrInjected
		}
		return nil
	})))
	c.waitUntilRecovered(c.a, c.b)
	isFailing.Store(true)
	require.Equal(t, failover.GrantNone, c.a.requestTakeover())
	require.ErrorIs(t, c.stopWitness(), errorfs.ErrInjected)
}

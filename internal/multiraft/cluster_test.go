package multiraft

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/wal"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

const (
	node1, node2, node3, node4 ids.NodeID = 1, 2, 3, 4

	testGeneration = 7
	testTimeout    = 20 * time.Second
)

var threeNodes = []ids.NodeID{node1, node2, node3}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})))
	// The tests mostly wait for timers, so the default of one test per core is too few on small machines.
	if err := flag.Set("test.parallel", "6"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func waitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		require.True(tb, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// process is one run of a node.
type process struct {
	node      ids.NodeID
	memory    *vfs.MemFS
	db        *pebble.DB
	log       *wal.Log
	transport *transport.Transport
	host      *Host

	// beforeOperation may delay or fail an operation of the file system.
	beforeOperation      atomic.Pointer[func(errorfs.Op) error]
	skipsWALSync         atomic.Bool
	hasCrashed           atomic.Bool
	refusesData          atomic.Bool
	refusalCount         atomic.Int64
	cloneMutex           sync.Mutex
	crashOnce            sync.Once
	stopOnce             sync.Once
	quarantinedCopyCount atomic.Int64
	// firstDivergedCount is the command count from which this process has another digest, or 0.
	firstDivergedCount atomic.Int64
	// hasServed is set once a state machine of this process has become a leader.
	hasServed atomic.Bool
	// crashImage is the disk as the crash left it.
	crashImage *vfs.MemFS
}

// processFS turns the fsync of WAL files into a no-op on demand.
type processFS struct {
	vfs.FS
	process *process
}

// Link excludes CrashClone, with which MemFS.Link deadlocks because it takes a read lock twice.
func (fs processFS) Link(oldName, newName string) error {
	fs.process.cloneMutex.Lock()
	defer fs.process.cloneMutex.Unlock()
	return fs.FS.Link(oldName, newName)
}

type syncSkippingFile struct {
	vfs.File
	isSkipping *atomic.Bool
}

func (fs processFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return syncSkippingFile{file, &fs.process.skipsWALSync}, nil
}

func (f syncSkippingFile) SyncData() error { return f.Sync() }

func (f syncSkippingFile) Sync() error {
	if f.isSkipping.Load() {
		return nil
	}
	return f.File.Sync()
}

func isWALSync(operation errorfs.Op) bool {
	return (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(operation.Path, ".log")
}

func (p *process) setOperationHook(hook func(errorfs.Op) error) { p.beforeOperation.Store(&hook) }

// crash cuts the process off and takes the image of its disk. Its goroutines run on until stop.
func (p *process) crash(config vfs.CrashCloneCfg) {
	p.crashOnce.Do(func() {
		p.hasCrashed.Store(true)
		_ = p.transport.Close()
		p.cloneMutex.Lock()
		defer p.cloneMutex.Unlock()
		p.crashImage = p.memory.CrashClone(config)
	})
}

// messageFilter reports whether a message is delivered.
type messageFilter func(from, to ids.NodeID, message *WireMessage) bool

type cluster struct {
	tb                 testing.TB
	network            *transporttest.Network
	retainedLogEntries uint64
	usesLog            bool
	onFatal            func(error)
	filter             atomic.Pointer[messageFilter]
	messageCount       atomic.Int64
	commandNumber      atomic.Int64
	// isolatedNode is the id of the node whose Options.IsIsolated is true, or 0.
	isolatedNode atomic.Uint32

	mutex     sync.Mutex
	processes map[ids.NodeID]*process
	isDown    map[ids.NodeID]bool
	histories map[GroupID]*history
}

// newCluster starts nodes. It fails the test at the end if a history has a violation.
func newCluster(tb testing.TB, retainedLogEntries uint64, nodes ...ids.NodeID) *cluster {
	c := &cluster{
		tb: tb, network: transporttest.NewNetwork(tb), retainedLogEntries: retainedLogEntries, usesLog: true, onFatal: func(err error) { tb.Error(err) },
		processes: map[ids.NodeID]*process{}, isDown: map[ids.NodeID]bool{}, histories: map[GroupID]*history{},
	}
	c.setFilter(nil)
	tb.Cleanup(func() {
		for _, running := range c.listProcesses() {
			c.stopNode(running.node)
		}
		assert.Empty(tb, c.takeViolations())
	})
	for _, node := range nodes {
		c.startNode(node, vfs.NewCrashableMem())
	}
	return c
}

// newRunningCluster returns three nodes with group 0, which node1 leads and has written to.
func newRunningCluster(t *testing.T, retainedLogEntries uint64) *cluster {
	t.Parallel()
	return newSerialRunningCluster(t, retainedLogEntries)
}

// newSerialRunningCluster is for tests that copy megabytes. Under the race detector those stall the
// whole process for longer than an election timeout, which would disturb parallel tests.
func newSerialRunningCluster(t *testing.T, retainedLogEntries uint64) *cluster {
	c := newCluster(t, retainedLogEntries, threeNodes...)
	c.createGroup(0, threeNodes...)
	c.moveLeadership(0, node1)
	c.commitCommands(0, 1)
	return c
}

func (c *cluster) takeViolations() (violations []string) {
	c.mutex.Lock()
	histories := slices.Collect(maps.Values(c.histories))
	c.mutex.Unlock()
	for _, h := range histories {
		h.mutex.Lock()
		violations, h.violations = append(violations, h.violations...), nil
		h.mutex.Unlock()
	}
	return violations[:min(len(violations), 10)]
}

func (c *cluster) getHistory(id GroupID) *history {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.histories[id] == nil {
		c.histories[id] = &history{}
	}
	return c.histories[id]
}

func (c *cluster) getProcess(node ids.NodeID) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[node]
}

func (c *cluster) listProcesses() []*process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.processes))
}

func (c *cluster) getGroup(node ids.NodeID, id GroupID) *Group {
	return c.getProcess(node).host.GetGroup(id)
}

func openTestLog(tb testing.TB, fs vfs.FS, path string) *wal.Log {
	log, err := wal.Open(wal.Options{FS: fs, Path: path, Streams: []wal.StreamID{wal.StreamRaft}})
	require.NoError(tb, err)
	return log
}

// openNode returns a process whose host has not started.
func (c *cluster) openNode(node ids.NodeID, memory *vfs.MemFS) *process {
	p := &process{node: node, memory: memory, transport: c.network.StartTransport(node)}
	p.setOperationHook(func(errorfs.Op) error { return nil })
	fs := errorfs.Wrap(processFS{memory, p}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		return (*p.beforeOperation.Load())(operation)
	}))
	var err error
	p.db, err = OpenDB(fs, "records", DefaultCacheBytes)
	require.NoError(c.tb, err)
	if c.usesLog {
		p.log = openTestLog(c.tb, fs, "commit.log")
	}
	p.host, err = NewHost(Options{
		DB: p.db, Log: p.log, FS: fs, SnapshotDirectory: "snapshots", Transport: p.transport, RetainedLogEntries: c.retainedLogEntries,
		NewStateMachine: func(group *Group) StateMachine {
			return &listMachine{group: group, process: p, history: c.getHistory(group.GetID())}
		},
		IsUp: func(other ids.NodeID) bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return !c.isDown[other]
		},
		IsIsolated:    func() bool { return ids.NodeID(c.isolatedNode.Load()) == node },
		ReportFailure: func(ids.NodeID) {},
		CopyToQuarantine: func(GroupID, string) error {
			p.quarantinedCopyCount.Add(1)
			return nil
		},
		IsQuarantined:       func(GroupID, uint64, Member) bool { return p.quarantinedCopyCount.Load() > 0 },
		OnQuarantineRequest: func() {},
		CanStoreCommand:     func(GroupID, []byte) bool { return p.admitData() },
		CanStoreSnapshot:    func(GroupID) bool { return p.admitData() },
		OnFatal:             func(err error) { c.onFatal(fmt.Errorf("node %s: %w", node, err)) },
	})
	require.NoError(c.tb, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.processes[node] = p
	return p
}

func (c *cluster) startNode(node ids.NodeID, memory *vfs.MemFS) {
	c.startHost(node, c.openNode(node, memory))
}

func (c *cluster) startHost(node ids.NodeID, p *process) {
	require.NoError(c.tb, p.host.startWithFrameHandler(func(request *transport.Request) {
		var frame WireFrame
		assert.NoError(c.tb, frame.UnmarshalVT(request.Payload))
		c.messageCount.Add(int64(len(frame.Messages)))
		frame.Messages = slices.DeleteFunc(frame.Messages, func(message *WireMessage) bool {
			return !(*c.filter.Load())(request.From, node, message)
		})
		request.Payload, _ = frame.MarshalVT()
		p.host.handleFrame(request)
	}))
}

// stopNode crashes a node, unless it has crashed already, and returns its disk.
func (c *cluster) stopNode(node ids.NodeID) *vfs.MemFS {
	p := c.getProcess(node)
	p.crash(vfs.CrashCloneCfg{})
	p.stopOnce.Do(func() {
		p.setOperationHook(func(errorfs.Op) error { return nil })
		p.host.Close()
		assert.NoError(c.tb, p.log.Close())
		assert.NoError(c.tb, p.db.Close())
	})
	return p.crashImage
}

func (c *cluster) restartNode(node ids.NodeID) { c.startNode(node, c.stopNode(node)) }

// setDown changes what liveness reports about node, and nothing else.
func (c *cluster) setDown(node ids.NodeID, isDown bool) {
	c.mutex.Lock()
	c.isDown[node] = isDown
	c.mutex.Unlock()
	for _, p := range c.listProcesses() {
		p.host.NotifyLivenessChanged()
	}
}

// setFilter delivers all messages if filter is nil.
func (c *cluster) setFilter(filter messageFilter) {
	if filter == nil {
		filter = func(_, _ ids.NodeID, _ *WireMessage) bool { return true }
	}
	c.filter.Store(&filter)
}

func (c *cluster) isolateNode(node ids.NodeID) {
	c.setFilter(func(from, to ids.NodeID, _ *WireMessage) bool { return from != node && to != node })
}

func (c *cluster) createGroup(id GroupID, nodes ...ids.NodeID) {
	var members []Member
	for _, node := range nodes {
		members = append(members, Member{node, 1})
	}
	for _, member := range members {
		require.NoError(c.tb, c.getProcess(member.Node).host.CreateReplica(id, testGeneration, member, members))
	}
}

// inspectMachine returns the result of function, or the zero value if the replica does not run.
func inspectMachine[T any](c *cluster, node ids.NodeID, id GroupID, function func(*listMachine) T) (result T) {
	if group := c.getGroup(node, id); group != nil && !c.getProcess(node).hasCrashed.Load() {
		result, _ = callGroup(context.Background(), group, func() (T, error) { return function(group.GetStateMachine().(*listMachine)), nil })
	}
	return result
}

func (c *cluster) isLeader(node ids.NodeID, id GroupID) bool {
	return inspectMachine(c, node, id, func(m *listMachine) bool { return m.isLeader })
}

// waitForLeader returns one of nodes that leads group 0.
func (c *cluster) waitForLeader(nodes ...ids.NodeID) ids.NodeID {
	c.tb.Helper()
	index := -1
	waitUntil(c.tb, fmt.Sprintf("one of %v leads", nodes), func() bool {
		index = slices.IndexFunc(nodes, func(node ids.NodeID) bool { return c.isLeader(node, 0) })
		return index >= 0
	})
	return nodes[index]
}

func (c *cluster) moveLeadership(id GroupID, target ids.NodeID) {
	c.tb.Helper()
	waitUntil(c.tb, fmt.Sprintf("%s leads group %d", target, id), func() bool {
		for _, p := range c.listProcesses() {
			if group := p.host.GetGroup(id); group != nil {
				group.TransferLeadership(target)
			}
		}
		return c.isLeader(target, id)
	})
}

// startProposal returns a channel that reports whether the command applied while node was leader.
func (c *cluster) startProposal(node ids.NodeID, id GroupID, command []byte) <-chan bool {
	result, group := make(chan bool, 1), c.getGroup(node, id)
	if group == nil || !group.Do(func() {
		group.GetStateMachine().(*listMachine).propose(command, func(isApplied bool) { result <- isApplied })
	}) {
		result <- false
	}
	return result
}

// newCommand returns a unique command of at least size bytes.
func (c *cluster) newCommand(size int) []byte {
	return fmt.Appendf(make([]byte, size), "%d", c.commandNumber.Add(1))
}

func (c *cluster) commitCommand(id GroupID, command []byte) {
	c.tb.Helper()
	waitUntil(c.tb, "a command applies", func() bool {
		return slices.ContainsFunc(c.listProcesses(), func(p *process) bool {
			select {
			case isApplied := <-c.startProposal(p.node, id, command):
				return isApplied && !p.hasCrashed.Load()
			case <-time.After(testTimeout):
				return false
			}
		})
	})
}

func (c *cluster) commitCommands(id GroupID, count int) {
	c.tb.Helper()
	for range count {
		c.commitCommand(id, c.newCommand(100))
	}
}

// waitForReplicas waits until nodes have applied every command that any replica has ever applied.
func (c *cluster) waitForReplicas(id GroupID, nodes ...ids.NodeID) {
	c.tb.Helper()
	for _, node := range nodes {
		waitUntil(c.tb, fmt.Sprintf("%s has applied all commands of group %d", node, id), func() bool {
			return inspectMachine(c, node, id, func(m *listMachine) int { return m.commandCount }) == c.getHistory(id).getCommandCount()
		})
	}
}

// waitForQuiescence waits until no running host has a timer, and no message has arrived for three ticks.
func (c *cluster) waitForQuiescence() {
	c.tb.Helper()
	waitUntil(c.tb, "all groups are quiescent", func() bool {
		messageCount := c.messageCount.Load()
		time.Sleep(3 * tickInterval)
		return messageCount == c.messageCount.Load() && !slices.ContainsFunc(c.listProcesses(), func(p *process) bool {
			p.host.ticker.mutex.Lock()
			defer p.host.ticker.mutex.Unlock()
			return p.host.ticker.isScheduled && !p.hasCrashed.Load()
		})
	})
}

func skipQuarantine(uint64) string { return "" }

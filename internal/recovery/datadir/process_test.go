package datadir

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/wal"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport/transporttest"
)

const (
	groupCount  = 2
	nameLength  = 12
	testTimeout = 30 * time.Second
)

var seedCount = flag.Uint64("seeds", 1, "number of seeds of the randomized tests")

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.NewTextHandler(io.Discard, nil)))
	m.Run()
}

// setMachine stores each command under its name, which is its first nameLength bytes.
type setMachine struct {
	group *multiraft.Group
	// events has an element for becoming the leader, and then one per applied command.
	events   chan struct{}
	isLeader bool
}

func (*setMachine) Restore() {}
func (*setMachine) Flush()   {}
func (*setMachine) Close()   {}

func (m *setMachine) SetLeader(isLeader bool) {
	if m.isLeader = isLeader; isLeader {
		m.events <- struct{}{}
	}
}

func (m *setMachine) Apply(batch *pebble.Batch, command []byte) {
	_ = batch.Set(append(bytes.Clone(m.group.GetKeyPrefix()), command[:nameLength]...), command, nil)
	m.SetLeader(m.isLeader)
}

// packStore counts the replayed records of the packs' stream.
type packStore struct{ replayedCount int }

func (*packStore) Checkpoint() error { return nil }

func (s *packStore) Replay(payloads [][]byte) error {
	s.replayedCount = len(payloads)
	return nil
}

// process is a node whose groups have no other member.
type process struct {
	*Directory
	t         *testing.T
	host      *multiraft.Host
	transport io.Closer
	packs     packStore
	events    [groupCount + 1]chan struct{}
	failures  chan error
	stopOnce  sync.Once
}

func newOptions(fileSystem vfs.FS, path string) Options {
	return Options{FS: fileSystem, Path: path, ClusterID: "one", Node: 1, CheckIdentity: func(*pebble.DB) error { return nil }}
}

// openProcess replays the write-ahead log, and starts the groups if isRunning.
func openProcess(t *testing.T, options Options, isRunning bool) *process {
	t.Helper()
	p := &process{t: t, failures: make(chan error, 100)}
	options.OnLoss = func(err error) { p.failures <- err }
	options.OnFatal = options.OnLoss
	var err error
	p.Directory, err = Open(options)
	require.NoError(t, err)
	require.NoError(t, p.Log.OpenStream(wal.StreamPack, &p.packs))
	hostOptions := multiraft.Options{
		DB: p.DB, Log: p.Log, FS: options.FS, SnapshotDirectory: options.getPath("snapshots"), OnFatal: options.OnFatal,
		IsUp: func(ids.NodeID) bool { return true }, ReportFailure: func(ids.NodeID) {},
		NewStateMachine: func(group *multiraft.Group) multiraft.StateMachine {
			p.events[group.GetID()] = make(chan struct{}, 1)
			return &setMachine{group: group, events: p.events[group.GetID()]}
		},
	}
	hostOptions.Transport = transporttest.NewNetwork(t).StartTransport(options.Node)
	p.transport = hostOptions.Transport
	p.host, err = multiraft.NewHost(hostOptions)
	require.NoError(t, err)
	if isRunning {
		t.Cleanup(p.stop)
		p.startGroups()
	}
	return p
}

func (p *process) startGroups() {
	require.NoError(p.t, p.host.Start())
	self := multiraft.Member{Node: p.options.Node, Incarnation: 1}
	for group := range multiraft.GroupID(groupCount) {
		require.NoError(p.t, p.host.CreateReplica(group, 1, self, []multiraft.Member{self}))
		receiveValue(p.t, p.events[group])
	}
}

func receiveValue[Value any](t *testing.T, values chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no value within %s", testTimeout)
	}
	return value
}

func (p *process) stop() {
	p.stopOnce.Do(func() {
		p.host.Close()
		require.NoError(p.t, errors.Join(p.Close(), p.transport.Close()))
	})
}

// commitCommands returns the names of count acknowledged commands. A name starts with the node's cluster and number.
func (p *process) commitCommands(random *rand.Rand, count, maxSize int) (names []string) {
	for range count {
		command := fmt.Appendf(nil, "%s%d%08x", p.options.ClusterID, uint32(p.options.Node), random.Uint32())
		for range random.IntN(maxSize) {
			command = append(command, byte(random.Uint32()))
		}
		group := p.host.GetGroup(multiraft.GroupID(random.IntN(groupCount)))
		group.Do(func() { group.Propose(command) })
		receiveValue(p.t, p.events[group.GetID()])
		names = append(names, string(command[:nameLength]))
	}
	return names
}

// commitToDB is commitCommands for commands that have reached Pebble's log, which the removal of a replica forces.
func (p *process) commitToDB(random *rand.Rand) (names []string) {
	names = p.commitCommands(random, 10, 4000)
	require.NoError(p.t, p.host.CreateReplica(groupCount, 1, multiraft.Member{Node: p.options.Node}, nil))
	require.NoError(p.t, p.host.RemoveReplica(groupCount, nil))
	return names
}

// readNames adds the names of a replica's applied and logged commands to names.
func readNames(reader multiraft.ReplicaReader, names map[string]bool) error {
	addName := func(command []byte) bool {
		names[string(command[:nameLength])] = true
		return true
	}
	return errors.Join(reader.Scan(nil, nil, func(_, value []byte) bool { return addName(value) }), reader.ScanCommands(addName))
}

// outcome is what a start makes of a directory.
type outcome struct {
	isQuarantined bool
	// lostCount counts the acknowledged commands that not even the quarantine has.
	lostCount       int
	packRecordCount int
}

// restartProcess requires that the node either runs with all acknowledged commands, or runs empty and has
// a damaged disk in its quarantine. Neither may have a command of another node.
func restartProcess(t *testing.T, options Options, acknowledged []string, description string) (result outcome) {
	t.Helper()
	p := openProcess(t, options, false)
	defer p.stop()
	names := map[string]bool{}
	for group := range multiraft.GroupID(groupCount) {
		require.NoError(t, readNames(multiraft.NewReplicaReader(multiraft.NewKeyScanner(p.DB), group), names), description)
	}
	if result.isQuarantined = p.Quarantine.HasUnreadableDisk() || len(p.Quarantine.ListReplicas()) > 0; result.isQuarantined {
		require.Empty(t, names, description)
		require.Empty(t, p.host.ListGroups(), description)
		require.True(t, p.Quarantine.HasUnreadableDisk() || len(p.Quarantine.ListReplicas()) >= groupCount, description)
	}
	for _, replica := range p.Quarantine.ListReplicas() {
		require.True(t, replica.IsDamaged, description)
		reader, err := p.Quarantine.OpenReplica(replica)
		require.NoError(t, err, description)
		_ = readNames(reader.ReplicaReader, names)
		require.NoError(t, reader.Close(), description)
	}
	for name := range names {
		require.Equal(t, "one1", name[:4], description)
	}
	for _, name := range acknowledged {
		if !names[name] {
			result.lostCount++
		}
	}
	require.True(t, result.isQuarantined || result.lostCount == 0, "%s: the loss of %d commands was not detected", description, result.lostCount)
	result.packRecordCount = p.packs.replayedCount
	return result
}

func requireIntact(t *testing.T, options Options, acknowledged []string, description string) {
	t.Helper()
	if restartProcess(t, options, acknowledged, description).isQuarantined {
		source, _ := atomicfile.ReadFile(options.FS, options.getPath("quarantine", "000001", "quarantine.json"))
		require.Fail(t, "an intact disk was quarantined", "%s: %.400s", description, source)
	}
}

package multiraft

import (
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport/transporttest"
)

const (
	benchmarkGroupCount   = 12
	benchmarkProposalSize = 400
)

// storeMachine stores each proposal under a random key. Like a shard, it proposes one command per Flush.
type storeMachine struct {
	group    *Group
	isLeader bool
	batch    []byte
	// onApplied gets the number of each proposal that applies at the leader.
	onApplied func(number uint64)
}

func (m *storeMachine) Restore()                {}
func (m *storeMachine) Close()                  {}
func (m *storeMachine) SetLeader(isLeader bool) { m.isLeader = isLeader }

func (m *storeMachine) Apply(batch *pebble.Batch, command []byte) {
	for proposal := range slices.Chunk(command, benchmarkProposalSize) {
		if err := batch.Set(append(m.group.GetKeyPrefix(), proposal[8:24]...), proposal, nil); err != nil {
			panic(err)
		}
		if m.isLeader {
			m.onApplied(binary.BigEndian.Uint64(proposal))
		}
	}
}

func (m *storeMachine) Flush() {
	if len(m.batch) > 0 {
		m.group.Propose(m.batch)
		m.batch = nil
	}
}

// startBenchmarkHosts starts three hosts on the real disk, and returns them with each group's leader.
func startBenchmarkHosts(b *testing.B, onApplied func(uint64)) (hosts []*Host, leaders []*Group) {
	network := transporttest.NewNetwork(b)
	for _, node := range threeNodes {
		directory := b.TempDir()
		db, err := OpenDB(vfs.Default, filepath.Join(directory, "records"), DefaultCacheBytes)
		require.NoError(b, err)
		host, err := NewHost(Options{
			DB: db, FS: vfs.Default, SnapshotDirectory: filepath.Join(directory, "snapshots"), Transport: network.StartTransport(node),
			NewStateMachine: func(group *Group) StateMachine { return &storeMachine{group: group, onApplied: onApplied} },
			IsUp:            func(ids.NodeID) bool { return true }, ReportFailure: func(ids.NodeID) {}, OnFatal: func(err error) { b.Error(err) },
			Log: openTestLog(b, vfs.Default, filepath.Join(directory, "commit.log")),
		})
		require.NoError(b, err)
		require.NoError(b, host.Start())
		b.Cleanup(func() {
			host.Close()
			require.NoError(b, db.Close())
		})
		hosts = append(hosts, host)
	}
	for id := range GroupID(benchmarkGroupCount) {
		var members []Member
		for i := range threeNodes {
			members = append(members, Member{threeNodes[(int(id)+i)%len(threeNodes)], 1})
		}
		for i, host := range hosts {
			require.NoError(b, host.CreateReplica(id, testGeneration, Member{threeNodes[i], 1}, members))
		}
		leader := hosts[int(id)%len(hosts)].GetGroup(id)
		waitUntil(b, "the first member leads", func() bool {
			status, err := leader.GetStatus(b.Context())
			return err == nil && status.IsLeader
		})
		leaders = append(leaders, leader)
	}
	return hosts, leaders
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCommit proposes open-loop with Poisson arrivals, and measures from the intended start to the
// apply at the leader. The CPU time is that of all three hosts and the generator. Choose the number of
// proposals, for example: -bench Commit/rate=3000$ -benchtime 30000x.
func BenchmarkCommit(b *testing.B) {
	b.Run("rate=3000", func(b *testing.B) { measureCommits(b, 3000) })
	b.Run("rate=30000", func(b *testing.B) { measureCommits(b, 30000) })
}

func measureCommits(b *testing.B, proposalsPerSecond float64) {
	// An element holds the intended start time until the proposal has applied.
	latencies := make([]time.Duration, b.N)
	var outstanding sync.WaitGroup
	hosts, leaders := startBenchmarkHosts(b, func(number uint64) {
		latencies[number] = clock.ReadClock() - latencies[number]
		outstanding.Done()
	})
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	// The busiest group gets about a fifth of the proposals.
	groupIndexes := rand.NewZipf(random, 1.01, 3, benchmarkGroupCount-1)
	outstanding.Add(b.N)
	b.ReportAllocs()
	b.ResetTimer()
	startCPUTime, startSyncCount, dueTime := readCPUTime(b), hosts[0].GetDiskState().Counter, clock.ReadClock()
	for number := range b.N {
		dueTime += time.Duration(random.ExpFloat64() / proposalsPerSecond * float64(time.Second))
		time.Sleep(dueTime - clock.ReadClock())
		proposal := make([]byte, benchmarkProposalSize)
		_, _ = source.Read(proposal)
		binary.BigEndian.PutUint64(proposal, uint64(number))
		latencies[number] = dueTime
		leader := leaders[groupIndexes.Uint64()]
		leader.Do(func() {
			machine := leader.GetStateMachine().(*storeMachine)
			machine.batch = append(machine.batch, proposal...)
		})
	}
	outstanding.Wait()
	b.StopTimer()
	b.ReportMetric(float64((readCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(hosts[0].GetDiskState().Counter-startSyncCount)/b.Elapsed().Seconds(), "fsyncs/s/host")
	reportPercentiles(b, latencies)
}

func reportPercentiles(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, percent := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percent/100].Seconds()*1000, unit)
	}
}

// BenchmarkFailover measures from the crash of a leader that has just confirmed a read, which liveness
// reports after 100 ms, to the first command that its successor applies. Use -benchtime 30x.
func BenchmarkFailover(b *testing.B) {
	c := newCluster(b, 0, threeNodes...)
	c.createGroup(0, threeNodes...)
	var latencies []time.Duration
	for b.Loop() {
		leader := c.waitForLeader(threeNodes...)
		c.waitForConfirmation(leader)
		start := time.Now()
		c.stopNode(leader)
		time.Sleep(time.Until(start.Add(100 * time.Millisecond)))
		c.setDown(leader, true)
		c.commitCommands(0, 1)
		latencies = append(latencies, time.Since(start))
		c.restartNode(leader)
		c.setDown(leader, false)
		c.waitForReplicas(0, threeNodes...)
	}
	reportPercentiles(b, latencies)
}

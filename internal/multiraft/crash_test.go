package multiraft

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

var seedCount = flag.Uint64("seeds", 4, "number of seeds for each randomized test")

const (
	crashGroupCount = 3
	// crashRetainedLogEntries is so small that most unsynced suffixes of the WAL include a trim.
	crashRetainedLogEntries = 4
)

// runSeeds runs test for each seed. A seed fixes the faults, but not the order of goroutines.
func runSeeds(t *testing.T, test func(*testing.T, *rand.Rand)) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func newCrashConfig(random *rand.Rand) vfs.CrashCloneCfg {
	return vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 0, 50, 90, 100}[random.IntN(5)], RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}
}

func newCrashCluster(t *testing.T) *cluster {
	c := newCluster(t, crashRetainedLogEntries, threeNodes...)
	for id := range GroupID(crashGroupCount) {
		c.createGroup(id, threeNodes...)
		c.moveLeadership(id, threeNodes[id])
	}
	return c
}

// startLoad proposes to, and confirms the leadership of, every replica until stop is called.
func (c *cluster) startLoad() (stop func()) {
	var isStopping atomic.Bool
	var clients sync.WaitGroup
	for id := range GroupID(crashGroupCount) {
		for _, node := range threeNodes {
			clients.Go(func() {
				for ; !isStopping.Load(); time.Sleep(10 * time.Millisecond) {
					c.startProposal(node, id, c.newCommand(1500))
					c.startConfirmation(node, id)
				}
			})
		}
	}
	stop = sync.OnceFunc(func() {
		isStopping.Store(true)
		clients.Wait()
	})
	c.tb.Cleanup(stop)
	return stop
}

func (c *cluster) waitForProgress(commandCount int) {
	c.tb.Helper()
	for id := range GroupID(crashGroupCount) {
		expectedCount := c.getHistory(id).getCommandCount() + commandCount
		waitUntil(c.tb, fmt.Sprintf("group %d commits", id), func() bool { return c.getHistory(id).getCommandCount() >= expectedCount })
	}
}

// requireRecovery checks that every replica ends with all that any replica has applied.
func (c *cluster) requireRecovery() {
	c.tb.Helper()
	for id := range GroupID(crashGroupCount) {
		c.commitCommands(id, 1)
		c.waitForReplicas(id, threeNodes...)
	}
	c.waitForQuiescence()
}

// crashAtOperation crashes processes before one operation of the first one's file system: the one that
// follows skipCount others, counted from the first that satisfies isStart.
func crashAtOperation(random *rand.Rand, skipCount int, isStart func(errorfs.Op) bool, processes ...*process) {
	config := newCrashConfig(random)
	var operationCount atomic.Int64
	processes[0].setOperationHook(func(operation errorfs.Op) error {
		if (operationCount.Load() > 0 || isStart(operation)) && operationCount.Add(1) == int64(skipCount)+1 {
			for _, p := range processes {
				p.crash(config)
			}
		}
		return nil
	})
}

func (c *cluster) restartAfterCrash(processes ...*process) {
	c.tb.Helper()
	waitUntil(c.tb, "the crash has happened", processes[len(processes)-1].hasCrashed.Load)
	for _, p := range processes {
		c.restartNode(p.node)
	}
}

func TestCrashesLoseNoAppliedCommand(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		c := newCrashCluster(t)
		stopLoad := c.startLoad()
		for range 6 {
			var crashTargets []*process
			for _, index := range random.Perm(len(threeNodes))[:1+random.IntN(len(threeNodes))] {
				crashTargets = append(crashTargets, c.getProcess(threeNodes[index]))
			}
			crashAtOperation(random, random.IntN(40), func(errorfs.Op) bool { return true }, crashTargets...)
			c.restartAfterCrash(crashTargets...)
			c.waitForProgress(2)
		}
		stopLoad()
		c.requireRecovery()
	})
}

func TestCrashDuringSnapshotLosesNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		c := newCrashCluster(t)
		stopLoad := c.startLoad()
		for range 3 {
			node := threeNodes[random.IntN(len(threeNodes))]
			c.isolateNode(node)
			c.setDown(node, true)
			c.waitForProgress(3 * crashRetainedLogEntries)
			// Either while the tables are written, or from the link that starts their ingestion.
			startKind := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpLink, errorfs.OpLink}[random.IntN(3)]
			crashAtOperation(random, random.IntN(40), func(operation errorfs.Op) bool {
				return operation.Kind == startKind && strings.HasPrefix(operation.Path, "snapshots")
			}, c.getProcess(node))
			c.setFilter(nil)
			c.setDown(node, false)
			c.restartAfterCrash(c.getProcess(node))
			for id := range GroupID(crashGroupCount) {
				waitUntil(t, "the other voters have answered", func() bool {
					return inspectMachine(c, node, id, func(m *listMachine) bool { return !m.group.isSuspended() })
				})
			}
		}
		stopLoad()
		c.requireRecovery()
	})
}

func TestRandomNetworkFaultsKeepContracts(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		c := newCrashCluster(t)
		stopLoad := c.startLoad()
		for range 15 {
			node := threeNodes[random.IntN(len(threeNodes))]
			switch random.IntN(6) {
			case 0:
				c.isolateNode(node)
				c.setDown(node, true)
			case 1:
				c.setFilter(func(_, to ids.NodeID, _ *WireMessage) bool { return to != node })
			case 2:
				var messageCount atomic.Int64
				c.setFilter(func(_, _ ids.NodeID, _ *WireMessage) bool { return messageCount.Add(1)%5 != 0 })
			case 3:
				c.setDown(node, true)
			case 4:
				c.restartNode(node)
			}
			id := GroupID(random.IntN(crashGroupCount))
			for _, p := range c.listProcesses() {
				p.host.GetGroup(id).TransferLeadership(threeNodes[(int(node)+int(id))%len(threeNodes)])
			}
			time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			c.setFilter(nil)
			c.setDown(node, false)
		}
		stopLoad()
		c.requireRecovery()
	})
}

// Each round replaces a replica by an empty one on the same node, and restarts a node in between.
func TestMembershipChangesSurviveCrashes(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		c := newCrashCluster(t)
		stopLoad := c.startLoad()
		retryChange := func(change func(*Group, context.Context, Member) error, member Member) {
			waitUntil(t, "the membership change applies", func() bool {
				return change(c.getGroup(c.waitForLeader(threeNodes...), 0), t.Context(), member) == nil
			})
			if random.IntN(2) == 0 {
				crashTarget := c.getProcess(threeNodes[random.IntN(len(threeNodes))])
				crashTarget.crash(newCrashConfig(random))
				c.restartNode(crashTarget.node)
			}
		}
		for range 3 {
			node := threeNodes[random.IntN(len(threeNodes))]
			removed := c.getGroup(node, 0).GetSelf()
			added := Member{node, removed.Incarnation + 1}
			retryChange((*Group).AddLearner, added)
			retryChange((*Group).RemoveMember, removed)
			c.commitCommands(0, 1) // The remaining voters now know that they no longer need the removed one.
			require.NoError(t, c.getProcess(node).host.RemoveReplica(0, skipQuarantine))
			require.NoError(t, c.getProcess(node).host.CreateReplica(0, testGeneration, added, nil))
			retryChange((*Group).PromoteLearner, added)
		}
		stopLoad()
		c.requireRecovery()
	})
}

// The checks of the crash tests must notice a log that is not synced.
func TestCrashWithoutFsyncIsDetected(t *testing.T) {
	c := newRunningCluster(t, 0)
	for _, p := range c.listProcesses() {
		p.skipsWALSync.Store(true)
	}
	c.commitCommands(0, 5)
	for _, node := range threeNodes {
		c.stopNode(node)
	}
	for _, node := range threeNodes {
		c.restartNode(node)
	}
	c.commitCommands(0, 1)
	for _, node := range threeNodes {
		c.stopNode(node)
	}
	require.Contains(t, strings.Join(c.takeViolations(), "\n"), "replaced the applied command")
}

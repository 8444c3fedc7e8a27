package multiraft

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/disk/wal"
)

// All nodes lose power at once, after enough bytes that the write-ahead log reuses its segments. Only in
// the second round do commands exceed a record and sync the DB, which would hide a checkpoint that does not.
// The disk counter shows a loss at a single node, which the other replicas would hide.
func TestPowerLossAfterSegmentReuseKeepsEveryCommit(t *testing.T) {
	const minRoundBytes = 6 << 20
	for seed := range (*seedCount + 3) / 4 {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCrashCluster(t)
		stopLoad := c.startLoad()
		for _, maxSize := range []int{wal.MaxPayloadSize / 4, wal.MaxPayloadSize * 9 / 8, wal.MaxPayloadSize / 2} {
			for byteCount := 0; byteCount < minRoundBytes; {
				size := random.IntN(maxSize)
				c.commitCommand(GroupID(random.IntN(crashGroupCount)), c.newCommand(size))
				byteCount += size
			}
			var crashTargets []*process
			expected := map[*process]DiskState{}
			for _, node := range threeNodes {
				crashTargets = append(crashTargets, c.getProcess(node))
				expected[c.getProcess(node)] = c.getProcess(node).host.GetDiskState()
			}
			crashAtOperation(random, random.IntN(10), func(errorfs.Op) bool { return true }, crashTargets...)
			waitUntil(t, "the crash has happened", crashTargets[len(crashTargets)-1].hasCrashed.Load)
			for _, crashTarget := range crashTargets {
				// The second power loss follows the replay, which has replaced the log.
				c.openNode(crashTarget.node, c.stopNode(crashTarget.node)).crash(newCrashConfig(random))
				c.restartNode(crashTarget.node)
				actual := c.getProcess(crashTarget.node).host.GetDiskState()
				require.Equal(t, expected[crashTarget].StoreID, actual.StoreID, "seed %d: %s found a gap in its log", seed, crashTarget.node)
				require.GreaterOrEqual(t, actual.Counter, expected[crashTarget].Counter, "seed %d: %s lost a commit", seed, crashTarget.node)
			}
		}
		stopLoad()
		c.requireRecovery()
		for _, node := range threeNodes {
			c.stopNode(node)
		}
	}
}

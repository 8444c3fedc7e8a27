package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (p *process) admitData() bool {
	isRefused := p.refusesData.Load()
	if isRefused {
		p.refusalCount.Add(1)
	}
	return !isRefused
}

func TestFollowerStoresNothingWhileItRefusesAndThenCatchesUp(t *testing.T) {
	// With a retention of 1, the leader's log ends up too short for the follower.
	for name, retainedLogEntries := range map[string]uint64{"entries": 0, "snapshot": 1} {
		t.Run(name, func(t *testing.T) {
			c := newRunningCluster(t, retainedLogEntries)
			c.waitForReplicas(0, threeNodes...)
			follower, expectedCount := c.getProcess(node3), c.getHistory(0).getCommandCount()
			follower.refusesData.Store(true)
			c.commitCommands(0, 4*catchUpRetentionFactor)
			follower.refusalCount.Store(0)
			waitUntil(t, "the leader repeats its attempts", func() bool { return follower.refusalCount.Load() >= 5 })
			require.Equal(t, expectedCount, inspectMachine(c, node3, 0, func(m *listMachine) int { return m.commandCount }))

			follower.refusesData.Store(false)
			c.waitForReplicas(0, threeNodes...)
		})
	}
}

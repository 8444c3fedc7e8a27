package health

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
)

const spaceCheckInterval = 250 * time.Millisecond

// WatchDiskSpace votes against this node while isDiskFull returns true, so that nodes with space lead its shards.
func (m *Monitor) WatchDiskSpace(isDiskFull func() bool) {
	m.voteWhile(nodehealth.ReasonDiskFull, isDiskFull)
}

// listFullNodes returns those of members that vote with nodehealth.ReasonDiskFull, sorted.
func listFullNodes(members []ids.NodeID, ballots []ballot) (nodes []ids.NodeID) {
	for _, each := range ballots {
		if each.Vote.Reason == nodehealth.ReasonDiskFull && slices.Contains(members, each.Voter) {
			nodes = append(nodes, each.Voter)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// voteWhile votes against this node for reason while hasFault returns true.
func (m *Monitor) voteWhile(reason nodehealth.Reason, hasFault func() bool) {
	m.shared.startTask(func(ctx context.Context) {
		var backoff voteBackoff
		for clock.Sleep(ctx, spaceCheckInterval) == nil {
			if !hasFault() {
				continue
			}
			withdraw := m.votes.castVote(reason)
			for delay := backoff.startVote(clock.ReadClock()); clock.Sleep(ctx, delay) == nil && hasFault(); {
				delay = spaceCheckInterval
			}
			backoff.endVote(clock.ReadClock())
			withdraw()
		}
	})
}

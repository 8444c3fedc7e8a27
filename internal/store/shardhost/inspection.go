package shardhost

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/rollback"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

// countVoters takes a disk's verdict only for a voter that replicates, whose log the leader's is known to include.
func countVoters(status multiraft.GroupStatus, sources []shard.Source, getDiskEvidence func(ids.NodeID) (rollback.Verdict, bool), isUp func(ids.NodeID) bool) crosssite.VoterCounts {
	counts, verdictCounts := crosssite.VoterCounts{Total: len(status.Voters)}, map[rollback.Verdict]int{}
	for _, voter := range status.Voters {
		switch {
		case slices.Contains(status.Current, voter):
			verdict, mayLackLastWrites := getDiskEvidence(voter.Node)
			if verdictCounts[verdict]++; mayLackLastWrites && verdict >= rollback.ComparedByWitness {
				counts.MayLackLastWrites++
			} else if !mayLackLastWrites && verdict >= rollback.Stale {
				counts.HasLastWrites++
			}
		case slices.ContainsFunc(sources, func(source shard.Source) bool { return source.Node == voter.Node && !source.IsNodeDown }):
		case isUp(voter.Node):
			counts.Missing++
		default:
			counts.Missing, counts.Down = counts.Missing+1, counts.Down+1
		}
	}
	for _, source := range sources {
		if source.IsTailCopy {
			counts.TailCopies++
		}
	}
	counts.Unknown, counts.Behind, counts.Current = verdictCounts[rollback.Unknown], verdictCounts[rollback.Behind], verdictCounts[rollback.Current]
	counts.Stale, counts.ComparedByWitness = verdictCounts[rollback.Stale], verdictCounts[rollback.ComparedByWitness]
	counts.Compared = counts.ComparedByWitness + verdictCounts[rollback.Compared] + counts.Current
	return counts
}

// countComparedSources counts the voters that do not replicate, and whose own replica is a source from a compared disk.
func countComparedSources(status multiraft.GroupStatus, generation uint64, sources []shard.Source) (count int) {
	for _, voter := range status.Voters {
		if !slices.Contains(status.Current, voter) && slices.ContainsFunc(sources, func(source shard.Source) bool {
			isVoter := source.Generation == generation && source.Node == voter.Node && source.Incarnation == voter.Incarnation
			return isVoter && source.IsDiskCompared && !source.IsDamaged
		}) {
			count++
		}
	}
	return count
}

func summarizeSources(sources []shard.Source) (summary *crosssite.Sources, downNodes []ids.NodeID) {
	summary = &crosssite.Sources{}
	for _, source := range sources {
		if !source.IsMerged {
			summary.AddReplica(source.Protocol)
			summary.AddNode(source.Node)
		} else if source.IsNodeDown {
			downNodes = append(downNodes, source.Node)
		}
	}
	return summary, downNodes
}

package health

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
)

// priority orders the candidates of a site that has too many. The lowest comes first.
type priority int

const (
	priorityLostRoute priority = iota
	// A full node delays nothing until it has used half of its reserve.
	priorityFullDisk
	prioritySlow
	// A node without the witness delays nothing until the peer site fails.
	priorityLostWitness
)

var priorities = map[nodehealth.Reason]priority{
	nodehealth.ReasonSiteUnreachable: priorityLostRoute, nodehealth.ReasonPeerUnreachable: priorityLostRoute, nodehealth.ReasonDiskSlow: priorityLostRoute,
	nodehealth.ReasonWitnessUnreachable: priorityLostWitness, nodehealth.ReasonDiskFull: priorityFullDisk,
	nodehealth.ReasonSlowResponse: prioritySlow, nodehealth.ReasonSlowTransfer: prioritySlow, nodehealth.ReasonSlowSync: prioritySlow,
}

type vote struct {
	Reason nodehealth.Reason `json:"reason"`
	// StartTime is on the voter's wall clock, in microseconds. It only orders the candidates.
	StartTime int64 `json:"start_time"`
}

func compareVotes(a, b vote) int {
	return cmp.Or(cmp.Compare(priorities[a.Reason], priorities[b.Reason]), cmp.Compare(a.StartTime, b.StartTime), cmp.Compare(a.Reason, b.Reason))
}

// ballot holds the most urgent vote of a node against itself. Vote is zero after its withdrawal.
type ballot struct {
	Voter ids.NodeID `json:"voter"`
	Vote  vote       `json:"vote,omitzero"`
	// Sequence rises with each ballot of a process, and starts at its wall clock in microseconds.
	Sequence int64 `json:"sequence"`
}

// computeVerdicts returns the degraded ones among the members of one site. They are at most half of it, and the slow ones
// at most a third, rounded up, because the others take their load.
// The result does not depend on the order of ballots, so all nodes agree.
func computeVerdicts(members []ids.NodeID, ballots []ballot) map[ids.NodeID]nodehealth.Reason {
	ballots = slices.DeleteFunc(slices.Clone(ballots), func(each ballot) bool {
		_, isKnown := priorities[each.Vote.Reason]
		return !isKnown || !slices.Contains(members, each.Voter)
	})
	slices.SortFunc(ballots, func(a, b ballot) int { return cmp.Or(compareVotes(a.Vote, b.Vote), cmp.Compare(a.Voter, b.Voter)) })
	verdicts, slowCount := map[ids.NodeID]nodehealth.Reason{}, 0
	for _, each := range ballots {
		isSlow := priorities[each.Vote.Reason] == prioritySlow
		// If more than half have lost the peer site, it is gone.
		if len(verdicts) == len(members)/2 || isSlow && 3*slowCount >= len(members) {
			continue
		}
		if verdicts[each.Voter] = each.Vote.Reason; isSlow {
			slowCount++
		}
	}
	return verdicts
}

// selectNodes returns up to count of candidates, which it reorders. The choice is a rendezvous hash of key,
// so nodes with adjacent numbers, which may share a rack, do not depend on each other.
func selectNodes(key ids.NodeID, candidates []ids.NodeID, count int) []ids.NodeID {
	getRank := func(node ids.NodeID) uint64 { return xxh3.HashSeed(encodeUint32(uint32(node)), uint64(key)) }
	slices.SortFunc(candidates, func(a, b ids.NodeID) int { return cmp.Compare(getRank(a), getRank(b)) })
	return candidates[:min(count, len(candidates))]
}

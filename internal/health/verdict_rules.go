package health

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/ids"
)

const (
	// Each node has observerCount observers, of which voteQuorum must agree. A site of three has just enough.
	observerCount = 4
	voteQuorum    = 2
	// At most one node, or one in slowNodeDivisor, is degraded for slowness. More than that is overload.
	slowNodeDivisor = 10
	// Half of them may have ReasonSlowCalls, because the other nodes take their load.
	moderatelySlowNodeDivisor = 2 * slowNodeDivisor
)

// Reason says why a node is degraded. The values appear in the status and in messages.
type Reason string

// The observers of a node find the first four, and the node itself finds the others.
const (
	ReasonSlowResponse       Reason = "slow_response"
	ReasonSlowNetwork        Reason = "slow_network"
	ReasonSlowDisk           Reason = "slow_disk"
	ReasonSlowCalls          Reason = "slow_calls"
	ReasonSiteUnreachable    Reason = "site_unreachable"
	ReasonPeerUnreachable    Reason = "peer_unreachable"
	ReasonWitnessUnreachable Reason = "witness_unreachable"
)

// priority orders the candidates of a site that has too many. The lowest comes first.
type priority int

const (
	priorityLostRoute priority = iota
	prioritySlow
	priorityModeratelySlow
	// A node without the witness delays nothing until the peer site fails.
	priorityLostWitness
)

func (p priority) isSlow() bool { return p == prioritySlow || p == priorityModeratelySlow }

var priorities = map[Reason]priority{
	ReasonSiteUnreachable: priorityLostRoute, ReasonPeerUnreachable: priorityLostRoute,
	ReasonSlowResponse: prioritySlow, ReasonSlowNetwork: prioritySlow, ReasonSlowDisk: prioritySlow,
	ReasonSlowCalls: priorityModeratelySlow, ReasonWitnessUnreachable: priorityLostWitness,
}

type vote struct {
	Reason Reason `json:"reason"`
	// StartTime is on the voter's wall clock, in microseconds. It only orders the candidates.
	StartTime int64 `json:"start_time"`
}

func compareVotes(a, b vote) int {
	return cmp.Or(cmp.Compare(priorities[a.Reason], priorities[b.Reason]), cmp.Compare(a.StartTime, b.StartTime), cmp.Compare(a.Reason, b.Reason))
}

// ballot holds all current votes of one node.
type ballot struct {
	Voter ids.NodeID          `json:"voter"`
	Votes map[ids.NodeID]vote `json:"votes"`
	// Sequence rises with each ballot of a process, and starts at its wall clock in microseconds.
	Sequence int64 `json:"sequence"`
}

// findDecisiveVote returns the vote that makes node a candidate: its own, or the one that completed the quorum.
func findDecisiveVote(node ids.NodeID, ballots []ballot) (decisive vote, isFound bool) {
	var slowVotes, candidates []vote
	for _, each := range ballots {
		cast := each.Votes[node]
		switch level, isKnown := priorities[cast.Reason]; {
		case !isKnown:
		case level.isSlow() && each.Voter != node:
			slowVotes = append(slowVotes, cast)
		case !level.isSlow() && each.Voter == node:
			candidates = append(candidates, cast)
		}
	}
	if slices.SortFunc(slowVotes, compareVotes); len(slowVotes) >= voteQuorum {
		candidates = append(candidates, slowVotes[voteQuorum-1])
	}
	if len(candidates) == 0 {
		return vote{}, false
	}
	return slices.MinFunc(candidates, compareVotes), true
}

// slowNodeQuota counts the further nodes of a site that may be degraded for slowness.
type slowNodeQuota struct{ totalCount, moderateCount int }

func newSlowNodeQuota(memberCount int) *slowNodeQuota {
	return &slowNodeQuota{max(memberCount/slowNodeDivisor, 1), max(memberCount/moderatelySlowNodeDivisor, 1)}
}

// reserveVerdict reports whether the quota allows a further verdict for reason.
func (q *slowNodeQuota) reserveVerdict(reason Reason) bool {
	switch {
	case !priorities[reason].isSlow():
		return true
	case q.totalCount == 0 || reason == ReasonSlowCalls && q.moderateCount == 0:
		return false
	case reason == ReasonSlowCalls:
		q.moderateCount--
	}
	q.totalCount--
	return true
}

// computeVerdicts returns the degraded ones among the members of one site. They are at most half of it.
// The result does not depend on the order of ballots, so all nodes agree.
func computeVerdicts(members []ids.NodeID, ballots []ballot) map[ids.NodeID]Reason {
	ballots = slices.DeleteFunc(slices.Clone(ballots), func(each ballot) bool { return !slices.Contains(members, each.Voter) })
	candidates := map[ids.NodeID]vote{}
	for _, node := range members {
		if decisive, isFound := findDecisiveVote(node, ballots); isFound {
			candidates[node] = decisive
		}
	}
	verdicts, quota := map[ids.NodeID]Reason{}, newSlowNodeQuota(len(members))
	for _, node := range slices.SortedFunc(maps.Keys(candidates), func(a, b ids.NodeID) int {
		return cmp.Or(compareVotes(candidates[a], candidates[b]), cmp.Compare(a, b))
	}) {
		reason := candidates[node].Reason
		// If more than half have lost the peer site, it is gone.
		if quota.reserveVerdict(reason) && len(verdicts) < len(members)/2 {
			verdicts[node] = reason
		}
	}
	return verdicts
}

// selectNodes returns up to count of candidates, which it reorders. The choice is a rendezvous hash of key,
// so nodes with adjacent numbers, which may share a rack, do not judge each other.
func selectNodes(key ids.NodeID, candidates []ids.NodeID, count int) []ids.NodeID {
	getRank := func(node ids.NodeID) uint64 { return xxh3.HashSeed(encodeUint32(uint32(node)), uint64(key)) }
	slices.SortFunc(candidates, func(a, b ids.NodeID) int { return cmp.Compare(getRank(a), getRank(b)) })
	return candidates[:min(count, len(candidates))]
}

package blob

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

const (
	replicaCount = placement.FileCopyCount
	writeQuorum  = placement.FileWriteQuorum
	// maxListLength is the number of replicas and substitutes of a group.
	maxListLength = placement.FileNodeCount
)

func isReplica(list []ids.NodeID, node ids.NodeID) bool {
	return slices.Contains(placement.GetReplicas(list), node)
}

// answer is what a node or a site says about a file: its size, or one of the negative constants.
type answer int64

const (
	// answerAbsent means that the file is not held, and that no copy can have been lost.
	answerAbsent answer = -1
	// answerMissing means that the node lacks the file, but may have lost a copy that it acknowledged.
	answerMissing answer = -2
	// answerUnknown carries no information.
	answerUnknown answer = -3
	// answerOtherPlacement is answerUnknown from a node whose placement of the file differs from the sender's.
	answerOtherPlacement answer = -4
	// answerNotHot replaces the other negative answers of a site with an archive, to a read that excludes the archive.
	answerNotHot answer = -7
	// answerArchiveFailed means that a site has found no hot copy, and that its archive may hold the file but has not delivered it.
	answerArchiveFailed answer = -8
)

func (a answer) isHeld() bool { return a >= 0 }

// answerCounts accumulates the answers of the nodes of one list about one file.
type answerCounts struct {
	listLength  int
	holderCount int
	// absentCount counts answerAbsent, and lackingCount counts answerAbsent and answerMissing.
	absentCount, lackingCount int
	// negativeCount also counts answerUnknown.
	negativeCount int
	// size and holder are valid if holderCount is above 0. holder is the first to answer.
	size   int64
	holder ids.NodeID
	// disagreeingNode has answered answerOtherPlacement, or is 0.
	disagreeingNode ids.NodeID
	// evidence is set by modeExistence, for which holderCount counts only confirmed copies.
	evidence copyEvidence
}

func (c *answerCounts) addAnswer(node ids.NodeID, value answer) {
	if held, isDescription := decodeDescription(value); isDescription {
		value = c.evidence.addCopy(held, hasPendingProof(value))
	}
	if !value.isHeld() {
		c.negativeCount++
	}
	switch {
	case value.isHeld():
		if c.holderCount++; c.holderCount == 1 {
			c.size, c.holder = int64(value), node
		}
	case value == answerAbsent:
		c.absentCount++
		c.lackingCount++
	case value == answerMissing:
		c.lackingCount++
	case value == answerOtherPlacement:
		c.disagreeingNode = node
	}
}

func (c *answerCounts) isDurable() bool {
	return c.holderCount >= placement.GetFileWriteQuorum(c.listLength)
}

// isWorthFetching is false if the nodes were only too slow to answer. A fetch would add to their load.
func (c *answerCounts) isWorthFetching() bool { return c.negativeCount > 0 }

// coversWriteQuorums reports whether a durable file would be on a node that has answered: either the
// whole list has, or the nodes without an authoritative answer are too few to be a write quorum.
func coversWriteQuorums(listLength, answerCount, authoritativeCount int) bool {
	return listLength > 0 && (answerCount == listLength || listLength-authoritativeCount < placement.GetFileWriteQuorum(listLength))
}

// isAbsent reports whether the file is certainly not durable at the site, and no copy was found.
func (c *answerCounts) isAbsent() bool {
	return c.holderCount == 0 && coversWriteQuorums(c.listLength, c.lackingCount, c.absentCount)
}

// isAbsentFromLiveNodes is isAbsent without the need for authority, which a restarted node cannot regain while a member
// is down. The file may have been durable if its copies were on that member and on a node that has lost its own.
func (c *answerCounts) isAbsentFromLiveNodes(upCount int) bool {
	return c.holderCount == 0 && c.lackingCount >= upCount && coversWriteQuorums(c.listLength, c.lackingCount, c.lackingCount)
}

// nodeOrder is a group's list in order of preference.
type nodeOrder struct {
	nodes [placement.MaxFileMemberCount]ids.NodeID
	// nodes[:healthyCount] answer, nodes[healthyCount:upCount] are suspect, nodes[upCount:length] are down.
	// nodes[preferredCount:healthyCount] answer, but are degraded.
	preferredCount, healthyCount, upCount, length int
}

// getWriteTargetCount returns how many nodes get a write at once. A node that is down gets it only if
// there is no quorum without it.
func (o *nodeOrder) getWriteTargetCount() int {
	return min(max(o.upCount, writeQuorum), replicaCount, o.length)
}

package sitemap

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
)

type changeKind uint8

const (
	changeNone changeKind = iota
	changeAddLearner
	changePromoteLearner
	changeRemoveMember
)

type configurationChange struct {
	kind   changeKind
	member multiraft.Member
}

// planConfigurationChange returns the next step of the leader self towards the target of group.
//
// No step lowers the number of failures that the group survives. A voter that does not work is
// removed before its successor is promoted: with both as voters, the quorum would also require the
// successor. A voter that works is removed after that promotion, and only if a majority of the others works.
func planConfigurationChange(group *GroupRecord, self multiraft.Member, status multiraft.GroupStatus) configurationChange {
	members, target, listed := slices.Concat(status.Voters, status.Learners), convertToMembers(group.Replicas), group.getListedMembers()
	if slices.ContainsFunc(members, func(member multiraft.Member) bool { return member.Incarnation >= group.NextIncarnation }) {
		return configurationChange{} // An earlier leader had a newer map.
	}
	for _, member := range members {
		if !slices.Contains(listed, member) || !slices.Contains(target, member) && slices.Contains(status.Learners, member) {
			return configurationChange{changeRemoveMember, member}
		}
	}

	readyIndex := slices.IndexFunc(status.Learners, func(member multiraft.Member) bool { return slices.Contains(status.Current, member) })
	hasExcessVoter := len(status.Voters) > len(target)
	departing := slices.DeleteFunc(slices.Clone(status.Voters), func(member multiraft.Member) bool {
		return member == self || slices.Contains(target, member)
	})
	failedIndex := slices.IndexFunc(departing, func(member multiraft.Member) bool { return !slices.Contains(status.Current, member) })
	currentVoters := slices.DeleteFunc(slices.Clone(status.Voters), func(member multiraft.Member) bool { return !slices.Contains(status.Current, member) })
	switch {
	case failedIndex >= 0 && (hasExcessVoter || readyIndex >= 0 && len(status.Voters) == len(target)):
		return configurationChange{changeRemoveMember, departing[failedIndex]}
	case hasExcessVoter && len(departing) > 0 && isMajority(len(currentVoters)-1, len(status.Voters)-1):
		return configurationChange{changeRemoveMember, departing[0]}
	case readyIndex >= 0:
		return configurationChange{changePromoteLearner, status.Learners[readyIndex]}
	}
	for _, member := range target {
		if !slices.Contains(members, member) {
			return configurationChange{changeAddLearner, member}
		}
	}
	return configurationChange{}
}

// choosePreferredLeader returns the first target replica that is a current voter on a node that is not
// excluded, or 0. status must be the leader's.
func choosePreferredLeader(group *GroupRecord, status multiraft.GroupStatus, isExcluded func(ids.NodeID) bool) ids.NodeID {
	for _, member := range convertToMembers(group.Replicas) {
		if !isExcluded(member.Node) && slices.Contains(status.Voters, member) && slices.Contains(status.Current, member) {
			return member.Node
		}
	}
	return 0
}

// isFullyReplicated reports whether the group is stable and all its replicas are current voters.
// status must be the leader's.
func isFullyReplicated(group *GroupRecord, status multiraft.GroupStatus) bool {
	return group.State == GroupState_GROUP_STATE_STABLE && group.isTarget(status.Voters) &&
		countCommon(status.Voters, status.Current) == len(status.Voters)
}

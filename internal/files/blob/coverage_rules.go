package blob

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// A file group is covered if the site provably holds all its acknowledged files. The proof is a member's
// checkpoint: it held them when it compared with the peer site. Each later file is on a write quorum, so
// the checkpoint is valid until the tokens of a write quorum of the members have changed.

// groupSet is a bitmap of file groups.
type groupSet [ids.FileGroupCount / 8]byte

// decodeGroupSet takes missing bytes as zeros.
func decodeGroupSet(encoded []byte) (set groupSet) {
	copy(set[:], encoded)
	return set
}

func (s *groupSet) addGroup(group ids.FileGroup) { s[group/8] |= 1 << (group % 8) }

func (s *groupSet) hasGroup(group ids.FileGroup) bool { return s[group/8]&(1<<(group%8)) != 0 }

func (s *groupSet) listGroups() (groups []ids.FileGroup) {
	for group := range ids.FileGroup(ids.FileGroupCount) {
		if s.hasGroup(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// tokenMap maps an ids.NodeID to its token. A node that does not answer has token 0.
type tokenMap = map[uint32]uint64

func countChangedTokens(before, after tokenMap, nodes []ids.NodeID) (count int) {
	for _, node := range nodes {
		if before[uint32(node)] != after[uint32(node)] {
			count++
		}
	}
	return count
}

// hasLostWriteQuorum reports whether a move has taken a node with a changed token out of a group, and a write
// quorum of the earlier members has changed. Their files may not have been copied. A node that is joining again counts as taken out.
func hasLostWriteQuorum(checkpoint *coverageView, tokens tokenMap, files *placement.Files, group ids.FileGroup) bool {
	before, after := &checkpoint.files.Groups[group], &files.Groups[group]
	if before.Version == after.Version {
		return false
	}
	departed := slices.DeleteFunc(slices.Clone(before.GetMembers()), func(node ids.NodeID) bool { return isMember(after, node) && !isJoining(after, node) })
	return countChangedTokens(checkpoint.tokens, tokens, departed) > 0 && countChangedTokens(checkpoint.tokens, tokens, before.GetMembers()) >= writeQuorum
}

// coverageView is the immutable result of one collection of reports.
type coverageView struct {
	tokens tokenMap
	// files is the placement under which the view was computed.
	files          *placement.Files
	covered        groupSet
	uncoveredCount int
	// misplacedHolders maps a group to the nodes that hold files of it without being members.
	misplacedHolders map[ids.FileGroup][]ids.NodeID
	// hasMisplacedReport is false for a node that misplacedHolders may omit.
	hasMisplacedReport map[ids.NodeID]bool
}

func computeCoverage(reports map[ids.NodeID]*CoverageReport, files *placement.Files) *coverageView {
	view := &coverageView{tokens: tokenMap{}, files: files, misplacedHolders: map[ids.FileGroup][]ids.NodeID{}, hasMisplacedReport: map[ids.NodeID]bool{}}
	for node, report := range reports {
		view.tokens[uint32(node)] = report.Token
		view.hasMisplacedReport[node] = len(report.StrayGroups) > 0
		for _, group := range new(decodeGroupSet(report.StrayGroups)).listGroups() {
			view.misplacedHolders[group] = append(view.misplacedHolders[group], node)
		}
	}
	view.covered = view.findCoveredGroups(reports)
	view.uncoveredCount = ids.FileGroupCount - len(view.covered.listGroups())
	return view
}

func (v *coverageView) findCoveredGroups(reports map[ids.NodeID]*CoverageReport) (covered groupSet) {
	for node, report := range reports {
		for _, checkpoint := range report.Checkpoints {
			if report.Token == 0 || checkpoint.Tokens[uint32(node)] != report.Token {
				continue
			}
			for _, group := range new(decodeGroupSet(checkpoint.Groups)).listGroups() {
				members := v.files.Groups[group].GetMembers()
				if slices.Contains(members, node) && countChangedTokens(checkpoint.Tokens, v.tokens, members) < writeQuorum {
					covered.addGroup(group)
				}
			}
		}
	}
	return covered
}

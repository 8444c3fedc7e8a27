package blob

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// A file group is covered if the site provably holds all its acknowledged files. The proof is a member's
// certificate: it held them when it compared with the peer site. Each later file is on a write quorum, so
// the certificate is valid until the tokens of a write quorum of the members have changed.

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

// listWritableMembers returns the members of group that may have been sent writes.
func listWritableMembers(group *placement.FileGroup) []ids.NodeID {
	if len(group.Next) == 0 {
		return group.GetMembers()
	}
	return slices.DeleteFunc(slices.Clone(group.GetMembers()), func(node ids.NodeID) bool { return isJoining(group, node) })
}

// hasLostWriteQuorum reports whether a move has taken a node with a changed token out of a group, and a write
// quorum of the earlier members has changed. Their files may not have been copied. A node that is joining again counts as taken out.
func hasLostWriteQuorum(certificate *coverageView, tokens tokenMap, files *placement.Files, group ids.FileGroup) bool {
	before, after := &certificate.files.Groups[group], &files.Groups[group]
	if before.Version == after.Version {
		return false
	}
	departed := slices.DeleteFunc(slices.Clone(before.GetMembers()), func(node ids.NodeID) bool { return isMember(after, node) && !isJoining(after, node) })
	return countChangedTokens(certificate.tokens, tokens, departed) > 0 && countChangedTokens(certificate.tokens, tokens, before.GetMembers()) >= writeQuorum
}

// coverageView is the immutable result of one collection of reports.
type coverageView struct {
	tokens tokenMap
	// requestTime is when the reports were requested. Only refreshView sets it.
	requestTime time.Time
	// files is the placement under which the view was computed.
	files          *placement.Files
	covered        groupSet
	uncoveredCount int
	// exhaustive holds the groups with a valid exhaustive certificate.
	exhaustive groupSet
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
	view.covered = view.findCoveredGroups(reports, (*CoverageReport).GetCertificates, (*placement.FileGroup).GetMembers)
	view.exhaustive = view.findCoveredGroups(reports, (*CoverageReport).GetExhaustiveCertificates, listWritableMembers)
	view.uncoveredCount = ids.FileGroupCount - len(view.covered.listGroups())
	return view
}

func (v *coverageView) findCoveredGroups(
	reports map[ids.NodeID]*CoverageReport, getCertificates func(*CoverageReport) []*Certificate, listMembers func(*placement.FileGroup) []ids.NodeID,
) (covered groupSet) {
	for node, report := range reports {
		for _, certificate := range getCertificates(report) {
			if report.Token == 0 || certificate.Tokens[uint32(node)] != report.Token {
				continue
			}
			for _, group := range new(decodeGroupSet(certificate.Groups)).listGroups() {
				members := listMembers(&v.files.Groups[group])
				if slices.Contains(members, node) && countChangedTokens(certificate.Tokens, v.tokens, members) < writeQuorum {
					covered.addGroup(group)
				}
			}
		}
	}
	return covered
}

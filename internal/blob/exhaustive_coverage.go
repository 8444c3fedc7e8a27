package blob

import (
	"slices"
	"time"

	"serafin.example/store/internal/clusterversion"
	"serafin.example/store/internal/ids"
)

// A certificate covers only the peer site's live nodes. An exhaustive certificate also covers its absent ones, so only
// that lets the peer site do without them. A replica gets one from a comparison without a sourceGap, or from the replicas
// of its own site while one of theirs is valid. It is never stored and no removal at this site creates one: once a write
// quorum of a group has changed, nothing that happened meanwhile counts. See journal/bug-sites-vouch-for-each-other.md.

// sourceRetryInterval is the pause between the comparisons of a group that has no exhaustive certificate.
const sourceRetryInterval = time.Second

// sourceGap tells why a comparison may have missed files on the peer site's absent nodes.
type sourceGap uint8

const (
	gapNone sourceGap = iota
	// gapStoreLoss means that one holder of a file may be absent, and the other has lost its store.
	gapStoreLoss
	// gapAbsentQuorum means that all holders of a file may be absent.
	gapAbsentQuorum
)

func (x *GroupDifference) getSourceGap() sourceGap {
	switch {
	case x.AbsentCount >= writeQuorum:
		return gapAbsentQuorum
	case x.AbsentCount > 0 && x.AbsentCount+x.StoreLossCount >= writeQuorum:
		return gapStoreLoss
	default:
		return gapNone
	}
}

func (g *groupComparison) recordGap(difference *GroupDifference) {
	g.gap = max(g.gap, difference.getSourceGap())
}

func (v *coverageView) isExhaustive() bool {
	return len(v.exhaustive.listGroups()) == ids.FileGroupCount
}

func (c *Coverage) hasExhaustiveRules() bool {
	return c.service.options.Transport.GetClusterVersion().IsActive(clusterversion.FinalRules)
}

// recordCertificates takes the result of a complete comparison that began under view.
func (c *Coverage) recordCertificates(group ids.FileGroup, view *coverageView, gap sourceGap) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.certificates[group], c.sourceGaps[group] = view, gap; gap == gapNone {
		c.exhaustiveCertificates[group] = view
	}
}

func (c *Coverage) dropCertificates(group ids.FileGroup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.certificates[group], c.exhaustiveCertificates[group] = nil, nil
}

// renewExhaustiveCertificates issues certificates under the tokens of view for the groups that are exhaustive in view.
// It reports whether one is still outdated.
func (c *Coverage) renewExhaustiveCertificates(view *coverageView) (hasWork bool) {
	s := c.service
	for _, group := range view.exhaustive.listGroups() {
		state := s.groups.getState(group)
		members := state.placement.GetMembers()
		c.mutex.Lock()
		certificate := c.exhaustiveCertificates[group]
		c.mutex.Unlock()
		if !isReplica(state.list, s.self) || certificate != nil && countChangedTokens(certificate.tokens, view.tokens, members) == 0 {
			continue
		}
		// isCurrent ignores a member that has failed since view, whose files this node may lack.
		hasFailed := func(node ids.NodeID) bool { return view.tokens[uint32(node)] != 0 && !s.isUp(node) }
		if !s.groups.isCurrent(&state) || slices.ContainsFunc(members, hasFailed) || countChangedTokens(view.tokens, c.gate.view.Load().tokens, members) > 0 {
			hasWork = true
			continue
		}
		c.mutex.Lock()
		c.exhaustiveCertificates[group] = view
		c.mutex.Unlock()
	}
	return hasWork
}

// needsAbsentPeerNodesLocked reports whether this site is not in sync, because the peer site's absent nodes may have the only
// copies of files. A gapStoreLoss counts only with hasStoreLoss, since the restart of this site is otherwise no sign of a loss.
func (c *Coverage) needsAbsentPeerNodesLocked(view *coverageView, hasStoreLoss bool) bool {
	for group, gap := range &c.sourceGaps {
		if c.certificates[group] != nil && !view.exhaustive.hasGroup(ids.FileGroup(group)) && (gap == gapAbsentQuorum || gap == gapStoreLoss && hasStoreLoss) {
			return true
		}
	}
	return false
}

package blob

import (
	"context"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// While a write quorum of the peer site is absent, no comparison can replace an exhaustive certificate that has become invalid.
// So the replicas renew theirs after each change of a token, and planned stops, moves and removals wait for that renewal.

// runRenewals makes no calls, so the peer site cannot delay it. viewRefreshed signals each new view.
func (c *Coverage) runRenewals(ctx context.Context, viewRefreshed <-chan struct{}) {
	for ctx.Err() == nil {
		c.waitForWork(ctx, c.renewExhaustiveCertificates(c.view.Load()), viewRefreshed, routineInterval)
	}
}

// renewExhaustiveCertificates issues certificates under the tokens and the placement of view for the groups that are
// exhaustive in view. It reports whether one has to be retried.
func (c *Coverage) renewExhaustiveCertificates(view *coverageView) (hasWork bool) {
	s := c.service
	if view.tokens[uint32(s.self)] == 0 {
		return false
	}
	// isCurrent ignores a member that has failed since view, whose files this node may lack.
	hasFailed := func(node ids.NodeID) bool { return view.tokens[uint32(node)] != 0 && !s.isUp(node) }
	for _, group := range view.exhaustive.listGroups() {
		state := s.groups.getState(group)
		if !isReplica(state.list, s.self) {
			continue
		}
		members := state.placement.GetMembers()
		if !s.groups.isCurrent(&state) || slices.ContainsFunc(members, hasFailed) || countChangedTokens(view.tokens, c.gate.view.Load().tokens, members) > 0 {
			hasWork = true
			continue
		}
		c.mutex.Lock()
		c.setExhaustiveCertificateLocked(group, view)
		c.mutex.Unlock()
	}
	return hasWork
}

// isRenewalPending reports whether the announced move of group must wait for a renewal on this replica. Without any certificate,
// successive moves could replace all its holders. Without the token of a live joining node, that would count as changed after the switch.
func (c *Coverage) isRenewalPending(group ids.FileGroup, state *groupState) bool {
	s, view := c.service, c.view.Load()
	if len(state.placement.Next) == 0 || !view.exhaustive.hasGroup(group) || view.tokens[uint32(s.self)] == 0 || !isReplica(state.list, s.self) {
		return false
	}
	certificate, tokens := c.getExhaustiveCertificate(group), c.gate.view.Load().tokens
	return certificate == nil || slices.ContainsFunc(state.placement.Next, func(node ids.NodeID) bool {
		token := tokens[uint32(node)]
		return isJoining(state.placement, node) && s.isUp(node) && (token == 0 || certificate.tokens[uint32(node)] != token)
	})
}

// CountPendingRenewals asks every live node of the site, and returns the number of file groups that could lose their
// last valid exhaustive certificate if node stopped now.
func (c *Coverage) CountPendingRenewals(ctx context.Context, node ids.NodeID) (groupCount int) {
	s := c.service
	if !s.isUp(node) {
		return 0
	}
	reports, files := c.collectReports(ctx), s.options.GetPlacement()
	if report := reports[node]; report != nil && report.Token == 0 {
		return 0 // The stop changes no token.
	}
	before := computeCoverage(reports, files)
	// The token of such a member is unknown, or is about to change.
	lacksToken := func(member ids.NodeID) bool { return s.isUp(member) && before.tokens[uint32(member)] == 0 }
	delete(reports, node)
	if !slices.ContainsFunc(files.Groups, func(group placement.FileGroup) bool { return isMember(&group, node) }) {
		excludeCertificatesWithMember(reports, node)
	}
	after := computeCoverage(reports, files)
	for group := range ids.FileGroup(ids.FileGroupCount) {
		members := files.Groups[group].GetMembers()
		if slices.Contains(members, node) && slices.ContainsFunc(members, lacksToken) || before.exhaustive.hasGroup(group) && !after.exhaustive.hasGroup(group) {
			groupCount++
		}
	}
	return groupCount
}

// excludeCertificatesWithMember removes the exhaustive certificates from before the last move of node, for which
// hasLostWriteQuorum counts its stop.
func excludeCertificatesWithMember(reports map[ids.NodeID]*CoverageReport, node ids.NodeID) {
	for _, report := range reports {
		report.ExhaustiveCertificates = slices.DeleteFunc(report.ExhaustiveCertificates, func(certificate *Certificate) bool {
			return slices.Contains(certificate.Members, uint32(node))
		})
	}
}

// addMembers sets Members in the result of encodeCertificates.
func (t *certificateTable) addMembers(certificates []*Certificate) {
	for _, certificate := range certificates {
		for _, group := range new(decodeGroupSet(certificate.Groups)).listGroups() {
			for _, member := range t[group].files.Groups[group].GetMembers() {
				if !slices.Contains(certificate.Members, uint32(member)) {
					certificate.Members = append(certificate.Members, uint32(member))
				}
			}
		}
	}
}

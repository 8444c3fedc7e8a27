package blob

import (
	"context"
	"maps"
	"slices"

	"serafin.example/store/internal/ids"
)

// While a write quorum of the peer site is absent, no comparison can replace an exhaustive certificate that has become invalid.
// So the replicas renew theirs after each change of a token, and planned stops and moves wait for that renewal.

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

// isRenewalPending reports whether this replica has yet to renew its certificate under the token of a live node that is
// joining group. After the switch, each such node would count as changed.
func (c *Coverage) isRenewalPending(group ids.FileGroup, state *groupState) bool {
	s, view := c.service, c.view.Load()
	if !view.exhaustive.hasGroup(group) || view.tokens[uint32(s.self)] == 0 || !isReplica(state.list, s.self) {
		return false
	}
	certificate, tokens := c.getExhaustiveCertificate(group), c.gate.view.Load().tokens
	return slices.ContainsFunc(state.placement.Next, func(node ids.NodeID) bool {
		token := tokens[uint32(node)]
		return isJoining(state.placement, node) && s.isUp(node) && (certificate == nil || token == 0 || certificate.tokens[uint32(node)] != token)
	})
}

// CountPendingRenewals asks every live node of the site, and returns the number of file groups that could lose their
// last valid exhaustive certificate if node stopped now.
func (c *Coverage) CountPendingRenewals(ctx context.Context, node ids.NodeID) (groupCount int) {
	s := c.service
	if !c.hasExhaustiveRules() || !s.isUp(node) {
		return 0
	}
	reports, files := c.collectReports(ctx), s.options.GetPlacement()
	if report := reports[node]; report != nil && report.Token == 0 {
		return 0 // The stop changes no token.
	}
	// The token of such a member is unknown, or is about to change.
	lacksToken := func(member ids.NodeID) bool { return s.isUp(member) && reports[member].GetToken() == 0 }
	before, remainingReports := computeCoverage(reports, files), maps.Clone(reports)
	delete(remainingReports, node)
	after := computeCoverage(remainingReports, files)
	for group := range ids.FileGroup(ids.FileGroupCount) {
		members := files.Groups[group].GetMembers()
		if slices.Contains(members, node) && (slices.ContainsFunc(members, lacksToken) || before.exhaustive.hasGroup(group) && !after.exhaustive.hasGroup(group)) {
			groupCount++
		}
	}
	return groupCount
}

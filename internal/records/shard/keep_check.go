package shard

import (
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/domain/failover"
)

// The site can be paused after any answer to a takeoverCheck, and only a grant excludes a later Takeover. So the leader that
// proposes a Detach which keeps creates reveals that decision only once the witness has answered its request for the grant.
// Until then it answers no create, reports no kept position and ingests nothing, and can therefore still abandon them.
// A later leader cannot know that, and keeps them.

type keepCheck struct {
	// mirrorPosition is from the proposal. If it changes, an earlier command may have ingested a Takeover.
	mirrorPosition             uint64
	isGrantRefused, isQuerying bool
	isTakenOver                bool
}

// startKeepCheck precedes the proposal of a Detach that keeps its creates.
func (c *failoverController) startKeepCheck() {
	if c.peer.isGone() && c.machine.options.IsWitnessResponsive != nil && !c.isWitnessSilent() && c.machine.isVersionActive(clusterversion.CorrectedRules) {
		c.keepCheck = &keepCheck{mirrorPosition: c.protocol.MirrorPosition}
	}
}

// mayAbandonCreates reports whether the kept creates, and those that would follow the Detach, are still undecided.
func (c *failoverController) mayAbandonCreates() bool {
	return c.keepCheck != nil && c.keepCheck.mirrorPosition == c.protocol.MirrorPosition
}

// advanceKeepCheck runs while no transition is proposed, and reports whether the check goes on.
func (c *failoverController) advanceKeepCheck() bool {
	check := c.keepCheck
	switch {
	case check == nil:
		return false
	case !c.mayAbandonCreates() || !c.protocol.IsDetached || c.grant.Kind != failover.GrantNone || !check.isTakenOver && c.isWitnessSilent():
		c.endKeepCheck()
		return false
	case check.isTakenOver:
		c.operations.failCreates()
		c.isProposing = true
		c.proposer.proposeCommand(&Command{Transition: &Transition{AbandonsCreates: true}}, func(*outcome) {
			c.isProposing = false
			c.operations.failCreates()
			c.endKeepCheck()
		})
	case !check.isGrantRefused:
		c.requestGrant()
	case !check.isQuerying:
		c.queryTakeover(check)
	}
	c.isDue(c.now.Add(retryDelay)) // No event announces that the witness has become silent.
	return true
}

// queryTakeover finds out why the witness has refused the grant.
func (c *failoverController) queryTakeover(check *keepCheck) {
	check.isQuerying = true
	c.environment.QueryGrants(func(grants failover.GrantState, err error) {
		if c.isStopped || c.keepCheck != check {
			return
		}
		if check.isTakenOver = err == nil && c.lacksTakeover(grants); !check.isTakenOver {
			c.endKeepCheck()
		}
	})
}

// lacksTakeover reports whether grants shows a Takeover that this detached site has not ingested. With an open mirror
// it may have ingested one, which bars every later Detach if it is doubtful. Only a new one names the open Detach.
func (c *failoverController) lacksTakeover(grants failover.GrantState) bool {
	peer := c.machine.getPeerSite()
	return grants.Takeover[peer] > c.protocol.Closed && (!c.protocol.IsMirrorOpen || grants.BarredBy[peer] >= c.protocol.DetachNumber)
}

func (c *failoverController) endKeepCheck() {
	c.keepCheck = nil
	c.operations.resumeParkedOperations()
	c.isDue(c.now.Add(time.Millisecond)) // The operations that wait for finality have had their turn in this flush.
}

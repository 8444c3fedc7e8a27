package shard

import (
	"time"

	"serafin.example/store/internal/domain/failover"
)

// takeoverCheck is the query to the witness that precedes a Detach which would keep creates. If this site was
// paused, the peer may have taken over and accepted the repeats of those creates.
type takeoverCheck struct {
	// goneTime identifies the verdict for which the query was sent.
	goneTime            time.Time
	isDone, isTakenOver bool
}

// getTakeoverCheck returns nil unless a query was sent for the current verdict.
func (c *failoverController) getTakeoverCheck() *takeoverCheck {
	if c.takeoverCheck == nil || !c.takeoverCheck.goneTime.Equal(c.peer.goneTime) {
		return nil
	}
	return c.takeoverCheck
}

// awaitsTakeoverCheck is false with an open mirror, because the witness may then report a Takeover that this site has ingested.
func (c *failoverController) awaitsTakeoverCheck() bool {
	if !c.peer.isGone() || c.protocol.IsDetached || c.protocol.IsMirrorOpen {
		return false
	}
	check, isWitnessResponsive := c.getTakeoverCheck(), c.machine.options.IsWitnessResponsive
	return (check == nil || !check.isDone) && isWitnessResponsive != nil && isWitnessResponsive()
}

func (c *failoverController) hasWitnessReportedTakeover() bool {
	check := c.getTakeoverCheck()
	return check != nil && check.isTakenOver
}

// startTakeoverCheck sends one query per verdict. After an error the Detach keeps its creates.
func (c *failoverController) startTakeoverCheck() {
	if c.getTakeoverCheck() != nil {
		return
	}
	check := &takeoverCheck{goneTime: c.peer.goneTime}
	c.takeoverCheck = check
	c.environment.QueryGrants(func(grants failover.GrantState, err error) {
		if c.isStopped || c.getTakeoverCheck() != check || !c.awaitsTakeoverCheck() || c.isProposing {
			check.isDone = true
			return
		}
		check.isDone, check.isTakenOver = true, err == nil && grants.Takeover[c.machine.getPeerSite()] > c.protocol.Closed
		if check.isTakenOver {
			// A create that has not been appended yet would follow the Detach, where no Takeover voids it.
			c.operations.failCreates()
		}
	})
}

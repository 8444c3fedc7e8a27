package clustertime

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/freshness"
)

// GetFreshnessSource is for the outside rounds. The version is a clockReport. One that is ahead changes no time
// by itself, but starts a comparison with all clocks.
func (c *Clock) GetFreshnessSource() freshness.Source {
	return freshness.Source{
		GetVersion: func(ids.NodeID, []byte) []byte {
			return c.getOwnReport(c.latest.Load(), c.options.ReadClocks()).encodeReply()
		},
		IsCurrent: func(node ids.NodeID, version []byte) bool {
			report := decodeReply(node, version, 0)
			return report != nil && !c.isUnexplainedLead(*report)
		},
		CatchUp: func(ctx context.Context, _ ids.NodeID, _ []byte) error {
			select {
			case <-c.joinComparison(true, nil):
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		},
	}
}

// isUnexplainedLead takes a report that has just arrived. A wall clock that has merely been set ahead has no new lead by its steady clock.
func (c *Clock) isUnexplainedLead(report clockReport) bool {
	agreed := time.Duration(c.GuessTime().UnixNano())
	limit := agreed + tolerance
	if latest := c.latest.Load(); latest != nil {
		limit += max(latest.disputedLead, latest.dispute.lead)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if report.agreed != nil {
		return report.agreed.earliest > limit || c.suspensions.hasUnknownProof(report, limit-tolerance)
	}
	_, _, hasBaseline := c.suspensions.measureLowerBound(report)
	return report.wall.earliest > limit && (!hasBaseline || c.suspensions.hasNewLead(report, agreed))
}

package history

import (
	"slices"
	"strings"
	"time"

	"serafin.example/store/client"
)

// startupDuration is the time after the end of a kill in which a node may not yet have queried the other voters.
const startupDuration = time.Second

// MayNeedOperator reports whether the faults from startTime on allow site to wait for `serafin site recover`: one of its
// disks will not return, another of its nodes has restarted, and it may hold a grant that the other site has not seen closed.
// A witness with a faulty disk cannot rule out a grant. A kill of the whole site before startTime counts as the
// restart until the site reports in_sync, because a repaired site may still be unconfirmed.
func (h *History) MayNeedOperator(site string, startTime time.Duration) bool {
	faults := slices.DeleteFunc(slices.Clone(h.Faults), func(fault Fault) bool { return fault.End < startTime || !strings.HasPrefix(fault.Target, site) })
	syncTime := h.FindLastSync(site, startTime)
	restarts := slices.Concat(faults, slices.DeleteFunc(slices.Clone(h.Faults), func(fault Fault) bool {
		return fault.Kind != Kill || fault.Target != site || fault.End < syncTime
	}))
	mayHoldGrant := h.mayHaveBeenAlone(site, syncTime) ||
		slices.ContainsFunc(h.Faults, func(fault Fault) bool { return fault.Target == Witness && fault.End > syncTime && fault.ChangesDisk() })
	return mayHoldGrant && slices.ContainsFunc(faults, func(loss Fault) bool {
		return slices.ContainsFunc(restarts, func(other Fault) bool {
			// An old disk answers the other voters, so it takes a second faulty disk to lose a step.
			isGone := loss.Kind == Wipe || loss.Kind == Damage || loss.Kind == Rollback && other.ChangesDisk()
			// A remount hides the directory on which the node has run meanwhile, and that may have become a voter.
			isHidden := loss.Kind == Remount && !other.ChangesDisk() && other.End+startupDuration >= loss.Start
			return (isGone || isHidden) && other.Target != loss.Target && other.EndsProcess()
		})
	})
}

// FindLastSync returns when site last reported in_sync before endTime, or 0.
func (h *History) FindLastSync(site string, endTime time.Duration) (syncTime time.Duration) {
	for _, operation := range h.Operations {
		if status := operation.SiteStatus; status != nil && operation.Site == site && status.State == client.StateInSync && operation.End < endTime {
			syncTime = max(syncTime, operation.Start)
		}
	}
	return syncTime
}

// mayHaveBeenAlone reports whether site may have lost the other site after syncTime.
func (h *History) mayHaveBeenAlone(site string, syncTime time.Duration) bool {
	isSingleSite := func(operation *Operation) bool {
		return operation.Site == site && operation.Durability == client.SingleSite && operation.End > syncTime
	}
	return slices.ContainsFunc(h.Operations, isSingleSite) || slices.ContainsFunc(h.Faults, func(fault Fault) bool {
		isPeerSilent := fault.Target == GetPeerSite(site) && (fault.EndsProcess() || fault.Kind == Pause || fault.Kind == Fence || fault.Kind == Partition)
		return fault.End > syncTime && (isPeerSilent || fault.IsCutBetween(Sites[0], Sites[1]))
	})
}

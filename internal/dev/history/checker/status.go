package checker

import (
	"slices"
	"strings"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// copyCount is the number of copies of everything at one site.
const copyCount = 3

// checkInSyncIsTrue refutes in_sync with the status's own figures, and with a write that cannot have crossed.
func checkInSyncIsTrue(x *index, report reportFunc) {
	var writes []*operation
	for _, o := range x.Operations {
		if o.Durability == client.SingleSite && o.Request != nil && x.attempts[o.Request.ID][0] == o {
			writes = append(writes, o)
		}
	}
	for _, o := range x.statuses {
		status := o.SiteStatus
		if status.State != client.StateInSync {
			continue
		}
		if status.RecordsOwed != 0 || status.FilesOwed != 0 || status.BytesOwed != 0 {
			report("%s, although the site is owed data", o)
		}
		if !x.wasInForce(o.Interval, separatesSites) {
			continue
		}
		position := slices.IndexFunc(writes, func(write *operation) bool {
			return write.End < o.Start && x.wasInForce(history.Interval{Start: write.Start, End: o.End}, separatesSites)
		})
		if position >= 0 {
			report("%s, although only one site can have %s", o, writes[position])
		}
	}
}

// checkStatusFollowsFaults compares the status with the faults of the last settleTime, and with the lists of the audit.
func checkStatusFollowsFaults(x *index, report reportFunc) {
	separations, stalls := x.listSeparations(), x.listIntervals(history.Stall)
	for _, o := range x.Operations {
		if o.Kind == history.List && o.IsAudit && o.IsSuccess() && !o.Page.IsComplete && !overlapsAny(o.Interval, stalls, settleTime) {
			report("%s is not complete, although both sites had reported in_sync", o)
		}
	}
	for _, o := range x.statuses {
		status, recent := o.SiteStatus, history.Interval{Start: o.Start - settleTime, End: o.End}
		isOwnProcess := func(target string) bool { return target == o.Site || target == o.Node }
		if overlapsAny(recent, slices.Concat(x.listDowntimes(isOwnProcess), x.siteOutages[o.Site], stalls), 0) {
			continue
		}
		isWitnessLost := func(fault history.Fault) bool {
			return stopsProcess(fault) && fault.Target == history.Witness || fault.IsCutBetween(o.Site, history.Witness)
		}
		isNodeStopped := func(fault history.Fault) bool { return stopsProcess(fault) && strings.HasPrefix(fault.Target, o.Site) }
		isResized := overlapsAny(recent, x.listIntervals(history.AddNode, history.Decommission), 0)
		isNodeDown := !isResized && x.wasInForce(recent, isNodeStopped)
		switch {
		case status.State == client.StateAlone && !overlapsAny(recent, separations, 0):
			report("%s, although both sites and the link were up", o)
		case status.State != client.StateAlone && x.wasInForce(recent, separatesSites):
			report("%s, although the other site was unreachable", o)
		case !status.WitnessReachable && !overlapsAny(recent, x.listWitnessOutages(o.Site), 0):
			report("%s, although the witness was reachable", o)
		case status.WitnessReachable && x.wasInForce(recent, isWitnessLost):
			report("%s, although the witness was unreachable", o)
		case status.NodesUp != status.NodesTotal && !isResized && !overlapsAny(recent, x.listNodeDowntimes(o.Site), 0):
			report("%s, although all nodes were up", o)
		case isNodeDown && status.NodesUp == status.NodesTotal:
			report("%s, although a node was down", o)
		case isNodeDown && status.NodesTotal == copyCount && status.UnderReplicated == 0:
			report("%s, although two nodes cannot hold three copies", o)
		}
	}
}

package checker

import (
	"slices"
	"strings"
	"time"

	"serafin.example/store/internal/history"
)

// listLinkOutages returns the times in which the link was cut, or a node's cut left most of a site unreachable.
func (x *index) listLinkOutages() []history.Interval {
	a, b := history.Sites[0], history.Sites[1]
	return slices.Concat(x.listCuts(a, b), x.listMajorityCuts(a), x.listMajorityCuts(b))
}

// listMajorityCuts returns the times in which site had three nodes, of which one was cut from the other site and another
// was stopped. These are no outages of site: it keeps its quorum, and the witness still reaches it.
func (x *index) listMajorityCuts(site string) (cuts []history.Interval) {
	for _, cut := range x.Faults {
		for _, node := range []string{cut.Target, cut.Peer} {
			if node == site || !strings.HasPrefix(node, site) || !cut.IsCutBetween(node, history.GetPeerSite(site)) {
				continue
			}
			isOtherNode := func(target string) bool { return target != node && target != site && strings.HasPrefix(target, site) }
			for _, downtime := range x.listDowntimes(isOtherNode) {
				overlap := history.Interval{Start: max(cut.Start, downtime.Start), End: min(cut.End, downtime.End)}
				if cut.Overlaps(downtime) && (x.hadThreeNodes(site, overlap.Start) || x.hadThreeNodes(site, overlap.End)) {
					cuts = append(cuts, overlap)
				}
			}
		}
	}
	return cuts
}

// hadThreeNodes reports whether the last status of site before endTime counted three nodes.
func (x *index) hadThreeNodes(site string, endTime time.Duration) bool {
	for _, o := range slices.Backward(x.statuses) {
		if o.Site == site && o.End <= endTime {
			return o.SiteStatus.NodesTotal == copyCount
		}
	}
	return false
}

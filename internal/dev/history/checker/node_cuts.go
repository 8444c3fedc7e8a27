package checker

import (
	"slices"
	"strings"
	"time"

	"serafin.example/store/internal/dev/history"
)

// listLinkOutages returns the times in which the link was cut, or a node's cut left most of a site unreachable.
func (x *index) listLinkOutages() []history.Interval {
	a, b := history.Sites[0], history.Sites[1]
	return slices.Concat(x.listCuts(a, b), x.listMajorityCuts(a, b), x.listMajorityCuts(b, a))
}

// listWitnessCuts returns the times in which a cut left most of site silent towards the witness.
func (x *index) listWitnessCuts(site string) []history.Interval {
	return append(x.listCuts(site, history.Witness), x.listMajorityCuts(site, history.Witness)...)
}

// listMajorityCuts returns the times in which site had three nodes, of which one was cut from remote and another
// was stopped. These are no outages of site: it keeps its quorum.
func (x *index) listMajorityCuts(site, remote string) (cuts []history.Interval) {
	for _, cut := range x.Faults {
		for _, node := range []string{cut.Target, cut.Peer} {
			if node == site || !strings.HasPrefix(node, site) || !cut.IsCutBetween(node, remote) {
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

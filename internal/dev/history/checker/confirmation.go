package checker

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// checkOtherSiteConfirms refutes a two_site answer or a purge with a fault that kept the other site from confirming it,
// from when the data was first sent until the answer. It needs no loss of a site, unlike checkTwoSiteDurability.
func checkOtherSiteConfirms(x *index, report reportFunc) {
	fileSends := map[client.Hash][]*operation{}
	for _, o := range x.Operations {
		for _, hash := range listSentFiles(o) {
			fileSends[hash] = append(fileSends[hash], o)
		}
	}
	for _, o := range x.Operations {
		isFileBlocked := func(hash client.Hash) bool { return x.isBlocked(fileSends[hash], o, blocksFiles, wasSent) }
		switch {
		case o.Durability != client.TwoSite:
		case x.wasInForce(o.Interval, func(fault history.Fault) bool {
			return fault.Kind == history.Wipe && fault.Target == history.GetPeerSite(o.Site)
		}):
			report("%s, although the other site was wiped and had not started again", o)
		case o.Request != nil && x.isBlocked(x.attempts[o.Request.ID], o, isLinkCut, (*operation).MayHaveApplied):
			report("%s, although the other site was unreachable from the first attempt on", o)
		case slices.ContainsFunc(append(listRequestedFiles(o), listSentFiles(o)...), isFileBlocked):
			report("%s, although a file cannot have crossed since it was first sent", o)
		}
	}
	for _, e := range x.envelopes {
		purges := slices.DeleteFunc(slices.Clone(e.operations), func(o *operation) bool { return o.Kind != history.Purge })
		for _, o := range purges {
			if o.IsSuccess() && x.isBlocked(purges, o, isLinkCut, (*operation).MayHaveApplied) {
				report("%s, although the other site was unreachable from the first attempt on", o)
			}
		}
	}
}

// isBlocked reports whether the site of answer cannot have learned that the other site has the data of sends.
// A fault that isPartialBlock accepts lets some messages pass. Those suffice if a client gave the other site the data,
// by a send that mayHaveStored accepts.
func (x *index) isBlocked(sends []*operation, answer *operation, isPartialBlock func(history.Fault) bool, mayHaveStored func(*operation) bool) bool {
	if len(sends) == 0 {
		return false
	}
	interval := history.Interval{Start: min(sends[0].Start, answer.Start), End: answer.End}
	isAtOtherSite := func(o *operation) bool { return o.Site != answer.Site && o.Start <= answer.End && mayHaveStored(o) }
	return x.wasInForce(interval, separatesSites) || x.wasEffective(interval, isPartialBlock) && !slices.ContainsFunc(sends, isAtOtherSite)
}

// wasSent is true also for a refused request, whose files may have been stored.
func wasSent(o *operation) bool { return !o.IsUnsent }

func blocksFiles(fault history.Fault) bool { return fault.Kind == history.HoldBulk || isLinkCut(fault) }

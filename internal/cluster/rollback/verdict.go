package rollback

import (
	"iter"
	"slices"

	"serafin.example/store/internal/base/ids"
)

// Verdict is what the counters say about the disk on which a node has started.
type Verdict uint8

// The verdicts. Those from Stale on turn into Behind if an observer with a higher counter answers late.
const (
	// Unknown means that no party outside the site has compared the counter.
	Unknown Verdict = iota
	// Behind means that some process has seen a write of the node, to any disk, that this disk lacked at the start.
	Behind
	// Stale means that only the witness has compared the counter, and that the node ran on after it had lost the witness.
	Stale
	// ComparedByWitness means that a confirmed witness has no objection, and that all reachable observers
	// have answered. They may have missed the last writes, as in a cut or a power loss.
	ComparedByWitness
	// Compared is ComparedByWitness with the peer site in the role of the witness.
	Compared
	// Current also means that an observer heard the node until it stopped, or that the node is checked.
	Current
)

func (v Verdict) String() string {
	return [...]string{"unknown", "behind", "stale", "compared_by_witness", "compared", "current"}[v]
}

// observerReport is the contribution of one other process to a verdict.
type observerReport struct {
	// isFollower is true for a process that receives every counter, and not only the first and last of a run.
	isFollower bool
	// isAwaited is true until the first call has been answered or has failed.
	isAwaited bool
	// answer is nil without an answer.
	answer *Answer
}

// party sums the observer reports of one site, or of the witness.
type party struct {
	memberCount, answerCount, firstHandCount int
	isAwaited, isRemembered                  bool
	// replyCount also counts unconfirmed answers.
	replyCount int
	// followed holds the observations of the followers.
	followed []*Observation
}

func (p *party) addObserverReport(history *History, given observerReport) {
	p.memberCount++
	p.isAwaited = p.isAwaited || given.isAwaited && given.isFollower
	if given.answer != nil {
		p.replyCount++
	}
	if given.answer == nil || given.answer.IsUnconfirmed {
		return
	}
	p.answerCount++
	p.isRemembered = p.isRemembered || history.isRemembered(given.answer)
	if history.hasAllAncestors(given.answer.Observations, (*Observation).GetIsFirstHand) {
		p.firstHandCount++
	}
	if given.isFollower {
		p.followed = append(p.followed, given.answer.Observations...)
	}
}

// hasCompared accepts missing counters only from a party that never received any, as after an upgrade.
func (p *party) hasCompared(isKnown bool) bool {
	return 2*p.answerCount > p.memberCount && (p.isRemembered || !isKnown)
}

func (p *party) isSilent() bool { return 2*p.replyCount <= p.memberCount }

// decideVerdict takes a observer report for every other node of site, each follower at the peer site, and the
// witness. history must have compared their observations.
func decideVerdict(history *History, site ids.Site, observerReports iter.Seq2[ids.NodeID, observerReport]) (verdict Verdict, isProvenBySite bool) {
	switch {
	case history.isChecked():
		return Current, true
	case history.IsBehind:
		return Behind, false
	}
	var parties [ids.SiteWitness + 1]party
	for node, given := range observerReports {
		parties[node.GetSite()].addObserverReport(history, given)
	}
	own, peer, witness := &parties[site], &parties[site.GetPeer()], &parties[ids.SiteWitness]
	wasHeardToEnd := history.hasAllAncestors(slices.Concat(own.followed, peer.followed, witness.followed), (*Observation).GetHasEnded)
	isProvenBySite = wasHeardToEnd && 2*own.firstHandCount > own.memberCount+1
	// A party without counters cannot replace a silent one that may have some.
	hasPeerCompared := peer.hasCompared(history.IsKnownToPeer || witness.isSilent() && history.IsKnownToWitness)
	hasWitnessCompared := witness.hasCompared(history.IsKnownToWitness || peer.isSilent() && history.IsKnownToPeer)
	switch {
	case peer.isAwaited, witness.isAwaited, !hasPeerCompared && !hasWitnessCompared:
		return Unknown, isProvenBySite
	case wasHeardToEnd:
		return Current, isProvenBySite
	case own.isAwaited:
		return Unknown, false
	case hasPeerCompared:
		return Compared, false
	case slices.ContainsFunc(history.Ancestors, (*RunEnd).GetWasWitnessSilent):
		return Stale, false
	default:
		return ComparedByWitness, false
	}
}

// hasFinalCounters reports whether each unchecked run has published its final counter to a process in observer reports.
func hasFinalCounters(history *History, observerReports iter.Seq2[ids.NodeID, observerReport]) bool {
	var observations []*Observation
	for _, given := range observerReports {
		observations = append(observations, given.answer.GetObservations()...)
	}
	return history.hasAllAncestors(observations, (*Observation).GetIsFinal)
}

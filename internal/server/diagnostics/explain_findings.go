package diagnostics

import (
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

func listEnvelopeFindings(explanation *Explanation) []Finding {
	var findings findingList
	a, b := &explanation.Sites[ids.SiteA], &explanation.Sites[ids.SiteB]
	hasReadResult := func(code problem.Code) bool { return a.ReadResult == string(code) || b.ReadResult == string(code) }
	switch {
	case hasReadResult(problem.NotFound):
		findings.addFinding(SeverityCritical, "not_found", "Check the id and the tenant's name.", "This tenant has no such envelope.")
	case hasReadResult(problem.Code(problem.ReasonEnvelopeMissing)):
		findings.addFinding(SeverityCritical, "steps_lost", "Start a node on the disk that holds it, or run 'serafin site acknowledge-loss' for the site that created it.",
			"The store issued this id, but no disk in use holds the envelope.")
	case hasReadResult(problem.Purged):
		findings.addFinding(SeverityCritical, "purged", "None. A purge cannot be undone.", "The tenant has purged the envelope.")
	case a.ReadResult == string(problem.ReasonForked) || b.ReadResult == string(problem.ReasonForked):
		findings.addFinding(SeverityCritical, "envelopes_forked", actionResolveFork, "The envelope has conflicting histories.")
	case a.ReadResult == string(problem.ReasonEnvelopePartial) || b.ReadResult == string(problem.ReasonEnvelopePartial):
		findings.addFinding(SeverityCritical, "envelopes_partial", actionCompleteChain, "The envelope is being restored.")
	default:
		findings.addEnvelopeFindings(a, b, explanation.Shard)
		findings.addEnvelopeFindings(b, a, explanation.Shard)
	}
	return findings.sortBySeverity()
}

// addEnvelopeFindings adds the root cause for which site does not serve the envelope, if any.
func (l *findingList) addEnvelopeFindings(site, peer *SiteDiagnosis, shard ids.Shard) {
	isReadable := site.ReadResult == readSucceeded
	switch {
	case len(site.WaitingNodes) > 0:
		l.addFinding(SeverityCritical, "node_not_admitted", describePeerRecovery(site), summaryNotAdmitted, site.Site, formatNodeNames(site.WaitingNodes))
	case !site.IsReachable && peer.Mode == storeapi.ModeFenced:
		l.addFinding(SeverityWarning, "site_unreachable", fmt.Sprintf(actionAskSite, site.Site), summaryHiddenByFence, peer.Site, site.Site)
	case !site.IsReachable:
		l.addFinding(SeverityWarning, "site_unreachable", fmt.Sprintf(actionRestoreSite, site.Site), "Site %s does not answer.", site.Site)
	case site.Mode == storeapi.ModeFenced:
		l.addFinding(SeverityCritical, "site_fenced", fmt.Sprintf(actionResumeSite, site.Site), "Site %s is fenced and refuses requests.", site.Site)
	case site.HaltReason != "":
		l.addFinding(SeverityCritical, "shard_halted", actionHaltedShard, "Shard %d has halted at site %s: %s.", shard, site.Site, site.HaltReason)
	case !isReadable && (site.Leader == 0 || 2*len(site.AnsweringReplicas) <= len(site.Replicas)):
		l.addFinding(SeverityCritical, "no_leader", fmt.Sprintf(actionRestoreQuorum, site.Site),
			"Shard %d has no working leader at site %s: %d of its replicas %v answer.", shard, site.Site, len(site.AnsweringReplicas), site.Replicas)
	case site.IsEmpty:
		l.addFinding(SeverityCritical, "shard_empty", actionEmptyShard, "Shard %d is empty at site %s, and awaits a copy from the other site.", shard, site.Site)
	case site.Doubt != "":
		l.addFinding(SeverityCritical, "shard_in_doubt", actionShardInDoubt, "At site %s, shard %d %s.", site.Site, shard, site.Doubt)
	case len(site.MissingFiles) > 0:
		l.addFinding(SeverityCritical, "files_missing", describeFileRecovery(peer), "Site %s lacks %d of the envelope's %d files.", site.Site, *site.MissingFileCount, site.FileCount)
	case site.IsPeerSiteGone && (!isReadable || !site.IsTerminal && !site.CanOrderSteps) && site.ReadResult != string(problem.ReasonFileUnavailable):
		l.addHandoffFinding(site, peer)
	case isReadable:
	case peer.HaltReason != "":
		l.addFinding(SeverityCritical, "peer_halted", "As for the halted shard.", "Site %s waits for the halted shard at site %s.", site.Site, peer.Site)
	case site.MissingFileCount == nil || site.ReadResult == string(problem.ReasonFileUnavailable):
		l.addFinding(SeverityCritical, "files_unreadable", "Start the site's nodes that are down.", "Too few nodes of site %s answer for the envelope's files.", site.Site)
	default:
		l.addFinding(SeverityCritical, "read_failed", "Resolve any other finding first, then repeat the request. 'serafin status' shows the rest of the cluster.",
			"A read at site %s failed with reason %s.", site.Site, site.ReadResult)
	}
	if !isReadable && site.TentativeSteps > 0 {
		l.addFinding(SeverityWarning, "tentative_steps", "None. They become final, or are discarded, when the sites reconnect or the witness grants a handoff.",
			"%d of the %d steps at site %s are tentative. No client has seen them.", site.TentativeSteps, site.Version, site.Site)
	}
}

// describePeerRecovery mentions a declaration of destruction only if no node of peer answers.
func describePeerRecovery(peer *SiteDiagnosis) string {
	switch {
	case len(peer.WaitingNodes) > 0:
		return fmt.Sprintf(actionMissingDisks, peer.Site)
	case peer.IsReachable:
		return "Restore the link between the sites."
	default:
		return fmt.Sprintf(actionRestoreSite, peer.Site)
	}
}

func describeFileRecovery(peer *SiteDiagnosis) string {
	switch {
	case !peer.IsReachable || peer.IsPeerSiteGone:
		return describePeerRecovery(peer)
	case len(peer.MissingFiles) > 0:
		return "Both sites lack files. Start all nodes that are down, or upload the files again."
	default:
		return fmt.Sprintf("Site %s has them, and a read fetches them ahead of the backlog. If this lasts, check the link.", peer.Site)
	}
}

// addHandoffFinding is for a site that cannot reach its peer, and may not proceed alone.
func (l *findingList) addHandoffFinding(site, peer *SiteDiagnosis) {
	action := describePeerRecovery(peer)
	switch {
	case peer.ReadResult == readSucceeded && (peer.CanOrderSteps || peer.IsTerminal):
		action = fmt.Sprintf("Send its requests to site %s, which serves it, and restore the link.", peer.Site)
	case !site.IsWitnessReachable:
		action = fmt.Sprintf("Restore the witness, site %s or the link to it.", peer.Site)
	}
	cause := "the witness has refused, because the other site still runs or may have acknowledged steps alone"
	if !site.IsWitnessReachable {
		cause = "the witness is unreachable"
	}
	switch {
	case site.Version == 0:
		l.addFinding(SeverityCritical, "envelope_not_received", action, "Site %s does not have the envelope, and cannot ask site %s, which may have it.", site.Site, peer.Site)
	case site.HomeSite == site.Site:
		l.addFinding(SeverityCritical, "no_grant", action, "Site %s is the home, but cannot reach site %s and has no grant to proceed alone: %s.", site.Site, peer.Site, cause)
	default:
		l.addFinding(SeverityCritical, "home_unreachable", action, "Site %s cannot reach the home, site %s, and has not taken it over: %s.", site.Site, peer.Site, cause)
	}
}

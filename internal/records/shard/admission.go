package shard

import (
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
)

// admitOperation reports whether no forgotten or quarantined step can contradict the operation's answer.
// If one can, it has parked or finished the operation.
func (c *confirmer) admitOperation(o *operation) bool {
	l := c.leader
	switch {
	case !c.isRestarting && (!l.protocol.IsRecovering() && !l.protocol.HasDoubtedBirths() || !c.isInDoubt(o)):
		return true
	case o.isForwarded && isCreate(o.Request):
		l.operations.abortOperation(o)
	case l.now.Sub(c.doubtTime) <= handoffTimeout || l.peer.isGone() && !l.failover.isHandoffOverdue():
		l.operations.parkOperation(o)
	default:
		l.operations.failOperation(o, problem.Unavailablef(problem.ReasonStarting, "shard %d at site %s is recovering, and may lack steps that the answer depends on",
			l.machine.options.Shard, l.machine.options.Site))
	}
	return false
}

func (c *confirmer) isInDoubt(o *operation) bool {
	l, protocol := c.leader, c.leader.protocol
	var target *history
	switch {
	case o.Kind == OperationKind_OPERATION_KIND_MERGE:
		return protocol.IsUnconfirmed()
	case o.Kind == OperationKind_OPERATION_KIND_RECORD_UPLOAD:
		return protocol.HasDefect()
	case o.Kind == OperationKind_OPERATION_KIND_LIST, o.Kind == OperationKind_OPERATION_KIND_FIND_FEED_END:
		return protocol.HasDoubtfulSteps()
	case o.Kind == OperationKind_OPERATION_KIND_CUSTODY && IsTenantSubject(o.key), o.Kind == OperationKind_OPERATION_KIND_LIST_TENANTS:
		return protocol.HasDoubtfulSteps()
	case isCreate(o.Request):
		target = l.machine.decideWrite(o.key, o.Request, 0).history
	default:
		target = l.machine.histories.getCompactHistory(o.key)
	}
	if target != nil {
		return protocol.IsInDoubt(target.getBirth(), target.state.IsTerminal() || target.isPurged)
	}
	if (o.IsStrictRepeat || o.Request.IsImport()) && (protocol.IsInDoubt(crosssite.Birth{Origin: ids.SiteA}, false) || protocol.IsInDoubt(crosssite.Birth{Origin: ids.SiteB}, false)) {
		// The key may belong to a forgotten create.
		return true
	}
	canCreate := !protocol.HasDefect() && !protocol.AreNewEnvelopesHeld() && (!protocol.IsUnconfirmed() || c.canCreateUnconfirmed(o))
	return !canCreate && o.Kind != OperationKind_OPERATION_KIND_FIND_CREATE
}

// canCreateUnconfirmed makes a create with an idempotency key wait for the first round, which may show that the key was lost.
func (c *confirmer) canCreateUnconfirmed(o *operation) bool {
	l, findings := c.leader, c.rounds.findings
	return l.protocol.IsDetached && l.peer.isGone() &&
		(o.Request.GetIdempotencyKey() == "" || findings.Voters.Total > 0 && !l.protocol.HasEvidenceOfLostCreates(findings))
}

// defersCreates reports whether a returning site waits for its Resync, so that a power loss leaves it no private envelope to doubt.
func (c *confirmer) defersCreates() bool {
	l := c.leader
	switch protocol := l.protocol; {
	case !protocol.IsDetached || protocol.LogPosition > protocol.DetachPosition || protocol.Recovery.GetHasRunAlone() || l.peer.isAbsent:
		return false
	case l.failover.isTakeoverBehindBacklog():
		// No private create is final before that time anyway.
		return l.now.Before(l.lease.issuedExpiry)
	default:
		// The Resync is about one round trip away, like the answer to the create's lookup.
		return l.now.Sub(c.doubtTime) <= handoffTimeout
	}
}

// canServe is false while no answer about an old envelope, and no feed event, can be trusted.
func (c *confirmer) canServe() bool { return !c.isRestarting && !c.leader.protocol.HasDoubtfulSteps() }

// getRequiredConfirmation returns what the voters for which the shard waits need. Until the first round it assumes the worst.
func (c *confirmer) getRequiredConfirmation() failover.OperatorConfirmation {
	switch {
	case c.leader.protocol.Recovery.GetTrust() != crosssite.Trust_TRUST_PARTIAL:
		return failover.ConfirmsNothing
	case c.rounds.findings.Voters.Total == 0:
		return failover.ConfirmsDataLoss
	default:
		return c.rounds.findings.RequiredConfirmation
	}
}

// mayHaveForgottenReferences reports whether steps that the shard waits for may list files that its index lacks.
func (c *confirmer) mayHaveForgottenReferences() bool {
	return c.leader.protocol.HasDoubtedBirths() || c.getRequiredConfirmation() != failover.ConfirmsNothing
}

// describeDoubt completes the sentence "The shard ...", or returns "" if no envelope is in doubt.
func (c *confirmer) describeDoubt() string {
	if doubt := c.describeOwnDoubt(); doubt != "" || !c.leader.protocol.HasDoubtedBirths() {
		return doubt
	}
	return describeDoubtedBirths(c.leader.machine.getPeerSite())
}

func describeDoubtedBirths(site ids.Site) string {
	return fmt.Sprintf("refuses the open envelopes that site %s may have served alone, because that site has lost power or was restored from a copy, "+
		"and waits for %s", site, failover.ConfirmsNewestDisks.FormatCommand(site))
}

// describeOwnDoubt omits the doubt that only a recovery of the peer site ends.
func (c *confirmer) describeOwnDoubt() string {
	protocol, findings, peerSite := c.leader.protocol, c.rounds.findings, c.leader.machine.getPeerSite()
	// The peer has not seen the steps under an open grant, so its return would not end the wait.
	needsOperator := findings.Grant == crosssite.GrantOpen && protocol.MayLackLastSteps(findings) && findings.Voters.CanRecoverWithoutPeer()
	site := c.leader.machine.options.Site
	confirmDisks, confirmLoss := findings.GetDiskConfirmation().FormatCommand(site), failover.ConfirmsDataLoss.FormatCommand(site)
	switch recovery := protocol.Recovery; {
	case protocol.IsUnconfirmed() && findings.MayLackBacklog:
		return "has restarted on disks that lack steps which it accepted alone, and waits for the newest disks or " + confirmLoss
	case protocol.HasDefect():
		return fmt.Sprintf("disagrees with site %s (%s), and waits for that site", peerSite, recovery.DefectReason)
	case c.isRestarting || c.decided != nil || protocol.IsUnconfirmed() && findings.Peer == crosssite.PeerAwaited:
		return fmt.Sprintf("has restarted, and is comparing its logs with site %s", peerSite)
	case protocol.IsUnconfirmed() && findings.Peer == crosssite.PeerSilent && !protocol.IsPeerKnownDestroyed(findings) && !needsOperator:
		return fmt.Sprintf("may have restarted on old disks, and waits for site %s or %s", peerSite, c.describeAlternativeToPeer())
	case protocol.NeedsStartDisks() && protocol.MayLackLastSteps(findings):
		return "has lost power or was restored from a copy, may lack its last single_site steps, and waits for " + c.describeProofOfLastSteps()
	case protocol.IsUnconfirmed() && findings.MayBothSitesBeRestored():
		return "has rebooted or was restored from a copy together with the other site, and waits for the witness or " + confirmDisks
	case protocol.IsUnconfirmed():
		return "may have restarted on old disks that lack single_site steps, and waits for the newest disks, the witness or " + confirmDisks
	case recovery.GetOwnHold() != crosssite.Hold_HOLD_NONE && len(c.rounds.downSources.nodes) > 0:
		return fmt.Sprintf("waits for the quarantined replicas on the nodes %v, which are down, or for %s", c.rounds.downSources.nodes, confirmLoss)
	case recovery.GetTrust() == crosssite.Trust_TRUST_PARTIAL && findings.RequiredConfirmation != failover.ConfirmsNothing:
		// A merge may wait for these nodes too.
		return fmt.Sprintf("may lack envelopes that were created in isolation, and waits for the newest disks of the nodes %v or %s",
			c.rounds.awaitedNodes, findings.RequiredConfirmation.FormatCommand(site))
	case recovery.GetOwnHold() != crosssite.Hold_HOLD_NONE:
		return "waits for the merge of this site's quarantined replicas"
	case recovery.GetPeerHold() != crosssite.Hold_HOLD_NONE:
		return fmt.Sprintf("waits for the merge of the quarantined replicas of site %s", peerSite)
	case recovery.GetTrust() == crosssite.Trust_TRUST_PARTIAL && protocol.NeedsStartDisks():
		return "may lack steps that were accepted in isolation, and waits for the newest disks or " + confirmDisks
	case recovery.GetTrust() == crosssite.Trust_TRUST_PARTIAL:
		return "may lack envelopes that were created in isolation, and waits for the newest disks or " + failover.ConfirmsNothing.FormatCommand(site)
	case len(recovery.GetOwnDoubts()) > 0:
		return describeDoubtedBirths(c.leader.machine.options.Site)
	default:
		return ""
	}
}

// describeAlternativeToPeer names the next step toward a confirmation without the peer site.
func (c *confirmer) describeAlternativeToPeer() string {
	findings, declaration := c.rounds.findings, fmt.Sprintf("`serafin site declare-destroyed %s`", c.leader.machine.getPeerSite())
	command := c.rounds.findings.GetDiskConfirmation().FormatCommand(c.leader.machine.options.Site)
	switch {
	case 2*findings.Voters.Behind > findings.Voters.Total || findings.Grant == crosssite.GrantForgotten:
		return declaration
	case findings.Voters.Stale > 0:
		return command + ", because it had lost the witness before it stopped"
	case c.rounds.canConfirmWitness:
		return "`serafin witness confirm-disk`"
	case findings.Grant == crosssite.GrantUnknown:
		return "the witness, or else " + declaration
	case findings.Voters.CanRecoverWithoutPeer():
		return command + ", because the witness did not observe its last writes"
	default:
		return declaration
	}
}

// describeProofOfLastSteps names what ends the wait for crosssite.State.MayLackLastSteps.
func (c *confirmer) describeProofOfLastSteps() string {
	command := c.rounds.findings.GetDiskConfirmation().FormatCommand(c.leader.machine.options.Site)
	if c.rounds.findings.Grant == crosssite.GrantUnknown && c.leader.protocol.IsUnconfirmed() {
		return "the witness or " + command
	}
	return command
}

// describeWait is describeDoubt, extended by a halt at the peer that this site's recovery must end.
func (c *confirmer) describeWait() string {
	l := c.leader
	isUnasked := l.environment.IsRecoveryRequested() && !c.isRecoveryRequested || c.rounds.isRequested || c.rounds.current != nil
	if doubt := c.describeOwnDoubt(); doubt != "" || l.peer.isGone() || !isUnasked && !c.rounds.isPeerHalted {
		return doubt
	}
	return fmt.Sprintf("is comparing its logs with site %s", l.machine.getPeerSite())
}

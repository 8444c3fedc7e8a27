package shard

import (
	"serafin.example/store/internal/records/crosssite"
)

// newComparison returns what this group knows about both logs.
func (c *confirmer) newComparison() *Header {
	header := cloneMessage(c.leader.machine.header)
	header.Protocol.ConfirmedPosition = c.leader.peer.confirmedPosition
	return header
}

// handleComparison answers once nothing that an earlier run of the peer has sent can apply any more.
func (c *confirmer) handleComparison(peer *Header, reply func(*Reply)) {
	l := c.leader
	if peer.Protocol == nil {
		reply(&Reply{IsRefused: true})
		return
	}
	switch recovery := peer.Protocol.Recovery; {
	case l.protocol.IsObsolete(peer.Protocol.NewConfirmation()):
	case recovery.GetRunId() == c.peerRunID:
		c.observeComparison(peer)
	case recovery.GetRestartEpoch() > c.peerRestartEpoch:
		// The answer to a round in progress may come from the previous run.
		c.rounds.current = nil
		c.observeComparison(peer)
	default:
		// The call is late, or a restore has repeated an epoch. Only the answer to a new call can tell.
		c.rounds.isRequested = true
	}
	answer := func() { reply(&Reply{Comparison: c.newComparison()}) }
	if c.proposalCount > 0 {
		c.proposeChange(&crosssite.RecoveryChange{}, answer)
	} else {
		l.proposer.runAsLeader(answer)
	}
}

// observeComparison reports whether this state has all that the peer knows of it.
func (c *confirmer) observeComparison(peer *Header) (isComplete bool) {
	l := c.leader
	if runID := peer.Protocol.Recovery.GetRunId(); runID != c.peerRunID {
		c.peerRunID, c.peerRestartEpoch = runID, peer.Protocol.Recovery.GetRestartEpoch()
		c.forgetPeerRun()
		c.proposeChange(&crosssite.RecoveryChange{PeerRunId: &runID, PeerRestartEpoch: new(c.peerRestartEpoch)}, c.forgetPeerRun)
	}
	reason := l.machine.findForgottenState(peer)
	if reason != "" {
		c.reportOutdated(reason)
	}
	if peer.Protocol.HasDefect() {
		// The peer's group will soon have no leader that could say so.
		l.peer.observeSuspension(l.now.Add(-emptyPeerTimeout))
		l.failover.isDetachRequested = true
	}
	return reason == ""
}

// forgetPeerRun drops what the leader has received from the peer and not committed.
func (c *confirmer) forgetPeerRun() {
	l := c.leader
	l.peer.report, l.lease.probeNumber = nil, 0
	l.express.forgetConfirmations()
	l.receiver.resetQueue(l.protocol.MirrorPosition)
	l.express.refuseCopies()
	l.sender.resetStream()
}

// admitReport reports whether the two groups may exchange entries and confirmations.
func (c *confirmer) admitReport(report *Report) bool {
	l := c.leader
	isPaired := report.RunId == c.peerRunID && report.PeerRunId == l.protocol.Recovery.GetRunId()
	c.rounds.isRequested = c.rounds.isRequested || !isPaired
	switch {
	case c.isUnconfirmed() && !c.canExchange():
		l.peer.isAbsent = l.peer.isGone()
	case report.IsSuspended:
		l.peer.observePeerCheck(report)
	case !isPaired || !c.canExchange():
	case report.IsMerging && l.protocol.Recovery.GetPeerHold() == crosssite.Hold_HOLD_NONE:
		if c.proposalCount == 0 {
			c.widenDoubt(&crosssite.RecoveryChange{PeerHold: new(crosssite.Hold_HOLD_PEER_HOMES)})
		}
	default:
		return true
	}
	return false
}

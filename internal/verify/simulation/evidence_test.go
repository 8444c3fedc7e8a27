package simulation

import (
	"cmp"
	"time"

	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

// firstReportTimeout is how long, on the fastest clock, a new leader must wait for a first report.
const firstReportTimeout = 970 * time.Millisecond

// peerEvidence is what the environment has told one leader about its peer. It decides whether a
// single_site receipt is justified.
type peerEvidence struct {
	startTime time.Duration
	// isGone is the last verdict that the leader has read.
	isGone bool
	// Neither of these is set before the first evidence.
	isAbsent, isPresent bool
	// comparedRunID is the run of the peer in the last comparison, or nil.
	comparedRunID *uint64
	// forwardedResults came from the peer, which is responsible for them.
	forwardedResults map[*shard.Result]bool
}

func (p *process) recordPeerAbsence() {
	p.peer.isAbsent, p.peer.isPresent, p.site.lastPeerAbsenceTime = true, false, p.now
}

func (p *process) mayTreatPeerAsAbsent() bool {
	return p.peer.isAbsent || !p.peer.isPresent && p.now-p.peer.startTime >= firstReportTimeout
}

// observePeerMessage takes a comparison as evidence of absence only.
func (p *process) observePeerMessage(report *shard.Report, comparison *shard.Header) {
	if comparison == nil {
		p.observePeerReport(report)
		return
	}
	// A deposed leader does not know the runs that its successors have recorded.
	if report.IsSuspended || report.RunId != decodeMessage[shard.Header](p.Get([]byte{prefixHeader})).GetProtocol().GetRecovery().GetPeerRunId() {
		p.recordPeerAbsence()
	}
	p.peer.comparedRunID = &report.RunId
}

func (p *process) observePeerReport(report *shard.Report) {
	if p.mayTreatPeerAsAbsent() {
		p.site.lastPeerAbsenceTime = p.now
	}
	if report.GetIsSuspended() {
		p.recordPeerAbsence()
		return
	}
	if report == nil || p.peer.isPresent || p.peer.isGone || !p.replica.IsSeeded() {
		return
	}
	// A report is no evidence if it comes from a lost group or another run, or confirms entries that a deposed leader lacks.
	protocol := decodeMessage[shard.Header](p.Get([]byte{prefixHeader})).Protocol
	isCurrentRun := report.RunId == protocol.Recovery.GetPeerRunId() && report.RunId == *cmp.Or(p.peer.comparedRunID, &report.RunId)
	isConfirmed := protocol.Recovery.GetRestartEpoch() == p.GetRestartEpoch() && !protocol.IsUnconfirmed()
	lacksHold := report.IsMerging && protocol.Recovery.GetPeerHold() == crosssite.Hold_HOLD_NONE
	isAdmitted := isConfirmed && isCurrentRun && report.PeerRunId == protocol.Recovery.GetRunId() &&
		(protocol.Recovery == nil || protocol.Recovery.UncomparedPosition == nil) && !lacksHold
	if isAdmitted && report.Confirmation.LogPosition >= protocol.MirrorFloor && report.Confirmation.MirrorPosition <= protocol.LogPosition {
		p.peer.isAbsent, p.peer.isPresent = false, true
	}
}

func (p *process) observePeerReply(reply *shard.Reply) {
	if reply.IsEmpty {
		p.recordPeerAbsence()
	}
	p.observePeerMessage(reply.Report, reply.Comparison)
	for _, result := range reply.Results {
		if p.peer.forwardedResults == nil {
			p.peer.forwardedResults = map[*shard.Result]bool{}
		}
		p.peer.forwardedResults[result] = true
		p.coverage["forwarded operation"]++
	}
}

// checkSingleSiteReceipts accepts evidence from the whole call if it has several operations, because the
// reply waits for the last of them.
func (p *process) checkSingleSiteReceipts(reply *shard.Reply, arrivalTime time.Duration) {
	if len(reply.Results) > 1 && p.site.lastPeerAbsenceTime >= arrivalTime {
		return
	}
	for _, result := range reply.Results {
		if result.Receipt != nil && !result.Receipt.IsTwoSite && !p.peer.forwardedResults[result] && !p.mayTreatPeerAsAbsent() {
			p.failCheck("single_site needs an absent peer", "%s answers %v with no evidence that its peer is absent", p, resultDescription{result})
		}
	}
}

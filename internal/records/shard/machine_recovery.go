package shard

import (
	"fmt"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/records/crosssite"
)

// hasUnrecordedRestart reports whether the group has had a cold start that its state does not reflect yet.
func (m *machine) hasUnrecordedRestart(restartEpoch uint64) bool {
	return restartEpoch != m.header.Protocol.GetRecovery().GetRestartEpoch()
}

func (m *machine) applyRecover(command *Recover) {
	if marker := m.header.Protocol.ApplyRecoveryChange(command.Change); marker != nil {
		m.writeMarker(marker)
	}
	if command.Change.RunId != 0 {
		m.header.IdEpoch = command.Change.RunId
		if m.header.Protocol.Recovery != nil && m.isVersionActive(clusterversion.CorrectedRules) {
			m.header.Protocol.StartMergeTracking()
		}
	}
	m.recordBirth(crosssite.Birth{})
	if command.AbandonsSource {
		m.header.addLossCause("the site gave up a node that may have an unmerged replica")
	}
	if command.LossCause != "" {
		m.header.addPossibleLoss(command.LossCause)
	}
}

func (m *machine) recordBirth(birth crosssite.Birth) {
	if m.isVersionActive(clusterversion.ExtendedRules) {
		m.header.Protocol.RecordBirth(birth)
	}
}

// endHalt turns the halt into a defect, which the comparison with the peer resolves.
func (m *machine) endHalt() {
	protocol := m.header.Protocol
	protocol.ApplyRecoveryChange(&crosssite.RecoveryChange{MirrorFloor: protocol.MirrorFloor, Defect: crosssite.Defect_DEFECT_HALT, DefectReason: m.header.HaltReason})
	m.header.HaltReason = ""
}

// replacePeer returns the protocol state in which the peer's new group starts.
func (m *machine) replacePeer(reseed *Reseed) *crosssite.State {
	if !m.isVersionActive(clusterversion.Recovery) {
		return m.header.Protocol.Reseed()
	}
	if reseed.LossCause != "" && reseed.PeerSources == nil && m.isVersionActive(clusterversion.FinalRules) {
		m.header.addDeclaredPeerLoss(reseed.LossCause)
	} else if reseed.LossCause != "" {
		m.header.addPeerGroupLoss(reseed.LossCause, reseed.PeerSources)
	}
	if m.header.Protocol.HasDefect() && !reseed.PeerSources.GetIsPending() {
		m.header.addPossibleLoss("the sites' histories differed, and the other site's is lost")
	}
	if m.header.Protocol.MayHaveShownUnmirroredSteps() && !reseed.PeerSources.GetIsPending() {
		m.header.addPossibleLoss(causeOldDisks)
	}
	if reseed.PeerSources == nil && len(m.header.Protocol.Recovery.GetPeerDoubts()) > 0 {
		m.header.addPossibleLoss("the destroyed site had restarted on disks that may be old")
	}
	if reseed.PeerSources == nil {
		m.abandonPeerIDs()
	}
	return m.header.Protocol.ReplacePeer(reseed.PeerSources)
}

// findForgottenState describes what the peer knows of this group and this state lacks, or returns "".
// peer may be stale, because a group's positions never decrease.
func (m *machine) findForgottenState(peer *Header) string {
	own, mirrorPosition := m.header.Protocol, peer.Protocol.MirrorPosition
	sentPosition := own.LogPosition
	if own.Recovery != nil && own.Recovery.UncomparedPosition != nil {
		sentPosition = *own.Recovery.UncomparedPosition
	}
	switch receivedPosition := max(mirrorPosition, peer.ExpressPosition, peer.Protocol.PeerKeptPosition); {
	case receivedPosition > sentPosition:
		return describeShortLog(receivedPosition, sentPosition)
	case peer.Protocol.ConfirmedPosition > own.MirrorPosition:
		return fmt.Sprintf("this site has confirmed position %d of the peer's log, but its mirror ends at %d", peer.Protocol.ConfirmedPosition, own.MirrorPosition)
	case peer.Protocol.DiscardPosition > own.MirrorPosition:
		return fmt.Sprintf("this site has voided a create at position %d of the peer's log, but its mirror ends at %d", peer.Protocol.DiscardPosition, own.MirrorPosition)
	case mirrorPosition >= max(own.ConfirmedPosition, own.LogFloor) && !m.hasLogHash(mirrorPosition, peer.MirrorHash):
		return describeHashMismatch(mirrorPosition)
	default:
		return ""
	}
}

func describeShortLog(receivedPosition, logPosition uint64) string {
	return fmt.Sprintf("the peer has received position %d of this site's log, which ends at %d", receivedPosition, logPosition)
}

func describeHashMismatch(position uint64) string {
	return fmt.Sprintf("the running hash of the peer's mirror differs at position %d", position)
}

// hasLogHash checks hash against the next record, because the one at position may be trimmed.
func (m *machine) hasLogHash(position, hash uint64) bool {
	if position == m.header.Protocol.LogPosition {
		return hash == m.header.LogHash
	}
	next := m.storage.Get(makeLogKey(position + 1))
	return next != nil && computeRecordHash(hash, next) == getRecordHash(next)
}

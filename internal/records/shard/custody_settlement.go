package shard

import (
	"time"

	"serafin.example/store/internal/base/clusterversion"
)

// custodySettlement finds the position of this site's log up to which changes of policies are settled: the peer has
// them, and the mirror has each purge that the peer ordered without them.
type custodySettlement struct {
	position uint64
	// pendingPosition is settled once the mirror reaches peerLogPosition.
	pendingPosition, peerLogPosition uint64
	// examinedPosition is the position for which the leader has last considered a command, at examinationTime.
	examinedPosition uint64
	examinationTime  time.Time
}

// advanceSettlement also stores the position if it covers another change, so that a leader without a peer knows it.
func (l *leader) advanceSettlement() {
	s, stored := &l.peer.settlement, l.machine.header.SettledCustodyPosition
	for range 2 {
		if s.pendingPosition > s.position && l.protocol.MirrorPosition >= s.peerLogPosition {
			s.position = s.pendingPosition
		}
		if confirmation := l.peer.report.GetConfirmation(); s.pendingPosition <= s.position {
			s.pendingPosition, s.peerLogPosition = min(l.peer.confirmedPosition, confirmation.GetMirrorPosition()), confirmation.GetLogPosition()
		}
	}
	if s.position <= max(stored, s.examinedPosition) || !l.machine.isVersionActive(clusterversion.CorrectedRules) || !l.isDue(s.examinationTime.Add(trimInterval)) {
		return
	}
	first := max(stored, s.examinedPosition)
	s.examinedPosition, s.examinationTime = s.position, l.now
	for position := range ScanCustodyChanges(l.machine.storage, l.machine.options.Site, first) {
		if position <= s.position {
			l.proposer.proposeCommand(&Command{SettledCustodyPosition: s.position})
		}
		break
	}
}

func (p *peerView) getSettledCustodyPosition() uint64 {
	return max(p.settlement.position, p.machine.header.SettledCustodyPosition)
}

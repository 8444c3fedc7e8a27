package shard

import (
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/records/crosssite"
)

// getSiteCursor returns nil if cursor is absent or malformed.
func getSiteCursor(cursor *backupapi.Cursor, site ids.Site) *backupapi.SiteCursor {
	if sites := cursor.GetSites(); len(sites) == 2 && len(sites[site].GetPositions()) == 2 {
		return sites[site]
	}
	return nil
}

// haveSameLogs reports whether a position means the same entry in two cursors of one site. earlier may be nil.
func haveSameLogs(earlier, later *backupapi.SiteCursor) bool {
	return earlier != nil && earlier.RunId == later.RunId && earlier.CoversMergedPurges == later.CoversMergedPurges &&
		(earlier.BootstrapId == later.BootstrapId || earlier.BootstrapId == 0 || later.BootstrapId == 0) &&
		crosssite.AreOfSameGroup(earlier.Positions[0], later.Positions[0]) && crosssite.AreOfSameGroup(earlier.Positions[1], later.Positions[1])
}

// recordMergedPurge voids the cursors before location, because a restored tombstone has no feed row by which a scan could find it.
func (m *machine) recordMergedPurge(location crosssite.StepLocation) {
	switch {
	case !m.isVersionActive(clusterversion.CorrectedRules):
	case location.Site == m.options.Site:
		m.header.MergedPurgePosition = location.Position
	default:
		m.header.PeerMergedPurgePosition = location.Position
	}
}

// hasMergedPurgeBetween takes the positions of two cursors of this site.
func (m *machine) hasMergedPurgeBetween(earlier, later []uint64) bool {
	isBetween := func(site ids.Site, position uint64) bool { return earlier[site] < position && position <= later[site] }
	return isBetween(m.options.Site, m.header.MergedPurgePosition) || isBetween(m.getPeerSite(), m.header.PeerMergedPurgePosition)
}

// advanceBackupCursor returns the cursor that follows a scan of this site, and the positions after which the site has
// changed since request.Cursor. They are nil if that cursor is void. The peer holds this site's log up to confirmedPosition.
func (m *machine) advanceBackupCursor(confirmedPosition uint64, request *backupapi.ScanRequest) (next *backupapi.Cursor, afterPositions []uint64) {
	protocol, site, peerSite := m.header.Protocol, m.options.Site, m.getPeerSite()
	own := &backupapi.SiteCursor{Positions: make([]uint64, 2), RunId: protocol.Recovery.GetRunId(), BootstrapId: request.BootstrapId}
	peer := &backupapi.SiteCursor{Positions: make([]uint64, 2), RunId: protocol.Recovery.GetPeerRunId()}
	own.CoversMergedPurges = m.isVersionActive(clusterversion.CorrectedRules)
	peer.CoversMergedPurges = own.CoversMergedPurges
	own.Positions[site], own.Positions[peerSite] = protocol.LogPosition, protocol.MirrorPosition
	peer.Positions[site], peer.Positions[peerSite] = confirmedPosition, protocol.MirrorPosition
	if earlier := getSiteCursor(request.Cursor, site); haveSameLogs(earlier, own) && earlier.Positions[site] <= protocol.LogPosition &&
		!m.hasMergedPurgeBetween(earlier.Positions, own.Positions) {
		afterPositions = earlier.Positions
		own.Positions[peerSite] = max(own.Positions[peerSite], earlier.Positions[peerSite])
		if earlier := getSiteCursor(request.Cursor, peerSite); haveSameLogs(earlier, peer) {
			peer.BootstrapId = earlier.BootstrapId
			peer.Positions = []uint64{max(peer.Positions[0], earlier.Positions[0]), max(peer.Positions[1], earlier.Positions[1])}
		}
	}
	next = &backupapi.Cursor{Sites: make([]*backupapi.SiteCursor, 2)}
	next.Sites[site], next.Sites[peerSite] = own, peer
	return next, afterPositions
}

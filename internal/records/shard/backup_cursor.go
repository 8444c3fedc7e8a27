package shard

import (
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
	return earlier != nil && earlier.RunId == later.RunId &&
		(earlier.BootstrapId == later.BootstrapId || earlier.BootstrapId == 0 || later.BootstrapId == 0) &&
		crosssite.AreOfSameGroup(earlier.Positions[0], later.Positions[0]) && crosssite.AreOfSameGroup(earlier.Positions[1], later.Positions[1])
}

// advanceBackupCursor returns the cursor that follows a scan of this site, and the positions after which the site has
// changed since request.Cursor. They are nil if that cursor is void. The peer holds this site's log up to confirmedPosition.
func advanceBackupCursor(protocol *crosssite.State, confirmedPosition uint64, request *backupapi.ScanRequest) (next *backupapi.Cursor, afterPositions []uint64) {
	site, peerSite := ids.Site(protocol.Site), ids.Site(protocol.Site).GetPeer()
	own := &backupapi.SiteCursor{Positions: make([]uint64, 2), RunId: protocol.Recovery.GetRunId(), BootstrapId: request.BootstrapId}
	peer := &backupapi.SiteCursor{Positions: make([]uint64, 2), RunId: protocol.Recovery.GetPeerRunId()}
	own.Positions[site], own.Positions[peerSite] = protocol.LogPosition, protocol.MirrorPosition
	peer.Positions[site], peer.Positions[peerSite] = confirmedPosition, protocol.MirrorPosition
	if earlier := getSiteCursor(request.Cursor, site); haveSameLogs(earlier, own) && earlier.Positions[site] <= protocol.LogPosition {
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

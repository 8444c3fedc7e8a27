package blob

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/transfer"
)

// peerLookupInterval is long enough that an upload on a fast link sends no lookup.
const peerLookupInterval = time.Second

// startPeerLookups acts once, when the upload exceeds transfer.InitialWindow. From then on it asks the peer site whether
// an earlier attempt has delivered the file. If so it ends the stream, and WaitForPeer confirms the file with a push.
func (u *Upload) startPeerLookups() {
	if u.foundAtPeer != nil || u.Size <= transfer.InitialWindow {
		return
	}
	var reportFound context.CancelFunc
	u.foundAtPeer, reportFound = context.WithCancel(context.Background())
	u.schedulePeerLookup(reportFound)
}

func (u *Upload) schedulePeerLookup(reportFound func()) {
	time.AfterFunc(peerLookupInterval, func() {
		if u.peerStream.IsFinished() || u.peer.ctx.Err() != nil {
			return
		}
		// The body's hash is not verified yet, so the lookup must neither renew nor pin the file. A failed one is repeated.
		if existences, _ := u.peer.fetchExistences(u.peer.ctx, []ids.FileKey{u.Key}); existences[0] != existenceProven {
			u.schedulePeerLookup(reportFound)
			return
		}
		u.peerStream.MarkSuperseded()
		reportFound()
	})
}

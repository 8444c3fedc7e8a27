package blob

import "time"

// unsentUploadDelay exceeds the usual time from a staged file to its single_site receipt.
const unsentUploadDelay = 60 * time.Millisecond

// connectToPartner runs when the partner answers, which is before the verdict on its site ends. The first files
// then wait for no handshake, and do not avoid the partner for a failure from before the outage.
func (p *PeerReplicator) connectToPartner() {
	if partners := p.options.GetPeerNodes(); len(partners) > 0 {
		if partner := p.getPartnerAt(partners, 0); p.isUp(partner) {
			p.options.Transport.Connect(partner)
			p.links.IsSuspect(partner) // It probes a node whose last call failed.
		}
	}
}

// pushIfPeerReturns takes an upload that found the peer site gone. If the site returns before the request ends, the
// step needs the file there, and the gate would wait for it in vain before it fetched it.
func (u *Upload) pushIfPeerReturns() {
	time.AfterFunc(unsentUploadDelay, func() {
		if !u.peer.options.IsPeerSiteGone() && !u.isAbandoned.Load() {
			u.peer.startResend(u.FileInfo)
		}
	})
}

package shard

// IsPeerCaughtUp reports whether this replica leads, and the peer's group is seeded, attached and owes no file.
// Until then, the peer site may lack the locator of a file that its archive has.
func (r *Replica) IsPeerCaughtUp() bool {
	if r.leader == nil {
		return false
	}
	peer := r.leader.peer
	return peer.report != nil && !peer.isAbsent && !peer.isEmpty() && !peer.report.IsDetached && !peer.report.OwesFiles
}

package shardhost

// shardAnchor caches what a replica has told the node's anchor, so that most flushes take no lock.
type shardAnchor struct {
	detachNumber uint64
	isComplete   bool
}

// updateAnchor precedes the Flush that acknowledges the applied commands.
func (r *hostedReplica) updateAnchor() {
	tracker := r.host.options.Recovery.Evidence
	if number := r.replica.GetBacklogDetachNumber(); number != 0 && number != r.anchor.detachNumber {
		r.anchor.detachNumber = number
		tracker.RecordDetachment(r.shard, number)
	}
	if !r.anchor.isComplete && r.replica.HasAllOwnSteps() {
		r.anchor.isComplete = tracker.CompleteAnchor(r.shard)
	}
}

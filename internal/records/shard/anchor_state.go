package shard

import "serafin.example/store/internal/records/crosssite"

// GetBacklogDetachNumber returns the number of the open Detach if the peer may lack any other entry, or else 0.
// The caller must record it outside the replica's disk before the next Flush.
func (r *Replica) GetBacklogDetachNumber() uint64 {
	if protocol := r.machine.header.Protocol; protocol.GetIsDetached() && protocol.LogPosition > min(protocol.ConfirmedPosition+1, protocol.DetachPosition) {
		return protocol.DetachNumber
	}
	return 0
}

// HasAllOwnSteps reports whether the replica has a state that waits for no other disk of this site.
func (r *Replica) HasAllOwnSteps() bool {
	return r.CanServe() && !r.machine.header.Protocol.MayLackOwnSteps()
}

// AwaitsVoters reports whether a voter may have envelopes that the state lacks.
func (r *Replica) AwaitsVoters() bool { return r.machine.header.Protocol.AwaitsVoters() }

// IsOutdated reports whether the peer, the witness or the disk counters have shown that the state is an old copy.
func (r *Replica) IsOutdated() bool {
	return r.machine.header.Protocol.GetRecovery().GetDefect() == crosssite.Defect_DEFECT_OUTDATED
}

package shard

import "serafin.example/store/internal/domain/failover"

// DescribeMirror returns what this replica has of the peer's log. IsSeeded must be true.
func (r *Replica) DescribeMirror(isLeadershipConfirmed bool) failover.Mirror {
	protocol := r.machine.header.Protocol
	// Any other replica may have missed the Resync that ended the grant, or the Reseed that ended the declaration.
	isCurrent := r.IsLeader() && r.IsConfirmed() && isLeadershipConfirmed
	return failover.Mirror{
		Shard: r.machine.options.Shard, Closed: protocol.Closed, IsOpen: protocol.IsMirrorOpen, QueryNumber: protocol.Recovery.GetWitnessQueryNumber(),
		HasTakeover: isCurrent && protocol.ExcludesPeerGrant(), IsDeclaredDestroyed: isCurrent && protocol.Recovery.GetIsPeerDestroyed(),
	}
}

package witness

import (
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/net/transport"
)

// QueryGrants reads the state of a shard, also from a fenced site, and does not make this node count as up.
// done is called exactly once, within a second and possibly before QueryGrants returns, and must not block.
// With a witness of an older release the error wraps transport.ErrNoHandler.
func QueryGrants(network *transport.Transport, shard ids.Shard, done func(failover.GrantState, error)) {
	payload, err := (&GrantQuery{Shard: uint32(shard)}).MarshalVT()
	if err != nil {
		done(failover.GrantState{}, err)
		return
	}
	network.MarkRecoveryMethod(methodQueryGrants)
	network.StartCall(ids.Witness, transport.ChannelControl, methodQueryGrants, callTimeout, func(encoded []byte, err error) {
		reply := &GrantQueryReply{}
		if err == nil {
			err = reply.UnmarshalVT(encoded)
		}
		if err != nil {
			done(failover.GrantState{}, fmt.Errorf("query the witness for the grants of shard %d: %w", shard, err))
			return
		}
		done(reply.getGrantState(), nil)
	}, payload)
}

func (r *GrantQueryReply) getGrantState() failover.GrantState {
	return failover.GrantState{
		Granted: [2]uint64{r.State.GetGrantedA(), r.State.GetGrantedB()}, Takeover: [2]uint64{r.State.GetTakeoverA(), r.State.GetTakeoverB()},
		BarredBy: [2]uint64{r.State.GetBarredByA(), r.State.GetBarredByB()},
		Trust:    failover.Trust(min(r.Trust, uint32(failover.TrustConfirmed))), QueryNumber: r.QueryNumber, MayPeerSiteRun: r.MayPeerSiteRun,
	}
}

// GetGrantState returns what QueryGrants would, except for MayPeerSiteRun.
func (l *Ledger) GetGrantState(shard ids.Shard) failover.GrantState {
	return l.newGrantQueryReply(shard).getGrantState()
}

func (l *Ledger) newGrantQueryReply(id ids.Shard) *GrantQueryReply {
	shard := &l.shards[id]
	return &GrantQueryReply{State: shard.getState(), Trust: uint32(l.getShardTrust(shard)), QueryNumber: l.queryNumber}
}

func answerGrantQuery(a *arbiter, request *transport.Request) ([]byte, error) {
	query := &GrantQuery{}
	if err := query.UnmarshalVT(request.Payload); err != nil {
		return nil, fmt.Errorf("decode grant query: %w", err)
	}
	if int(query.Shard) >= len(a.ledger.shards) {
		return nil, fmt.Errorf("shard %d is not below the shard count %d", query.Shard, len(a.ledger.shards))
	}
	reply := a.ledger.newGrantQueryReply(ids.Shard(query.Shard))
	reply.MayPeerSiteRun = !a.presence.isGone(request.From.GetSite().GetPeer())
	return reply.MarshalVT()
}

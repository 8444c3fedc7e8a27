package coordinator

import (
	"cmp"
	"encoding/json"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

// declarationTally decides the answer to a declaration from the nodes' replies.
type declarationTally struct {
	shardCount int
	peerSite   ids.Site
	// isPeerSilent means that neither this node nor the witness hears the peer site.
	isPeerSilent bool

	completed []ids.Shard
	lostSteps []storeapi.LostStep
	// The other fields describe the last round.
	refused    []ids.Shard
	failure    error
	replyCount int
}

func (t *declarationTally) addRound(replies [][]byte) error {
	t.refused, t.failure, t.replyCount = nil, nil, len(replies)
	for _, reply := range replies {
		var declared declaration
		if err := json.Unmarshal(reply, &declared); err != nil {
			return err
		}
		t.completed, t.lostSteps = append(t.completed, declared.Shards...), append(t.lostSteps, declared.LostSteps...)
		if declared.Problem != nil && declared.Problem.Code != problem.InvalidTransition {
			t.failure = declared.Problem
		}
		if !t.isPeerSilent {
			t.refused = append(t.refused, declared.Refused...)
		} else if len(declared.Refused) > 0 {
			t.failure = shard.NewVerdictError(t.peerSite)
		}
	}
	slices.SortFunc(t.lostSteps, func(a, b storeapi.LostStep) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.EnvelopeID, b.EnvelopeID), cmp.Compare(a.Version, b.Version), cmp.Compare(a.IdempotencyKey, b.IdempotencyKey))
	})
	t.lostSteps = slices.Compact(t.lostSteps)
	return nil
}

// isRefused means that the peer site runs, no shard has found its peer group lost, and no earlier attempt has removed a step.
func (t *declarationTally) isRefused() bool {
	return len(t.completed) == 0 && len(t.refused) > 0 && len(t.lostSteps) == 0
}

// listPendingShards omits refusing shards: the site's new nodes have seeded them, so they have nothing to give up.
func (t *declarationTally) listPendingShards() (pending []ids.Shard) {
	for id := range ids.Shard(t.shardCount) {
		if !slices.Contains(t.completed, id) && !slices.Contains(t.refused, id) {
			pending = append(pending, id)
		}
	}
	return pending
}

func (t *declarationTally) isDecided() bool { return len(t.listPendingShards()) == 0 }

func (t *declarationTally) getReport() (storeapi.DeclarationReport, error) {
	pending := t.listPendingShards()
	switch {
	case t.isRefused():
		return storeapi.DeclarationReport{}, shard.NewLivePeerError(t.peerSite)
	case len(pending) == 0, t.isPeerSilent && t.failure == nil && t.replyCount > 0:
		return storeapi.DeclarationReport{LostSteps: append([]storeapi.LostStep{}, t.lostSteps...), PendingShards: pending}, nil
	default:
		return storeapi.DeclarationReport{}, problem.Unavailablef(problem.ReasonOutcomeUnknown, "%d of %d shards, such as shard %d, have not carried out the declaration; repeat it. Cause: %v",
			len(pending), t.shardCount, pending[0], cmp.Or(t.failure, shard.ErrNotLeader))
	}
}

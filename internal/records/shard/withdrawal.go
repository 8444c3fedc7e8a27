package shard

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// withdrawnCreate is a create that lost the tie-break against one of the peer.
type withdrawnCreate struct {
	key   ids.EnvelopeKey
	birth crosssite.Birth
}

// restartWithdrawnOperations evaluates again the operations that wait for a withdrawn create, and removes
// its envelope from the list pages that wait.
func (s *operationScheduler) restartWithdrawnOperations() {
	if len(s.withdrawnCreates) == 0 {
		return
	}
	isWithdrawnBirth, isWithdrawnKey := map[crosssite.Birth]bool{}, map[ids.EnvelopeKey]bool{}
	for _, withdrawn := range s.withdrawnCreates {
		isWithdrawnBirth[withdrawn.birth], isWithdrawnKey[withdrawn.key] = true, true
	}
	s.withdrawnCreates = nil
	for _, waiter := range s.finalityWaiters {
		switch o := waiter.operation; {
		case !waiter.isCurrent():
		case isWithdrawnBirth[waiter.birth]:
			o.checkedVersion = 0
			s.evaluateOperation(o)
		case waiter.page != nil:
			waiter.page.Items = slices.DeleteFunc(waiter.page.Items, func(item *ListItem) bool {
				return isWithdrawnKey[ListPosition(item.Position).getEnvelopeKey(ids.Tenant(o.ListQuery.Tenant))]
			})
		}
	}
}

// awaitCreate reports whether it has suspended an action until the create of target is final. A second
// step would prevent the withdrawal of the create. No client waits here, since none has the id yet.
func (s *operationScheduler) awaitCreate(o *operation, target *history) bool {
	if create := target.steps[0].location; !s.protocol.CanWithdraw(create) && !s.protocol.CanYieldToPrecedence(create) || create.Position <= s.peer.confirmedPosition {
		return false
	}
	s.awaitFinality(o, target, 1, func() { s.evaluateOperation(o) })
	return true
}

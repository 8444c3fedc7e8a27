package shard

import (
	"serafin.example/store/internal/clusterversion"
	"serafin.example/store/internal/envelope"
)

// completeRequest gives a reassignment without a name the party's present one, so that the step states both values.
func (m *machine) completeRequest(target *history, request *envelope.Request) *envelope.Request {
	if request.Type != envelope.StepType_STEP_TYPE_REASSIGN || request.Name != "" || !m.isVersionActive(clusterversion.Recovery) {
		return request
	}
	completed := cloneMessage(request)
	completed.Name = target.buildSummary().Parties[target.state.FindParty(request.PartyId)].Name
	return completed
}

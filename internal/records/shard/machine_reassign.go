package shard

import (
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
)

// maxKeptNameSize bounds the bytes that a step gains when it is applied, which neither admission nor maxCommandSize counts.
const maxKeptNameSize = 1 << 10

func (m *machine) keepsPartyName(request *envelope.Request) bool {
	return request.Type == envelope.StepType_STEP_TYPE_REASSIGN && request.Name == "" && m.isVersionActive(clusterversion.Recovery)
}

// checkAction is State.CheckRequest with the preconditions on files and the limit for a kept name.
func (m *machine) checkAction(target *history, request *envelope.Request) *problem.Error {
	if rejection := target.state.CheckRequest(request, m.header.Limits); rejection != nil {
		return rejection
	}
	if rejection := target.state.CheckReplacedFiles(request, m.header.Limits, target.iterateFiles); rejection != nil || !m.keepsPartyName(request) {
		return rejection
	}
	if size := len(target.findPartyName(m.storage, request.PartyId)); size > maxKeptNameSize {
		return problem.Errorf(problem.TooLarge, "name is required, because the present name of party_id %q has %d bytes; the limit for keeping it is %d",
			request.PartyId, size, maxKeptNameSize)
	}
	return nil
}

// completeRequest gives a reassignment without a name the party's present one, so that the step states both values.
func (m *machine) completeRequest(target *history, request *envelope.Request) *envelope.Request {
	if !m.keepsPartyName(request) {
		return request
	}
	completed := cloneMessage(request)
	completed.Name = target.findPartyName(m.storage, request.PartyId)
	return completed
}

// findPartyName decodes only the step that last named the party.
func (h *history) findPartyName(storage Reader, partyID string) string {
	for index, step := range slices.Backward(h.steps) {
		if step.stepDetails != nil && step.reassignedPartyID != nil && *step.reassignedPartyID == partyID {
			return h.loadCompleteStep(storage, index).decodeRequest().Name
		}
	}
	return h.steps[0].decodeRequest().Parties[h.state.FindParty(partyID)].Name
}

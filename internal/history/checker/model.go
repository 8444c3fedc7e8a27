package checker

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
)

// state is an envelope at one version, by the rules of the API.
type state struct {
	parties []client.Party
	// steps is the audit trail up to this version.
	steps  []history.Step
	status client.EnvelopeStatus
}

// replaySteps returns the state at each version from 0.
func replaySteps(parties []client.Party, steps []history.Step) []state {
	states := []state{{}}
	for position, step := range steps {
		next := state{parties: parties, steps: steps[:position+1], status: client.StatusSent}
		switch {
		case step.Type == client.StepVoid:
			next.status = client.StatusVoided
		case step.Type == client.StepDecline:
			next.status = client.StatusDeclined
		case !slices.ContainsFunc(parties, next.isUnfinished):
			next.status = client.StatusCompleted
		}
		states = append(states, next)
	}
	return states
}

func (s state) isUnfinished(party client.Party) bool {
	return party.Role != client.RoleCC && !slices.ContainsFunc(s.steps, func(step history.Step) bool {
		return step.PartyID == party.ID && step.Type != client.StepView
	})
}

// allowsTransition reports whether request can be the next step, whatever its expected version.
func (s state) allowsTransition(request *history.Request) bool {
	if s.status != client.StatusSent || request.Type == client.StepView || request.Type == client.StepVoid {
		return s.status == client.StatusSent
	}
	position := slices.IndexFunc(s.parties, func(party client.Party) bool { return party.ID == request.PartyID })
	if position < 0 {
		return false
	}
	party := s.parties[position]
	isWrongRole := request.Type == client.StepSign && party.Role != client.RoleSigner || request.Type == client.StepApprove && party.Role != client.RoleApprover
	isWaiting := slices.ContainsFunc(s.parties, func(other client.Party) bool { return other.Order < party.Order && s.isUnfinished(other) })
	return s.isUnfinished(party) && !isWrongRole && !isWaiting
}

// isRejection reports an answer that depends on the steps of an envelope.
func isRejection(o *operation) bool {
	return o.Code == client.CodeVersionConflict || o.Code == client.CodeInvalidTransition || o.Code == client.CodeIdempotencyKeyReused
}

// justifiesRejection reports whether the rejection o is the right answer in this state.
func (s state) justifiesRejection(o *operation) bool {
	if o.Kind == history.Purge {
		return s.status == client.StatusSent
	}
	position := slices.IndexFunc(s.steps, func(step history.Step) bool { return step.Key == o.Request.Key })
	switch {
	case position >= 0:
		return o.Code == client.CodeIdempotencyKeyReused && s.steps[position].RequestID != o.Request.ID
	case o.Code == client.CodeVersionConflict:
		return o.Request.ExpectedVersion != 0 && o.Request.ExpectedVersion != len(s.steps)
	default:
		return o.Code == client.CodeInvalidTransition && !s.allowsTransition(o.Request)
	}
}

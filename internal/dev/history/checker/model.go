package checker

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// state is an envelope at one version, by the rules of the API.
type state struct {
	parties []client.Party
	// steps is the audit trail up to this version.
	steps  []history.Step
	status client.EnvelopeStatus
}

var statusesByLastStep = map[client.StepType]client.EnvelopeStatus{
	client.StepVoid: client.StatusVoided, client.StepDecline: client.StatusDeclined, client.StepExpire: client.StatusExpired, client.StepSeal: client.StatusCompleted,
}

// replaySteps returns the state at each version from 0.
func replaySteps(create *history.Request, steps []history.Step) []state {
	states, parties := []state{{}}, create.Parties
	for position, step := range steps {
		if partyIndex := findParty(parties, step.PartyID); step.Type == client.StepReassign && partyIndex >= 0 {
			parties = slices.Clone(parties)
			parties[partyIndex].Email = step.Email
		}
		next := state{parties: parties, steps: steps[:position+1], status: statusesByLastStep[step.Type]}
		switch {
		case step.Type == client.StepImport:
			next.status = create.ImportStatus
		case next.status != "":
		case slices.ContainsFunc(parties, next.isUnfinished):
			next.status = client.StatusSent
		case create.SealMode == client.SealManual:
			next.status = client.StatusAwaitingSeal
		default:
			next.status = client.StatusCompleted
		}
		states = append(states, next)
	}
	return states
}

func findParty(parties []client.Party, partyID string) int {
	return slices.IndexFunc(parties, func(party client.Party) bool { return party.ID == partyID })
}

func (s state) hasActed(party client.Party) bool {
	return slices.ContainsFunc(s.steps, func(step history.Step) bool {
		return step.PartyID == party.ID && step.Type != client.StepView && step.Type != client.StepReassign
	})
}

func (s state) isUnfinished(party client.Party) bool {
	return party.Role != client.RoleCC && !s.hasActed(party)
}

// isPending reports whether it is the turn of party.
func (s state) isPending(party client.Party) bool {
	isWaiting := slices.ContainsFunc(s.parties, func(other client.Party) bool { return other.Order < party.Order && s.isUnfinished(other) })
	return s.status == client.StatusSent && s.isUnfinished(party) && !isWaiting
}

func (s state) listPendingPartyIDs() (partyIDs []string) {
	for _, party := range s.parties {
		if s.isPending(party) {
			partyIDs = append(partyIDs, party.ID)
		}
	}
	return partyIDs
}

// allowsTransition reports whether request can be the next step, whatever its expected version.
func (s state) allowsTransition(request *history.Request) bool {
	switch {
	case request.Type == client.StepView || request.Type == client.StepVoid:
		return !history.IsTerminal(s.status)
	case request.Type == client.StepSeal:
		return s.status == client.StatusAwaitingSeal
	case s.status != client.StatusSent:
		return false
	}
	position := findParty(s.parties, request.PartyID)
	if position < 0 {
		return false
	}
	party := s.parties[position]
	if request.Type == client.StepReassign {
		return !s.hasActed(party)
	}
	isWrongRole := request.Type == client.StepSign && party.Role != client.RoleSigner || request.Type == client.StepApprove && party.Role != client.RoleApprover
	return s.isPending(party) && !isWrongRole
}

// isRejection reports an answer that depends on the steps of an envelope.
func isRejection(o *operation) bool {
	return o.Code == client.CodeVersionConflict && o.Holds == nil || o.Code == client.CodeInvalidTransition || o.Code == client.CodeIdempotencyKeyReused
}

// justifiesRejection reports whether the rejection o is the right answer in this state.
func (s state) justifiesRejection(o *operation) bool {
	if o.Kind == history.Purge {
		return !history.IsTerminal(s.status)
	}
	position := slices.IndexFunc(s.steps, func(step history.Step) bool { return step.Key == o.Request.Key })
	switch {
	case position >= 0:
		return o.Code == client.CodeIdempotencyKeyReused && s.steps[position].RequestID != o.Request.ID
	case o.Code == client.CodeVersionConflict:
		return o.Request.ExpectedVersion != 0 && o.Request.ExpectedVersion != len(s.steps) || !s.allowsReplacement(o.Request)
	default:
		return o.Code == client.CodeInvalidTransition && !s.allowsTransition(o.Request)
	}
}

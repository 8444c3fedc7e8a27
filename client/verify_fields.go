package client

import (
	"maps"
	"slices"
)

// verifyFields checks that the top-level fields, which no hash covers, follow from the steps.
func (r *Record) verifyFields() error {
	create := &r.Steps[0]
	switch {
	case create.Type != StepCreate:
		return newVerificationError("step 1 has type %q", create.Type)
	case r.Title != create.Title:
		return newVerificationError("title differs from step 1")
	case !slices.Equal(r.Documents, create.Files):
		return newVerificationError("documents differ from the files of step 1")
	case !maps.Equal(r.Metadata, create.Metadata):
		return newVerificationError("metadata differs from step 1")
	case !slices.EqualFunc(r.Parties, create.Parties, func(state PartyState, party Party) bool { return state.Party == party }):
		return newVerificationError("parties differ from step 1")
	}
	replay := envelopeReplay{parties: create.Parties, outcomes: make([]PartyStatus, len(create.Parties)), status: StatusSent}
	for index := 1; index < len(r.Steps); index++ {
		if step := &r.Steps[index]; !replay.applyStep(step) {
			return newVerificationError("step %d (%s by party %q) is not a valid transition", step.Version, step.Type, step.PartyID)
		}
	}
	if r.Status != replay.status {
		return newVerificationError("status is %q, but the steps lead to %q", r.Status, replay.status)
	}
	for index, party := range r.Parties {
		if !replay.allowsPartyStatus(index, party.Status) {
			return newVerificationError("status %q of party %q does not follow from the steps", party.Status, party.ID)
		}
	}
	return nil
}

// envelopeReplay applies the API's transition rules to a list of steps.
type envelopeReplay struct {
	parties []Party
	// outcomes holds PartySigned, PartyApproved, PartyDeclined or "" for each party.
	outcomes []PartyStatus
	status   EnvelopeStatus
}

// applyStep reports whether step is a valid next step.
func (r *envelopeReplay) applyStep(step *Step) bool {
	if r.status != StatusSent {
		return false
	}
	if step.Type == StepVoid {
		r.status = StatusVoided
		return step.PartyID == ""
	}
	index := slices.IndexFunc(r.parties, func(party Party) bool { return party.ID == step.PartyID })
	switch {
	case index < 0:
		return false
	case step.Type == StepView:
		return true
	case !r.hasTurn(index):
		return false
	case step.Type == StepDecline:
		r.outcomes[index], r.status = PartyDeclined, StatusDeclined
		return true
	case step.Type == StepSign && r.parties[index].Role == RoleSigner:
		r.outcomes[index] = PartySigned
	case step.Type == StepApprove && r.parties[index].Role == RoleApprover:
		r.outcomes[index] = PartyApproved
	default:
		return false
	}
	for other := range r.parties {
		if r.isUnfinished(other) {
			return true
		}
	}
	r.status = StatusCompleted
	return true
}

func (r *envelopeReplay) isUnfinished(index int) bool {
	return r.parties[index].Role != RoleCC && r.outcomes[index] == ""
}

func (r *envelopeReplay) hasTurn(index int) bool {
	for other, party := range r.parties {
		if party.Order < r.parties[index].Order && r.isUnfinished(other) {
			return false
		}
	}
	return r.isUnfinished(index)
}

func (r *envelopeReplay) allowsPartyStatus(index int, status PartyStatus) bool {
	switch {
	case r.parties[index].Role == RoleCC:
		return status == PartyCopied
	case r.outcomes[index] != "":
		return status == r.outcomes[index]
	case r.status != StatusSent:
		// The API does not define whose turn it is in a declined or voided envelope.
		return status == PartyWaiting || status == PartyPending
	case r.hasTurn(index):
		return status == PartyPending
	default:
		return status == PartyWaiting
	}
}

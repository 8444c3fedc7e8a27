package client

import (
	"maps"
	"slices"
	"time"
)

// verifyFields checks that the top-level fields, which no hash covers, follow from the steps.
func (r *Record) verifyFields() error {
	create := &r.Steps[0]
	switch {
	case create.Type != StepCreate && create.Type != StepImport:
		return newVerificationError("step 1 has type %q", create.Type)
	case r.Title != create.Title:
		return newVerificationError("title differs from step 1")
	case !slices.Equal(r.Documents, create.Files):
		return newVerificationError("documents differ from the files of step 1")
	case !maps.Equal(r.Metadata, create.Metadata):
		return newVerificationError("metadata differs from step 1")
	case r.ExternalID != create.ExternalID || !r.ExpiresAt.Equal(create.ExpiresAt) || r.SealMode != create.SealMode:
		return newVerificationError("external_id, expires_at or seal_mode differs from step 1")
	case !r.Import.isEqual(create.Import) || (r.Import != nil) != (create.Type == StepImport):
		return newVerificationError("import differs from step 1")
	case r.Import != nil:
		return r.verifyImportedFields()
	}
	replay := envelopeReplay{
		parties: slices.Clone(create.Parties), outcomes: make([]PartyStatus, len(create.Parties)), status: StatusSent,
		expiresAt: create.ExpiresAt, sealMode: create.SealMode,
	}
	for index := 1; index < len(r.Steps); index++ {
		if step := &r.Steps[index]; !replay.applyStep(step) {
			return newVerificationError("step %d (%s by party %q) is not a valid transition", step.Version, step.Type, step.PartyID)
		}
	}
	if !slices.EqualFunc(r.Parties, replay.parties, func(state PartyState, party Party) bool { return state.Party == party }) {
		return newVerificationError("parties differ from step 1 and its reassignments")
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
	outcomes  []PartyStatus
	status    EnvelopeStatus
	expiresAt time.Time
	sealMode  SealMode
}

// applyStep reports whether step is a valid next step.
func (r *envelopeReplay) applyStep(step *Step) bool {
	index := slices.IndexFunc(r.parties, func(party Party) bool { return party.ID == step.PartyID })
	switch {
	case r.status == StatusAwaitingSeal && step.Type == StepSeal:
		r.status = StatusCompleted
		return step.PartyID == "" && len(step.Files) > 0
	case r.status == StatusAwaitingSeal && step.Type == StepVoid:
		r.status = StatusVoided
		return step.PartyID == ""
	case r.status == StatusAwaitingSeal:
		return step.Type == StepView && index >= 0
	case r.status != StatusSent:
		return false
	case !r.expiresAt.IsZero() && !step.Time.Before(r.expiresAt):
		r.status = StatusExpired
		return step.Type == StepExpire && step.PartyID == ""
	case step.Type == StepVoid:
		r.status = StatusVoided
		return step.PartyID == ""
	default:
		return index >= 0 && r.applyPartyStep(step, index)
	}
}

// applyPartyStep is applyStep for a step that names the party at index, while the status is StatusSent.
func (r *envelopeReplay) applyPartyStep(step *Step, index int) bool {
	switch {
	case step.Type == StepView:
		return true
	case step.Type == StepReassign:
		r.parties[index].Name, r.parties[index].Email = step.Name, step.Email
		return r.outcomes[index] == ""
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
	if r.sealMode == SealManual {
		r.status = StatusAwaitingSeal
	}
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
		// The API does not define whose turn it is in a declined, voided or expired envelope.
		return status == PartyWaiting || status == PartyPending
	case r.hasTurn(index):
		return status == PartyPending
	default:
		return status == PartyWaiting
	}
}

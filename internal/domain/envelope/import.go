package envelope

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"serafin.example/store/internal/base/problem"
)

// MaxSourceLength is in characters.
const MaxSourceLength = 255

// outcomeStatuses is indexed by PartyOutcome.
var outcomeStatuses = []partyStatus{"", partyWaiting, partySigned, partyApproved, partyDeclined, partyCopied}

// GetName returns the party status that stands for the outcome in the public API.
func (o PartyOutcome) GetName() string { return string(outcomeStatuses[o]) }

// ParsePartyOutcome returns the outcome with the given name. "pending" is none.
func ParsePartyOutcome(name string) (outcome PartyOutcome, ok bool) {
	index := slices.Index(outcomeStatuses, partyStatus(name))
	return PartyOutcome(index), index > 0
}

// CreatesEnvelope reports whether a step of this type has version 1.
func (t StepType) CreatesEnvelope() bool {
	return t == StepType_STEP_TYPE_CREATE || t == StepType_STEP_TYPE_IMPORT
}

// IsImport reports whether r has type import. r may be nil.
func (r *Request) IsImport() bool { return r.GetType() == StepType_STEP_TYPE_IMPORT }

// getFinalOutcome returns the outcome of a party with this role in a completed envelope.
func (r Role) getFinalOutcome() PartyOutcome {
	switch r {
	case Role_ROLE_SIGNER:
		return PartyOutcome_PARTY_OUTCOME_SIGNED
	case Role_ROLE_APPROVER:
		return PartyOutcome_PARTY_OUTCOME_APPROVED
	default:
		return PartyOutcome_PARTY_OUTCOME_COPIED
	}
}

// GetDefaultOutcome returns the outcome of a party for which an import with the given status states none.
func (r Role) GetDefaultOutcome(status Status) PartyOutcome {
	if status == Status_STATUS_COMPLETED || r == Role_ROLE_CC {
		return r.getFinalOutcome()
	}
	return PartyOutcome_PARTY_OUTCOME_WAITING
}

// listOutcomes returns the outcomes that a party with this role can have in an envelope with the given status.
func (r Role) listOutcomes(status Status) []PartyOutcome {
	switch {
	case status == Status_STATUS_COMPLETED || r == Role_ROLE_CC:
		return []PartyOutcome{r.getFinalOutcome()}
	case status == Status_STATUS_DECLINED:
		return []PartyOutcome{PartyOutcome_PARTY_OUTCOME_WAITING, r.getFinalOutcome(), PartyOutcome_PARTY_OUTCOME_DECLINED}
	default:
		return []PartyOutcome{PartyOutcome_PARTY_OUTCOME_WAITING, r.getFinalOutcome()}
	}
}

// checkImportShape guards the code that indexes by the values of a step, which may come from untrusted storage.
func (r *Request) checkImportShape() error {
	original := r.Import
	switch {
	case r.IsImport() != (original != nil):
		return fmt.Errorf("type %s does not fit the presence of an import", r.Type)
	case original == nil:
		return nil
	case Status_name[int32(original.Status)] == "" || !original.Status.IsTerminal() || len(original.Parties) != len(r.Parties):
		return fmt.Errorf("the import has status %s and %d outcomes for %d parties", original.Status, len(original.Parties), len(r.Parties))
	case slices.ContainsFunc(original.Parties, func(party *ImportedParty) bool { return PartyOutcome_name[int32(party.GetOutcome())] == "" }):
		return fmt.Errorf("a party of the import has an unknown outcome")
	}
	return nil
}

// validateImport requires one element of r.Import.Parties for each party.
func (r *Request) validateImport() *problem.Error {
	original := r.Import
	switch length := utf8.RuneCountInString(original.Source); {
	case length == 0 || length > MaxSourceLength:
		return problem.Permanentf(problem.InvalidRequest, "source is %.80q; expected the name of the original system, in 1 to %d characters", original.Source, MaxSourceLength)
	case r.ExternalId == "":
		return problem.Permanentf(problem.InvalidRequest, "external_id is required; expected the envelope's id in the original system")
	case strings.TrimSpace(original.Source) != original.Source || strings.TrimSpace(r.ExternalId) != r.ExternalId:
		// A padded copy of an imported line would become a second envelope.
		return problem.Permanentf(problem.InvalidRequest, "source %.80q or external_id %.80q starts or ends with white space", original.Source, r.ExternalId)
	case !original.Status.IsTerminal():
		return problem.Permanentf(problem.InvalidRequest, "status is required; expected completed, declined, voided or expired")
	case original.CreatedAtUnixMicro == 0:
		return problem.Permanentf(problem.InvalidRequest, "created_at is required")
	case original.EndedAtUnixMicro == 0:
		return problem.Permanentf(problem.InvalidRequest, "ended_at is required")
	case original.EndedAtUnixMicro < original.CreatedAtUnixMicro:
		return problem.Permanentf(problem.InvalidRequest, "ended_at is %s, before created_at %s", formatTime(original.EndedAtUnixMicro), formatTime(original.CreatedAtUnixMicro))
	}
	if err := ValidateParties(r.Parties); err != nil {
		return err
	}
	for index, party := range original.Parties {
		if err := original.validateParty(index, r.Parties[index].Role, party); err != nil {
			return err
		}
	}
	if err := ValidateDocuments(r.Files, SealMode_SEAL_MODE_AUTOMATIC); err != nil {
		return err
	}
	return r.CheckDocuments()
}

func (i *Import) validateParty(index int, role Role, party *ImportedParty) *problem.Error {
	if outcomes := role.listOutcomes(i.Status); !slices.Contains(outcomes, party.Outcome) {
		names := make([]string, len(outcomes))
		for position, outcome := range outcomes {
			names[position] = outcome.GetName()
		}
		return problem.Permanentf(problem.InvalidRequest, "parties[%d].status is %q; expected one of %q for role %q in an envelope with status %q",
			index, party.Outcome.GetName(), names, role.GetName(), i.Status.GetName())
	}
	switch actedAt := party.ActedAtUnixMicro; {
	case actedAt == 0:
		return nil
	case party.Outcome == PartyOutcome_PARTY_OUTCOME_WAITING || party.Outcome == PartyOutcome_PARTY_OUTCOME_COPIED:
		return problem.Permanentf(problem.InvalidRequest, "parties[%d].acted_at is set, but the party has status %q; expected signed, approved or declined", index, party.Outcome.GetName())
	case actedAt < i.CreatedAtUnixMicro || actedAt > i.EndedAtUnixMicro:
		return problem.Permanentf(problem.InvalidRequest, "parties[%d].acted_at is %s; expected a time from created_at %s to ended_at %s",
			index, formatTime(actedAt), formatTime(i.CreatedAtUnixMicro), formatTime(i.EndedAtUnixMicro))
	}
	return nil
}

func formatTime(unixMicro int64) string {
	return time.UnixMicro(unixMicro).UTC().Format(time.RFC3339Nano)
}

// applyImport records the outcomes of an import.
func (r *routing) applyImport(original *Import) {
	for index, party := range original.GetParties() {
		switch party.Outcome {
		case PartyOutcome_PARTY_OUTCOME_SIGNED, PartyOutcome_PARTY_OUTCOME_APPROVED:
			r.finished.addIndex(index)
		case PartyOutcome_PARTY_OUTCOME_DECLINED:
			r.declined.addIndex(index)
		}
	}
}

// appendImport appends the member `import` of a step, a record or a summary in canonical JSON, or nothing if original is nil.
func appendImport(buffer []byte, original *Import, parties []*Party) []byte {
	if original == nil {
		return buffer
	}
	buffer = appendTime(append(buffer, `,"import":{"created_at":`...), original.CreatedAtUnixMicro)
	buffer = appendTime(append(buffer, `,"ended_at":`...), original.EndedAtUnixMicro)
	buffer = append(buffer, `,"parties":[`...)
	for index, party := range original.Parties {
		buffer = append(appendSeparator(buffer, index), '{')
		if party.ActedAtUnixMicro != 0 {
			buffer = append(appendTime(append(buffer, `"acted_at":`...), party.ActedAtUnixMicro), ',')
		}
		buffer = appendString(append(buffer, `"id":`...), parties[index].Id)
		buffer = append(appendString(append(buffer, `,"status":`...), party.Outcome.GetName()), '}')
	}
	buffer = appendString(append(buffer, `],"source":`...), original.Source)
	return append(appendString(append(buffer, `,"status":`...), original.Status.GetName()), '}')
}

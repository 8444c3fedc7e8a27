package api

import (
	"time"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
)

// maxImportClockLead is how far the clock of the original system may be ahead of the agreed time.
const maxImportClockLead = 5 * time.Minute

// parsePastImport is parseImport, and refuses an ended_at in the future. No other time of a valid import is later.
func (c *call) parsePastImport(data []byte) (*envelope.Request, error) {
	request, err := parseImport(data)
	if err != nil {
		return nil, err
	}
	latestTime, isCertain := time.Now(), true
	if c.ReadLatestTime != nil {
		latestTime, isCertain = c.ReadLatestTime()
	}
	switch endTime := time.UnixMicro(request.Import.EndedAtUnixMicro).UTC(); {
	case endTime.Sub(latestTime) <= maxImportClockLead:
		return request, nil
	case !isCertain:
		return nil, problem.Unavailablef(problem.ReasonTimeout, "ended_at is %q, which is after this site's time, but that time is uncertain", endTime.Format(time.RFC3339Nano)).WithNotApplied()
	default:
		return nil, problem.Permanentf(problem.InvalidRequest, "ended_at is %q, which is in the future", endTime.Format(time.RFC3339Nano))
	}
}

// parseImport parses and validates the JSON of POST /v1/imports.
func parseImport(data []byte) (*envelope.Request, error) {
	original := &envelope.Import{}
	request := &envelope.Request{Type: envelope.StepType_STEP_TYPE_IMPORT, Import: original}
	if err := decodeJSON(data, func(d *decoder) { d.readObject(func(name []byte) { d.readImportMember(request, name) }) }); err != nil {
		return nil, err
	}
	for index, party := range original.Parties {
		if party.Outcome == envelope.PartyOutcome_PARTY_OUTCOME_UNSPECIFIED {
			party.Outcome = request.Parties[index].Role.GetDefaultOutcome(original.Status)
		}
	}
	return completeRequest(request)
}

func (d *decoder) readImportMember(request *envelope.Request, name []byte) {
	switch original := request.Import; string(name) {
	case "source":
		original.Source = d.readOptionalString()
	case "status":
		if !d.skipNull() {
			original.Status = d.readTerminalStatus()
		}
	case "created_at":
		original.CreatedAtUnixMicro = d.readPastTime()
	case "ended_at":
		original.EndedAtUnixMicro = d.readPastTime()
	case "parties":
		d.readOptionalArray(envelope.MaxPartyCount, func() { d.readImportedParty(request) })
	case "title", "documents", "metadata", "external_id":
		d.readSharedMember(request, name)
	default:
		d.rejectMember("source, external_id, status, created_at, ended_at, title, parties, documents or metadata")
	}
}

func (d *decoder) readTerminalStatus() envelope.Status {
	name := d.readBytes()
	status, ok := envelope.ParseStatus(string(name))
	if !ok || !status.IsTerminal() {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected completed, declined, voided or expired, because only a finished envelope can be imported", name)
	}
	return status
}

// readPastTime returns 0 for null. parsePastImport compares the time with the present.
func (d *decoder) readPastTime() int64 {
	if d.skipNull() {
		return 0
	}
	text := d.readBytes()
	instant, isValid := parseTime(string(text))
	if !isValid || instant.UnixMicro() <= 0 {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected an RFC 3339 time with a zone, after 1970-01-01T00:00:00Z, such as 2021-03-04T17:00:00Z", text)
	}
	return instant.UnixMicro()
}

func (d *decoder) readImportedParty(request *envelope.Request) {
	party, imported := newDefaultParty(), &envelope.ImportedParty{}
	request.Parties, request.Import.Parties = append(request.Parties, party), append(request.Import.Parties, imported)
	d.readObject(func(name []byte) {
		switch {
		case string(name) == "status":
			if !d.skipNull() {
				imported.Outcome = d.readPartyOutcome()
			}
		case string(name) == "acted_at":
			imported.ActedAtUnixMicro = d.readPastTime()
		case !d.readPartyMember(party, name):
			d.rejectMember("id, name, email, role, order, status or acted_at")
		}
	})
}

func (d *decoder) readPartyOutcome() envelope.PartyOutcome {
	name := d.readBytes()
	outcome, ok := envelope.ParsePartyOutcome(string(name))
	if !ok {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected signed, approved, declined, waiting or copied", name)
	}
	return outcome
}

package envelope

import (
	"slices"
	"strconv"

	"serafin.example/store/internal/base/ids"
)

// BuildSummary describes the envelope for a list. create is the request of step 1, and reassignments
// holds the requests of type reassign in order.
func (s *State) BuildSummary(create *Request, reassignments []*Request) *Summary {
	summary := &Summary{
		Version: s.version, Status: s.status, Title: create.Title, Parties: create.Parties,
		CreateTimeUnixMicro: s.createTimeMicro, UpdateTimeUnixMicro: s.lastTimeMicro,
		ExternalId: create.ExternalId, ExpiresAtUnixMicro: create.ExpiresAtUnixMicro, SealMode: create.SealMode, Import: create.Import,
	}
	if create.IsBulk {
		summary.BulkSendId = create.RequestId
	}
	for _, request := range reassignments {
		summary.Parties = reassignParty(summary.Parties, request)
	}
	summary.PartyStatuses = s.routing.listPartyStatuses(s.status)
	return summary
}

// reassignParty returns a copy of parties with the name and email of request.
func reassignParty(parties []*Party, request *Request) []*Party {
	parties = slices.Clone(parties)
	for index, party := range parties {
		if party.Id == request.PartyId {
			parties[index] = &Party{Id: party.Id, Name: request.Name, Email: request.Email, Role: party.Role, Order: party.Order}
		}
	}
	return parties
}

// StreamSummaryJSON appends the public form of summary. See StreamRecordJSON for flushBuffer.
func StreamSummaryJSON(buffer []byte, id ids.EnvelopeID, summary *Summary, flushBuffer func([]byte) []byte) []byte {
	buffer = appendDescription(appendHeadMembers(append(buffer, '{'), id, summary), summary, flushBuffer)
	buffer = appendTime(append(buffer, `,"created_at":`...), summary.CreateTimeUnixMicro)
	buffer = appendTime(append(buffer, `,"updated_at":`...), summary.UpdateTimeUnixMicro)
	if summary.BulkSendId != nil {
		buffer = appendHex(append(buffer, `,"bulk_send_id":`...), summary.BulkSendId)
	}
	return append(buffer, '}')
}

// appendHeadMembers and appendDescription append the members that a record and a summary share.
func appendHeadMembers(buffer []byte, id ids.EnvelopeID, summary *Summary) []byte {
	buffer = appendString(append(buffer, `"id":`...), id.String())
	buffer = strconv.AppendUint(append(buffer, `,"version":`...), uint64(summary.Version), 10)
	return appendString(append(buffer, `,"status":`...), summary.Status.GetName())
}

func appendDescription(buffer []byte, summary *Summary, flushBuffer func([]byte) []byte) []byte {
	buffer = appendString(append(buffer, `,"title":`...), summary.Title)
	if summary.ExternalId != "" {
		buffer = appendString(append(buffer, `,"external_id":`...), summary.ExternalId)
	}
	if summary.ExpiresAtUnixMicro != 0 {
		buffer = appendTime(append(buffer, `,"expires_at":`...), summary.ExpiresAtUnixMicro)
	}
	if summary.SealMode != SealMode_SEAL_MODE_AUTOMATIC {
		buffer = appendString(append(buffer, `,"seal_mode":`...), summary.SealMode.GetName())
	}
	buffer = append(appendImport(buffer, summary.Import, summary.Parties), `,"parties":[`...)
	for index, party := range summary.Parties {
		buffer = appendPartyMembers(append(appendSeparator(flushBuffer(buffer), index), '{'), party)
		buffer = append(appendString(append(buffer, `,"status":`...), summary.PartyStatuses[index]), '}')
	}
	return flushBuffer(append(buffer, ']'))
}

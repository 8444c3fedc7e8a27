package envelope

import (
	"strconv"

	"serafin.example/store/internal/ids"
)

// AppendRecordJSON appends the public record of an envelope. steps is its whole chain from version 1.
func AppendRecordJSON(buffer []byte, id ids.EnvelopeID, homeSite ids.Site, steps []*Step) []byte {
	create, last := steps[0].Request, steps[len(steps)-1]
	routing := newRouting(create.Parties)
	for _, step := range steps[1:] {
		routing.applyAction(step.Request)
	}

	buffer = appendString(append(buffer, `{"id":`...), id.String())
	buffer = strconv.AppendUint(append(buffer, `,"version":`...), uint64(last.Version), 10)
	buffer = appendString(append(buffer, `,"status":`...), last.Status.GetName())
	buffer = appendString(append(buffer, `,"home_site":`...), homeSite.String())
	buffer = appendString(append(buffer, `,"title":`...), create.Title)
	buffer = append(buffer, `,"parties":[`...)
	for index, party := range create.Parties {
		buffer = appendPartyMembers(append(appendSeparator(buffer, index), '{'), party)
		buffer = appendString(append(buffer, `,"status":`...), string(routing.getPartyStatus(index, last.Status)))
		buffer = append(buffer, '}')
	}
	buffer = appendFiles(append(buffer, `],"documents":`...), create.Files)
	buffer = appendMetadata(append(buffer, `,"metadata":`...), create.Metadata)
	buffer = append(buffer, `,"steps":[`...)
	for index, step := range steps {
		buffer = appendStep(appendSeparator(buffer, index), step, step.Hash)
	}
	buffer = append(buffer, ']')
	if last.Seal != "" {
		buffer = appendString(append(buffer, `,"seal":`...), last.Seal)
	}
	return append(buffer, '}')
}

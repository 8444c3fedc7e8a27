package envelope

import "serafin.example/store/internal/base/ids"

// AppendRecordJSON appends the public record of an envelope. steps is its whole chain from version 1.
func AppendRecordJSON(buffer []byte, id ids.EnvelopeID, homeSite ids.Site, steps []*Step) []byte {
	return StreamRecordJSON(buffer, id, homeSite, steps, func(buffer []byte) []byte { return buffer })
}

// StreamRecordJSON is AppendRecordJSON, except that it continues with the buffer that flushBuffer returns. Between two calls of
// that, it appends the text of at most one step.
func StreamRecordJSON(buffer []byte, id ids.EnvelopeID, homeSite ids.Site, steps []*Step, flushBuffer func([]byte) []byte) []byte {
	create, last := steps[0].Request, steps[len(steps)-1]
	state := State{routing: newRouting(create), version: last.Version, status: last.Status}
	var reassignments []*Request
	for _, step := range steps[1:] {
		state.routing.applyAction(step.Request)
		if step.Request.Type == StepType_STEP_TYPE_REASSIGN {
			reassignments = append(reassignments, step.Request)
		}
	}

	summary := state.BuildSummary(create, reassignments)
	buffer = appendHeadMembers(append(buffer, '{'), id, summary)
	buffer = appendString(append(buffer, `,"home_site":`...), homeSite.String())
	buffer = appendDescription(buffer, summary, flushBuffer)
	buffer = appendFiles(append(buffer, `,"documents":`...), create.Files)
	buffer = appendMetadata(append(buffer, `,"metadata":`...), create.Metadata)
	buffer = append(flushBuffer(buffer), `,"steps":[`...)
	for index, step := range steps {
		buffer = flushBuffer(appendStep(appendSeparator(buffer, index), step, step.Hash))
	}
	buffer = append(buffer, ']')
	if create.IsImport() {
		// The member seal means that the parties signed here.
		buffer = appendString(append(buffer, `,"import_seal":`...), last.Seal)
	} else if last.Seal != "" {
		buffer = appendString(append(buffer, `,"seal":`...), last.Seal)
	}
	return append(buffer, '}')
}

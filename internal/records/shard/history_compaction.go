package shard

import (
	"bytes"
	"fmt"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// A compact history holds what actions, lists and the feed need, in a size that does not depend on the steps' metadata.
// Its first and last steps are complete. Of the others, those with files and reassignments keep their details but not
// their encoding, and the rest have no details.

// compactStepSize is the memory of a historyStep without its details.
const compactStepSize = 32

func (s *historyStep) isComplete() bool { return s.stepDetails != nil && s.strippedRequest == nil }

func (h *history) canCompact() bool { return h.getVersion() > 2 && !h.isPurgeOrdered() }

// newCompactCopy requires that storage holds all steps of h.
func (h *history) newCompactCopy() *history {
	compact := *h
	compact.steps, compact.isCompact, compact.size = slices.Clone(h.steps), true, historyOverhead
	for index := range compact.steps {
		step := &compact.steps[index]
		if index > 0 && index < len(h.steps)-1 && step.isComplete() {
			step.stepDetails = step.stripDetails()
		}
		compact.size += step.estimateSize()
	}
	return &compact
}

func (s *historyStep) stripDetails() *stepDetails {
	if !s.hasFiles && s.stepType != envelope.StepType_STEP_TYPE_REASSIGN {
		return nil
	}
	stripped, request := *s.stepDetails, s.decodeRequest()
	request.Metadata = nil
	stripped.encoded, stripped.strippedRequest = nil, mustEncode(request)
	return &stripped
}

func (s *historyStep) estimateSize() int {
	if s.stepDetails == nil {
		return compactStepSize
	}
	return historyStepOverhead + len(s.encoded) + len(s.strippedRequest)
}

// loadCompleteSteps returns steps[start:] with all details, up to the step with which their size exceeds maxSize. steps
// begins at version 1. isFound is false if storage no longer holds these steps.
func loadCompleteSteps(storage Reader, key ids.EnvelopeKey, steps []historyStep, start, maxSize int) (complete []historyStep, isFound bool) {
	complete, size := make([]historyStep, 0, len(steps)-start), 0
	addStep := func(step historyStep) { complete, size = append(complete, step), size+len(step.encoded) }
	isNextIncomplete := func() bool { return start+len(complete) < len(steps) && !steps[start+len(complete)].isComplete() }
	for start+len(complete) < len(steps) && size <= maxSize {
		index := start + len(complete)
		if !isNextIncomplete() {
			addStep(steps[index])
			continue
		}
		buffer := &decodedStep{}
		storage.Scan(makeStepKey(key, uint32(index+1)), makeStepKey(key, uint32(len(steps)+1)), func(_, value []byte) bool {
			encoded, expected := bytes.Clone(value), &steps[start+len(complete)]
			loaded := newHistoryStep(buffer.mustDecodeStep(encoded), encoded)
			if loaded.location != expected.location || loaded.requestIDPrefix != expected.requestIDPrefix {
				return false
			}
			addStep(loaded)
			return size <= maxSize && isNextIncomplete()
		})
		if start+len(complete) == index {
			return nil, false
		}
	}
	return complete, true
}

// mustLoadSteps is loadCompleteSteps for the indexes from start to before end of a current history.
func (h *history) mustLoadSteps(storage Reader, start, end, maxSize int) []historyStep {
	complete, isFound := loadCompleteSteps(storage, h.key, h.steps[:end], start, maxSize)
	if !isFound {
		panic(damagedStateError{fmt.Errorf("storage lacks a step of envelope %s between versions %d and %d", h.key.GetID(), start+1, end)})
	}
	return complete
}

// replaceSteps copies h.steps, because its elements never change.
func (h *history) replaceSteps(start int, complete []historyStep) {
	h.steps = slices.Clone(h.steps)
	for index, step := range complete {
		h.size += step.estimateSize() - h.steps[start+index].estimateSize()
		h.steps[start+index] = step
	}
}

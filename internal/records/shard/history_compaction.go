package shard

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// A compact history holds what actions, lists and the feed need, in a size that does not depend on the text of its steps.
// Its first and last steps are complete. Of the others, those with files and reassignments keep their details and their
// files with abbreviated names, and the rest have no details.

// compactStepSize is the memory of a historyStep without its details.
const compactStepSize = 32

func (s *historyStep) isComplete() bool { return s.stepDetails != nil && s.strippedRequest == nil }

func (h *history) canCompact() bool { return h.getVersion() > 2 }

// newCompactCopy requires that storage holds all steps of h.
func (h *history) newCompactCopy() *history {
	compact := *h
	compact.steps = slices.Clone(h.steps)
	compact.stripSteps(1, len(h.steps)-1)
	return &compact
}

// stripSteps takes the indexes from start to before end. It modifies h.steps, so no prefix of that may be retained.
func (h *history) stripSteps(start, end int) {
	for index := start; index < end; index++ {
		if step := &h.steps[index]; step.isComplete() {
			h.size -= step.estimateSize()
			step.stepDetails = step.stripDetails()
			h.size, h.isCompact = h.size+step.estimateSize(), true
		}
	}
}

func (s *historyStep) stripDetails() *stepDetails {
	if !s.hasFiles && s.stepType != envelope.StepType_STEP_TYPE_REASSIGN {
		return nil
	}
	stripped := *s.stepDetails
	stripped.encoded = nil
	stripped.strippedRequest = mustEncode(s.decodeRequest().StripText())
	return &stripped
}

// truncateCompactSteps is truncateSteps for any history. It holds one page of the steps that it reads from storage at a time.
func (h *history) truncateCompactSteps(storage Reader, version uint32) {
	source, buffer := *h, &decodedStep{}
	h.truncateSteps(0)
	for len(h.steps) < int(version) {
		for _, step := range source.mustLoadSteps(storage, len(h.steps), int(version), RecordPageSize) {
			h.mustAppendEncoded(step.encoded, buffer)
			// A step that was complete may not be in storage yet.
			if index := len(h.steps) - 2; index > 0 && !source.steps[index].isComplete() {
				h.stripSteps(index, index+1)
			}
		}
	}
}

// loadCompleteStep takes an index of a current history.
func (h *history) loadCompleteStep(storage Reader, index int) *historyStep {
	if h.steps[index].isComplete() {
		return &h.steps[index]
	}
	return &h.mustLoadSteps(storage, index, index+1, math.MaxInt)[0]
}

// loadEncodedSteps returns the steps of a current history from the index start on.
func (h *history) loadEncodedSteps(storage Reader, start int) [][]byte {
	return getEncodedSteps(h.mustLoadSteps(storage, start, len(h.steps), math.MaxInt))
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
	size := 0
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

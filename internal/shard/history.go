package shard

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/ids"
)

// requestDigest is a request id or a fingerprint.
type requestDigest [16]byte

func newRequestDigest(value []byte) (digest requestDigest) {
	copy(digest[:], value)
	return digest
}

// historyStep is a step with the fields that requests need already decoded.
type historyStep struct {
	encoded     []byte
	location    crosssite.StepLocation
	requestID   requestDigest
	fingerprint requestDigest
	hash        ids.Hash
	status      envelope.Status
	stepType    envelope.StepType
	hasFiles    bool
}

// history is this site's copy of an envelope, tentative steps included. It has no steps if the
// envelope is unknown. The elements of steps never change, so a prefix can be retained.
type history struct {
	key   ids.EnvelopeKey
	steps []historyStep
	state envelope.State
	// purge locates a purge of this site that follows the last step and has not been carried out.
	purge *crosssite.StepLocation
	// isPurged means that only the fingerprint of the create remains, in the single step.
	isPurged bool
	// size estimates the memory that the history occupies.
	size int
}

// The estimated memory of a history and of a historyStep, apart from the encoded steps.
const (
	historyOverhead     = 512
	historyStepOverhead = 160
)

// typicalStepCount is that of an envelope that two parties view and sign.
const typicalStepCount = 5

func (h *history) exists() bool { return len(h.steps) > 0 }

func (h *history) isPurgeOrdered() bool { return h.isPurged || h.purge != nil }

func (h *history) getVersion() uint32 { return uint32(len(h.steps)) }

func (h *history) getLastStep() *historyStep { return &h.steps[len(h.steps)-1] }

func (h *history) getBirth() crosssite.Birth {
	birth := crosssite.Birth{Origin: h.key.GetOrigin()}
	if h.exists() {
		birth.Position = h.steps[0].location.Position
	}
	return birth
}

// findRequest returns the version of the action with the given request id, or 0. The create step is
// not searched, because its key belongs to the tenant's key space.
func (h *history) findRequest(requestID []byte) uint32 {
	expected := newRequestDigest(requestID)
	for index := len(h.steps) - 1; index > 0; index-- {
		if h.steps[index].requestID == expected {
			return uint32(index + 1)
		}
	}
	return 0
}

// appendStep fails if the step does not follow the last one. The history retains encoded.
func (h *history) appendStep(stored *StoredStep, encoded []byte) error {
	step := stored.GetStep()
	location := crosssite.StepLocation{Site: ids.Site(step.GetSite()), Position: stored.Position, IsBacklog: stored.IsBacklog}
	switch {
	case h.isPurgeOrdered():
		return fmt.Errorf("step %d of envelope %s follows a purge", step.GetVersion(), h.key.GetID())
	case stored.IsPurge && !h.exists() && step.GetVersion() == 1:
		h.isPurged, h.steps = true, []historyStep{{location: location, fingerprint: newRequestDigest(step.GetRequest().GetFingerprint())}}
		return nil
	case stored.IsPurge && h.state.IsTerminal() && step.GetVersion() == h.getVersion()+1:
		h.purge = new(location)
		return nil
	case step.GetRequest().GetType() == envelope.StepType_STEP_TYPE_UNSPECIFIED || len(step.Hash) != len(ids.Hash{}):
		return fmt.Errorf("step %d of envelope %s has no request or no hash", step.GetVersion(), h.key.GetID())
	}
	if err := h.state.ApplyStep(step); err != nil {
		return fmt.Errorf("envelope %s: %w", h.key.GetID(), err)
	}
	h.size += len(encoded) + historyStepOverhead
	if len(h.steps) == 1 {
		h.steps = slices.Grow(h.steps, typicalStepCount-1)
	}
	h.steps = append(h.steps, historyStep{
		encoded:     encoded,
		location:    location,
		requestID:   newRequestDigest(step.Request.RequestId),
		fingerprint: newRequestDigest(step.Request.Fingerprint),
		hash:        ids.Hash(step.Hash),
		status:      step.Status,
		stepType:    step.Request.Type,
		hasFiles:    len(step.Request.Files) > 0,
	})
	return nil
}

// mustAppendEncoded is for a step that was appended once before.
func (h *history) mustAppendEncoded(encoded []byte, buffer *decodedStep) {
	if err := h.appendStep(buffer.mustDecodeStep(encoded), encoded); err != nil {
		panic(fmt.Errorf("stored history is inconsistent: %w", err))
	}
}

// truncateSteps keeps the steps up to version, and no purge.
func (h *history) truncateSteps(version uint32) {
	kept, buffer := h.steps[:version], &decodedStep{}
	*h = history{key: h.key, size: historyOverhead}
	for _, step := range kept {
		h.mustAppendEncoded(step.encoded, buffer)
	}
}

func (s *historyStep) decodeRequest() *envelope.Request {
	return new(decodedStep).mustDecodeStep(s.encoded).Step.Request
}

// getStepFiles returns the files that steps of one envelope reference.
func getStepFiles(key ids.EnvelopeKey, steps []historyStep) (files []ids.FileInfo) {
	for index := range steps {
		if steps[index].hasFiles {
			files = append(files, steps[index].decodeRequest().GetFileInfos(key.GetTenant())...)
		}
	}
	return files
}

func getEncodedSteps(steps []historyStep) [][]byte {
	encoded := make([][]byte, len(steps))
	for index := range steps {
		encoded[index] = steps[index].encoded
	}
	return encoded
}

func readHistory(storage Reader, key ids.EnvelopeKey) *history {
	loaded, buffer := &history{key: key, size: historyOverhead}, &decodedStep{}
	storage.Scan(makeStepKey(key, 1), makeStepKey(key, math.MaxUint32), func(_, value []byte) bool {
		loaded.mustAppendEncoded(bytes.Clone(value), buffer)
		return true
	})
	loaded.steps = slices.Clip(loaded.steps)
	return loaded
}

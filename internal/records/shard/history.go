package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
)

// requestDigest is a request id or a fingerprint.
type requestDigest [16]byte

func newRequestDigest(value []byte) (digest requestDigest) {
	copy(digest[:], value)
	return digest
}

func (d requestDigest) getPrefix() uint64 { return binary.LittleEndian.Uint64(d[:]) }

// historyStep is a step with the fields that requests need already decoded.
type historyStep struct {
	location        crosssite.StepLocation
	requestIDPrefix uint64
	// stepDetails may be nil in a compact history.
	*stepDetails
}

type stepDetails struct {
	encoded []byte
	// strippedRequest has only the type and the files of the request. It replaces encoded in a compact history.
	strippedRequest []byte
	requestID       requestDigest
	fingerprint     requestDigest
	hash            ids.Hash
	status          envelope.Status
	stepType        envelope.StepType
	hasFiles        bool
	// reassignedPartyID is nil unless the step is a reassignment.
	reassignedPartyID *string
}

func newHistoryStep(stored *StoredStep, encoded []byte) historyStep {
	request := stored.Step.Request
	details := &stepDetails{
		encoded: encoded, requestID: newRequestDigest(request.RequestId), fingerprint: newRequestDigest(request.Fingerprint),
		status: stored.Step.Status, stepType: request.Type, hasFiles: len(request.Files) > 0,
	}
	if request.Type == envelope.StepType_STEP_TYPE_REASSIGN {
		details.reassignedPartyID = new(strings.Clone(request.PartyId))
	}
	copy(details.hash[:], stored.Step.Hash)
	return historyStep{location: stored.getLocation(), requestIDPrefix: details.requestID.getPrefix(), stepDetails: details}
}

// history is this site's copy of an envelope, tentative steps included. It has no steps if the
// envelope is unknown. The elements of steps never change, so a prefix can be retained.
type history struct {
	key   ids.EnvelopeKey
	steps []historyStep
	state envelope.State
	// birthPosition is that of the create, unless the envelope was restored.
	birthPosition uint64
	// purge locates a purge of this site that follows the last step and has not been carried out.
	purge *crosssite.StepLocation
	// isPurged means that only the fingerprint of the create remains, in the single step.
	isPurged bool
	// isCompact means that some steps may be incomplete; see newCompactCopy.
	isCompact bool
	// size estimates the memory that the history occupies.
	size int
	// encodedSize is the stored size of all steps.
	encodedSize int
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
	return crosssite.Birth{Origin: h.key.GetOrigin(), Position: h.birthPosition}
}

// getLastHash returns nil for an unknown or purged envelope.
func (h *history) getLastHash() []byte {
	if !h.exists() || h.isPurged {
		return nil
	}
	return h.getLastStep().hash[:]
}

func (h *history) hasStep(version uint32, hash []byte) bool {
	return version >= 1 && version <= h.getVersion() && bytes.Equal(h.steps[version-1].hash[:], hash)
}

// countCommonSteps takes the hashes of another copy from version 1.
func (h *history) countCommonSteps(hashes [][]byte) (count uint32) {
	for int(count) < len(hashes) && h.hasStep(count+1, hashes[count]) {
		count++
	}
	return count
}

func (s *StoredStep) getLocation() crosssite.StepLocation {
	location := crosssite.StepLocation{Site: ids.Site(s.Step.GetSite()), Position: s.Position, IsBacklog: s.IsBacklog}
	if s.Restoration != nil {
		location.Site, location.IsRestored = ids.Site(s.Restoration.LogSite), true
	}
	return location
}

// findRequest returns the version of the action with the given request id, or 0. The create step is
// not searched, because its key belongs to the tenant's key space. A step that is found is complete.
func (h *history) findRequest(storage Reader, requestID []byte) uint32 {
	expected := newRequestDigest(requestID)
	expectedPrefix := expected.getPrefix()
	for index := len(h.steps) - 1; index > 0; index-- {
		if h.steps[index].requestIDPrefix != expectedPrefix {
			continue
		}
		if !h.steps[index].isComplete() {
			h.replaceSteps(index, h.mustLoadSteps(storage, index, index+1, math.MaxInt))
		}
		if h.steps[index].requestID == expected {
			return uint32(index + 1)
		}
	}
	return 0
}

// appendStep fails if the step does not follow the last one. The history retains encoded.
func (h *history) appendStep(stored *StoredStep, encoded []byte) error {
	step, location := stored.GetStep(), stored.getLocation()
	switch {
	case h.isPurgeOrdered():
		return fmt.Errorf("step %d of envelope %s follows a purge", step.GetVersion(), h.key.GetID())
	case stored.IsPurge && !h.exists() && step.GetVersion() == 1:
		h.birthPosition = stored.Position
		h.isPurged, h.steps = true, []historyStep{{location: location, stepDetails: &stepDetails{fingerprint: newRequestDigest(step.GetRequest().GetFingerprint())}}}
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
	h.size, h.encodedSize = h.size+len(encoded)+historyStepOverhead, h.encodedSize+len(encoded)
	if len(h.steps) == 0 {
		h.birthPosition = cmp.Or(stored.Restoration.GetBirthPosition(), stored.Position)
	} else if len(h.steps) == 1 {
		h.steps = slices.Grow(h.steps, typicalStepCount-1)
	}
	h.steps = append(h.steps, newHistoryStep(stored, encoded))
	return nil
}

// mustAppendEncoded is for a step that was appended once before.
func (h *history) mustAppendEncoded(encoded []byte, buffer *decodedStep) {
	stored, err := buffer.decodeStep(encoded)
	if err == nil {
		err = h.appendStep(stored, encoded)
	}
	if err != nil {
		panic(damagedStateError{fmt.Errorf("stored history is inconsistent: %w", err)})
	}
}

// truncateSteps keeps the steps up to version, which must be complete, and no purge.
func (h *history) truncateSteps(version uint32) {
	kept, buffer := h.steps[:version], &decodedStep{}
	*h = history{key: h.key, size: historyOverhead}
	for _, step := range kept {
		h.mustAppendEncoded(step.encoded, buffer)
	}
}

// decodeRequest returns only the type and the files, with abbreviated names, of a step that is not complete.
func (s *historyStep) decodeRequest() *envelope.Request {
	if s.strippedRequest != nil {
		return mustDecode[envelope.Request](s.strippedRequest)
	}
	return new(decodedStep).mustDecodeStep(s.encoded).Step.Request
}

// getStepFiles returns the files that steps of one envelope reference.
func getStepFiles(key ids.EnvelopeKey, steps []historyStep) (files []ids.FileInfo) {
	for index := range steps {
		if steps[index].stepDetails != nil && steps[index].hasFiles {
			files = append(files, steps[index].decodeRequest().GetFileInfos(key.GetTenant())...)
		}
	}
	return files
}

func getEncodedSteps(steps []historyStep) [][]byte {
	encoded := make([][]byte, len(steps))
	for index := range steps {
		if !steps[index].isComplete() {
			panic("getEncodedSteps received a step of a compact history")
		}
		encoded[index] = steps[index].encoded
	}
	return encoded
}

// scanStepRows visits a copy of each stored step of an envelope.
func scanStepRows(storage Reader, key ids.EnvelopeKey) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		storage.Scan(makeStepKey(key, 1), makeStepKey(key, math.MaxUint32), func(_, value []byte) bool { return yield(bytes.Clone(value)) })
	}
}

func readHistory(storage Reader, key ids.EnvelopeKey) *history {
	loaded, buffer := &history{key: key, size: historyOverhead}, &decodedStep{}
	for encoded := range scanStepRows(storage, key) {
		loaded.mustAppendEncoded(encoded, buffer)
	}
	loaded.steps = slices.Clip(loaded.steps)
	return loaded
}

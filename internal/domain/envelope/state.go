// Package envelope holds the rules of an envelope: validation, routing, the hash chain and the
// seal. It does no I/O and reads no clock, so every replica computes the same steps.
package envelope

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// State is the fold of an envelope's steps: what is needed to check and build the next one. The zero
// value means that the envelope does not exist. A copy made by assignment is independent.
type State struct {
	routing       routing
	lastHash      ids.Hash
	lastTimeMicro int64
	version       uint32
	status        Status
	fileCount     int
	requestBytes  int
	// hasPreconditions is set once a step has a File.Replaces.
	hasPreconditions bool

	// The remaining fields come from step 1.
	createTimeMicro int64
	expiresAtMicro  int64
	sealMode        SealMode
	externalID      string
	bulkSendID      string
	fixedTerms      []Term
}

// GetVersion returns the version of the last step, or 0 if there is none.
func (s *State) GetVersion() uint32 { return s.version }

// GetStatus returns the status after the last step.
func (s *State) GetStatus() Status { return s.status }

// IsTerminal reports whether the envelope accepts no further step.
func (s *State) IsTerminal() bool { return s.status.IsTerminal() }

// IsTerminal reports whether an envelope with this status accepts no further step.
func (s Status) IsTerminal() bool { return s != Status_STATUS_SENT && s != Status_STATUS_AWAITING_SEAL }

// GetCreateTime returns the time of step 1, or the original created_at of an import, in Unix microseconds.
func (s *State) GetCreateTime() int64 { return s.createTimeMicro }

// GetLastTime returns the time of the last step in Unix microseconds.
func (s *State) GetLastTime() int64 { return s.lastTimeMicro }

// GetRequestBytes returns the encoded size of the requests of all steps.
func (s *State) GetRequestBytes() int { return s.requestBytes }

// GetExternalID returns the external id, or "".
func (s *State) GetExternalID() string { return s.externalID }

// GetBulkSendID returns the id of the bulk send that created the envelope, which is empty if none did.
func (s *State) GetBulkSendID() []byte { return []byte(s.bulkSendID) }

// GetExpiryTime returns the time in Unix microseconds at which the envelope expires, or 0 if it never does.
func (s *State) GetExpiryTime() int64 {
	if s.status != Status_STATUS_SENT {
		return 0
	}
	return s.expiresAtMicro
}

// IsExpiryDue reports whether a step at the given time must have type expire.
func (s *State) IsExpiryDue(timeUnixMicro int64) bool {
	expiryTime := s.GetExpiryTime()
	return expiryTime != 0 && max(timeUnixMicro, s.lastTimeMicro) >= expiryTime
}

// FindParty returns the index of the party with the given id, or -1.
func (s *State) FindParty(id string) int { return s.routing.findParty(id) }

// GetPartyID returns the id of the party at index.
func (s *State) GetPartyID(index int) string { return s.routing.parties[index].id }

// AppendPendingIndexes appends the index of each party that can act now.
func (s *State) AppendPendingIndexes(indexes []uint8) []uint8 {
	for index := range s.routing.parties {
		if s.routing.isPending(index, s.status) {
			indexes = append(indexes, uint8(index))
		}
	}
	return indexes
}

// CheckRequest returns nil if request, which has passed Validate, can be the next step. It does not
// consider the time or File.Replaces; see IsExpiryDue and CheckReplacedFiles. Nil limits are those of clusterversion.Initial.
func (s *State) CheckRequest(request *Request, limits *Limits) *problem.Error {
	isCreate := request.Type.CreatesEnvelope()
	switch {
	case isCreate && s.version == 0:
		return nil
	case isCreate:
		return problem.Permanentf(problem.InvalidTransition, "the envelope already exists")
	case s.version == 0:
		return problem.Errorf(problem.NotFound, "the envelope does not exist")
	}

	partyIndex := s.routing.findParty(request.PartyId)
	// A terminal envelope answers every action with a conflict, even one with an unknown party.
	if partyIndex < 0 && request.Type.requiresParty() && !s.IsTerminal() {
		return problem.Permanentf(problem.InvalidRequest, "party_id %.80q is not a party of the envelope", request.PartyId)
	}
	if expected := request.ExpectedVersion; expected != nil && *expected != uint64(s.version) {
		err := problem.Errorf(problem.VersionConflict, "expected_version is %d, but the envelope has version %d", *expected, s.version)
		err.IsPermanent = *expected < uint64(s.version) || s.IsTerminal()
		return err
	}
	limits = cmp.Or(limits, initialLimits)
	if err := s.checkTransition(request.Type, partyIndex, limits); err != nil {
		return err
	}
	return s.checkLimits(request, limits)
}

func (s *State) checkTransition(stepType StepType, partyIndex int, limits *Limits) *problem.Error {
	isSeal, isVoid := stepType == StepType_STEP_TYPE_SEAL, stepType == StepType_STEP_TYPE_VOID
	switch {
	case s.IsTerminal():
		return problem.Permanentf(problem.InvalidTransition, "the envelope has the terminal status %q", s.status.GetName())
	case s.status == Status_STATUS_AWAITING_SEAL && isVoid && !limits.AllowsVoidBeforeSeal:
		return problem.Errorf(problem.InvalidTransition, `a void in status "awaiting_seal" needs cluster version %d; finish the upgrade of all nodes`, clusterversion.ExtendedRules)
	case s.status == Status_STATUS_AWAITING_SEAL && !isSeal && !isVoid && stepType != StepType_STEP_TYPE_VIEW:
		return problem.Permanentf(problem.InvalidTransition, `the envelope has status "awaiting_seal" and accepts only seal, void and view, not %s`, stepType.GetName())
	case isSeal && s.sealMode != SealMode_SEAL_MODE_MANUAL:
		return problem.Permanentf(problem.InvalidTransition, `type "seal" requires an envelope that was created with seal_mode "manual"`)
	case isSeal && s.status == Status_STATUS_SENT:
		return problem.Errorf(problem.InvalidTransition, "the envelope cannot be sealed while %d of its signers and approvers have not finished", s.routing.unfinishedCount)
	case stepType == StepType_STEP_TYPE_EXPIRE && s.expiresAtMicro == 0:
		return problem.Permanentf(problem.InvalidTransition, "the envelope has no expires_at")
	case stepType == StepType_STEP_TYPE_REASSIGN && s.routing.finished.hasIndex(partyIndex):
		return problem.Permanentf(problem.InvalidTransition, "party_id %q has already %s and cannot be reassigned",
			s.GetPartyID(partyIndex), s.routing.getPartyStatus(partyIndex, s.status))
	case stepType.requiresTurn():
		return s.checkTurn(stepType, partyIndex)
	default:
		return nil
	}
}

func (s *State) checkTurn(stepType StepType, partyIndex int) *problem.Error {
	party := s.routing.parties[partyIndex]
	if !party.role.permitsAction(stepType) {
		return problem.Permanentf(problem.InvalidTransition,
			"party_id %q has role %q and cannot %s", party.id, party.role.GetName(), stepType.GetName())
	}
	switch status := s.routing.getPartyStatus(partyIndex, s.status); status {
	case partyPending:
		return nil
	case partyWaiting:
		return problem.Errorf(problem.InvalidTransition, "party_id %q has order %d and cannot %s until order %d has finished",
			party.id, party.order, stepType.GetName(), s.routing.currentOrder)
	default:
		return problem.Permanentf(problem.InvalidTransition, "party_id %q has already %s", party.id, status)
	}
}

func (s *State) checkLimits(request *Request, limits *Limits) *problem.Error {
	maxVersion := limits.MaxStepCount
	if request.Type == StepType_STEP_TYPE_VIEW || request.Type == StepType_STEP_TYPE_REASSIGN {
		maxVersion = limits.MaxViewVersion
		if size := s.requestBytes + request.SizeVT(); size > int(limits.MaxViewSize) {
			return problem.Permanentf(problem.TooLarge,
				"the envelope would have %d bytes; the limit for type %q is %d", size, request.Type.GetName(), limits.MaxViewSize)
		}
	}
	if s.version >= maxVersion {
		return problem.Permanentf(problem.TooLarge,
			"the envelope has %d steps; the limit for type %q is %d", s.version, request.Type.GetName(), maxVersion)
	}
	fileLimit := s.sealMode.getFileLimit(int(limits.MaxFileCount))
	if request.Type == StepType_STEP_TYPE_SEAL {
		fileLimit = int(limits.MaxFileCount)
	}
	if s.fileCount+len(request.Files) > fileLimit {
		return problem.Permanentf(problem.TooLarge,
			"files has %d entries and the envelope has %d files; the limit is %d", len(request.Files), s.fileCount, fileLimit)
	}
	return nil
}

// BuildStep returns the next step for a request that CheckRequest has accepted. The step references
// request, which must not change afterwards. The result depends only on s and the arguments, and s is
// not modified. The step's time is never below that of the previous step, nor for an expiry below expires_at.
func (s *State) BuildStep(id ids.EnvelopeID, request *Request, site ids.Site, timeUnixMicro int64, sealer *Sealer) *Step {
	step := s.BuildUnsealedStep(id, request, site, timeUnixMicro)
	sealer.SealStep(id, step)
	return step
}

// BuildUnsealedStep is BuildStep without Sealer.SealStep.
func (s *State) BuildUnsealedStep(id ids.EnvelopeID, request *Request, site ids.Site, timeUnixMicro int64) *Step {
	// One allocation holds the step and the arrays of both hashes.
	storage := &struct {
		step               Step
		previousHash, hash ids.Hash
	}{previousHash: s.lastHash}
	if s.version == 0 {
		storage.previousHash = computeFirstHash(id)
	}
	step := &storage.step
	step.Request = request
	step.Version = s.version + 1
	step.TimeUnixMicro = max(timeUnixMicro, s.lastTimeMicro)
	if request.Type == StepType_STEP_TYPE_EXPIRE {
		step.TimeUnixMicro = max(step.TimeUnixMicro, s.expiresAtMicro)
	}
	step.Site = uint32(site)
	step.Status = s.getStatusAfter(request)
	step.PreviousHash = storage.previousHash[:]
	storage.hash = computeStepHash(step)
	step.Hash = storage.hash[:]
	return step
}

// computeFirstHash returns the previous_hash of step 1.
func computeFirstHash(id ids.EnvelopeID) ids.Hash { return sha256.Sum256([]byte(id.String())) }

// IsCompletedBy reports whether a request that CheckRequest has accepted would seal the envelope.
func (s *State) IsCompletedBy(request *Request) bool {
	return s.getStatusAfter(request) == Status_STATUS_COMPLETED
}

func (s *State) getStatusAfter(request *Request) Status {
	stepType := request.Type
	isLastTurn := stepType.requiresTurn() && s.routing.unfinishedCount == 1
	switch {
	case stepType == StepType_STEP_TYPE_IMPORT:
		return request.Import.GetStatus()
	case stepType == StepType_STEP_TYPE_EXPIRE:
		return Status_STATUS_EXPIRED
	case stepType == StepType_STEP_TYPE_VOID:
		return Status_STATUS_VOIDED
	case stepType == StepType_STEP_TYPE_DECLINE:
		return Status_STATUS_DECLINED
	case isLastTurn && s.sealMode == SealMode_SEAL_MODE_MANUAL:
		return Status_STATUS_AWAITING_SEAL
	case isLastTurn || stepType == StepType_STEP_TYPE_SEAL:
		return Status_STATUS_COMPLETED
	default:
		return s.status
	}
}

// ApplyStep advances s by one step. If the step does not follow the last one, it returns an error
// and leaves s unchanged. It retains no reference to step.
func (s *State) ApplyStep(step *Step) error {
	request := step.GetRequest()
	switch {
	case step.Version != s.version+1:
		return fmt.Errorf("step has version %d, expected %d", step.Version, s.version+1)
	case s.IsTerminal():
		return fmt.Errorf("step %d follows the terminal status %q", step.Version, s.status.GetName())
	case s.version > 0 && !bytes.Equal(step.PreviousHash, s.lastHash[:]):
		return fmt.Errorf("step %d has previous_hash %x, expected %s", step.Version, step.PreviousHash, s.lastHash)
	case len(step.Hash) != len(s.lastHash):
		return fmt.Errorf("step %d has a hash of %d bytes, expected %d", step.Version, len(step.Hash), len(s.lastHash))
	case request == nil || request.Type.CreatesEnvelope() != (s.version == 0):
		return fmt.Errorf("step %d cannot have type %s", step.Version, request.GetType())
	case len(request.Parties) > MaxPartyCount:
		return fmt.Errorf("step %d has %d parties; the limit is %d", step.Version, len(request.Parties), MaxPartyCount)
	}
	if err := request.checkImportShape(); err != nil {
		return fmt.Errorf("step %d: %w", step.Version, err)
	}
	if s.version == 0 {
		s.routing, s.fixedTerms = newRouting(request), listFixedTerms(request)
		s.createTimeMicro, s.expiresAtMicro = cmp.Or(request.Import.GetCreatedAtUnixMicro(), step.TimeUnixMicro), request.ExpiresAtUnixMicro
		s.sealMode, s.externalID = request.SealMode, strings.Clone(request.ExternalId)
		if request.IsBulk {
			s.bulkSendID = string(request.RequestId)
		}
	} else if !s.routing.applyAction(request) {
		return fmt.Errorf("step %d has a party_id that is not a party of the envelope", step.Version)
	}
	s.lastHash = ids.Hash(step.Hash)
	s.lastTimeMicro = step.TimeUnixMicro
	s.version = step.Version
	s.status = step.Status
	s.fileCount += len(request.Files)
	s.hasPreconditions = s.hasPreconditions || request.ReplacesFiles()
	s.requestBytes += request.SizeVT()
	return nil
}

package shard

import (
	"cmp"
	"fmt"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// sourceCacheSize holds the envelopes of the commands that a ReplicaCopy replays.
const sourceCacheSize = 1 << 20

// SourceReader reads a replica that is not running. With an error, a method has still returned all that is readable.
type SourceReader interface {
	Get(key []byte) ([]byte, error)
	Scan(start, end []byte, visit func(key, value []byte) bool) error
	// ScanCommands visits the logged commands that the stored state lacks. Any of them may have been committed.
	ScanCommands(visit func(command []byte) bool) error
	// CountCommittedCommands returns how many of the first of those are known to be committed.
	CountCommittedCommands() int
}

// sourceRows keeps the first error of a SourceReader instead of stopping the process.
type sourceRows struct {
	reader SourceReader
	damage error
}

func (r *sourceRows) recordDamage(err error) { r.damage = cmp.Or(r.damage, err) }

func (r *sourceRows) Get(key []byte) []byte {
	value, err := r.reader.Get(key)
	r.recordDamage(err)
	return value
}

func (r *sourceRows) Scan(start, end []byte, visit func(key, value []byte) bool) {
	r.recordDamage(r.reader.Scan(start, end, visit))
}

// runGuarded turns the panic with which the state machine answers an inconsistent row into damage.
func (r *sourceRows) runGuarded(task func()) (isCompleted bool) {
	defer func() {
		if cause := recover(); cause != nil {
			r.recordDamage(fmt.Errorf("%v", cause))
		}
	}()
	task()
	return true
}

// ReplicaCopy is a quarantined replica with its logged commands and its express copies applied in memory. It is not
// safe for concurrent use. No content of the replica makes a method panic.
type ReplicaCopy struct {
	base    sourceRows
	rows    *overlay
	machine *machine
	// stored is the header before the logged commands, and logged the one after them.
	stored, logged *Header
	// committed is the header after the commands that are known to be committed.
	committed *Header
	// voidedPosition starts the entries of the source's log that a takeover voided, or is 0.
	voidedPosition uint64
	// sharedPositions holds, by site, the position up to which the live shard has the same log, or 0.
	sharedPositions [2]uint64
	// isSalvaged means that the rows were read from a damaged store, so deleted ones may be among them.
	isSalvaged bool
}

// OpenReplicaCopy uses the Site, Shard and Sealer of options. readLiveSteps is nil unless the replica is damaged.
func OpenReplicaCopy(reader SourceReader, options Options, readLiveSteps StepReader) *ReplicaCopy {
	s := &ReplicaCopy{base: sourceRows{reader: reader}, isSalvaged: readLiveSteps != nil}
	s.rows = newOverlay(&s.base)
	s.machine = &machine{options: options, storage: s.rows, header: &Header{FormatVersion: formatVersion}, histories: newHistoryCache(s.rows, sourceCacheSize)}
	s.base.runGuarded(func() {
		options.CacheSize = sourceCacheSize
		loaded, err := loadMachine(options, s.rows)
		s.base.recordDamage(err)
		s.machine = cmp.Or(loaded, s.machine)
	})
	m := s.machine
	if s.stored = cloneMessage(m.header); !m.isEmpty() {
		// The disk may have come from the other site.
		m.options.Site = ids.Site(m.header.Protocol.Site % 2)
	}
	if readLiveSteps != nil {
		s.fillStepGaps(readLiveSteps)
	}
	s.committed = s.stored
	committedCount := reader.CountCommittedCommands()
	s.base.recordDamage(reader.ScanCommands(func(command []byte) bool {
		isApplied := s.base.runGuarded(func() { s.applyAtomically(func(batch Batch) { m.applyEncoded(batch, command) }) })
		if committedCount--; committedCount == 0 && isApplied {
			s.committed = cloneMessage(m.header)
		}
		return isApplied
	}))
	s.logged = cloneMessage(m.header)
	s.base.runGuarded(func() { s.applyAtomically(s.adoptExpressCopies) })
	return s
}

// applyAtomically hides the writes of apply from its own reads, as the batch of a command does.
func (s *ReplicaCopy) applyAtomically(apply func(Batch)) {
	pending := s.rows.cloneOverlay()
	apply(pending)
	*s.rows = *pending
}

func (s *ReplicaCopy) adoptExpressCopies(batch Batch) {
	if m := s.machine; !m.isEmpty() {
		m.batch, m.outcome = batch, &outcome{}
		m.raiseVersion(uint32(clusterversion.Recovery), nil)
		s.base.recordDamage(m.adoptExpressCopies())
	}
}

// GetDamage returns the first error of all reads so far.
func (s *ReplicaCopy) GetDamage() error { return s.base.damage }

// RecordDamage adds what the caller has found. err may be nil.
func (s *ReplicaCopy) RecordDamage(err error) { s.base.recordDamage(err) }

// GetHeader returns the header after the logged commands. It has no Protocol if the replica was empty or is unreadable.
func (s *ReplicaCopy) GetHeader() *Header { return s.logged }

// ListCheckpoints returns the value for MergeRequest.Checkpoints.
func (s *ReplicaCopy) ListCheckpoints() (points []*LogPoint) {
	s.base.runGuarded(func() { points = readLogPoints(s.rows, prefixCheckpoint) })
	return points
}

// SetTakeovers takes Description.Takeovers, by which ReadEnvelope recognizes voided steps.
func (s *ReplicaCopy) SetTakeovers(takeovers []*LogPoint) {
	for _, point := range takeovers {
		if point.Site == uint32(s.machine.options.Site) && point.isFollowedBy(s.rows.Get(makeLogKey(point.Position+1))) {
			s.voidedPosition = point.Position + 1
		}
	}
}

// SkipSharedEntries takes Description.SharedCheckpoints, up to which ScanEnvelopeKeys then skips both logs.
func (s *ReplicaCopy) SkipSharedEntries(checkpoints []*LogPoint) {
	if s.machine.isEmpty() || s.machine.isHalted() || s.GetDamage() != nil {
		return
	}
	for _, point := range checkpoints {
		s.sharedPositions[point.Site%2] = point.Position
	}
	// The peer's mirror also passes the entries that it skips.
	own := &s.sharedPositions[s.machine.options.Site]
	*own = min(*own, s.logged.Protocol.ConfirmedPosition)
}

// Finality says what a ReplicaCopy shows about the acknowledgement of a step.
type Finality uint8

// The values of Finality, in ascending order of the evidence for an acknowledgement.
const (
	// FinalityVoided means that a takeover has voided the step.
	FinalityVoided Finality = iota
	// FinalityTentative means that only a confirmation or a grant that the source lacks can have made the step final.
	FinalityTentative
	// FinalityUnlessVoided means that a create reached both sites, unless it was voided and damage has destroyed the deletion of its row.
	FinalityUnlessVoided
	// FinalityLogged means that the step was final if the source's logged commands were committed.
	FinalityLogged
	FinalityFinal
)

// SourceChain is one history of an envelope in a ReplicaCopy.
type SourceChain struct {
	Branch Branch
	// Finalities has one element per step, and never rises.
	Finalities []Finality
	// IsCreateUnserved is the result of crosssite.State.IsKeptByUnservedDetach.
	IsCreateUnserved bool
	// MayBePrivate means that a quorum without the source may have acknowledged later steps without a grant.
	MayBePrivate bool
	// CommittedVersion is the last version that is final by commands which are known to be committed.
	CommittedVersion uint32
}

// SourceEnvelope is what a ReplicaCopy holds of an envelope.
type SourceEnvelope struct {
	Key ids.EnvelopeKey
	// Size estimates the memory of the first chain, in bytes.
	Size int
	// Chains has more than one element only for an open fork.
	Chains []SourceChain
	// Tombstone is nil unless the envelope has a purge, whose finality is PurgeFinality.
	Tombstone     Branch
	PurgeFinality Finality
	// PurgeStep and PurgeEvent are nil once the tombstone has replaced the purge's step. PurgeEvent replaces a destroyed feed row.
	PurgeStep  *StoredStep
	PurgeEvent *FeedRow
}

func (s *ReplicaCopy) getFinality(birth crosssite.Birth, stored *StoredStep) Finality {
	location, before, after := stored.getLocation(), s.stored.Protocol, s.logged.Protocol
	switch {
	case after == nil && location.IsBacklog:
		// No logged command applies without a header, so the step was committed.
		return FinalityFinal
	case after == nil:
		return FinalityLogged
	case !after.HasReached(location), before != nil && before.HasReached(location) && before.WasFinal(birth, location):
		// Only an express copy is ahead of the mirror.
		return FinalityFinal
	case after.WasFinal(birth, location):
		return FinalityLogged
	case s.voidedPosition != 0 && location.Position >= s.voidedPosition && stored.Step.Version > 1:
		// The origin may have kept a create in spite of the takeover.
		return FinalityVoided
	default:
		return FinalityTentative
	}
}

// isCommittedAndFinal is false for salvaged rows, among which may be deleted ones.
func (s *ReplicaCopy) isCommittedAndFinal(birth crosssite.Birth, location crosssite.StepLocation) bool {
	protocol := s.committed.Protocol
	return !s.isSalvaged && protocol != nil && protocol.HasReached(location) && protocol.WasFinal(birth, location)
}

// ReadEnvelope returns the steps before the first one that is unreadable.
func (s *ReplicaCopy) ReadEnvelope(key ids.EnvelopeKey) SourceEnvelope {
	result, loaded, chain := SourceEnvelope{Key: key}, &history{key: key}, SourceChain{}
	for encoded := range scanStepRows(s.rows, key) {
		stored, err := decodeUntrustedStep(encoded)
		if err == nil {
			err = loaded.appendStep(stored, encoded)
		}
		if s.base.recordDamage(err); err != nil {
			break
		}
		if finality := s.getFinality(loaded.getBirth(), stored); loaded.isPurged {
			result.Tombstone, result.PurgeFinality = Branch{stored}, FinalityFinal
		} else if loaded.purge != nil {
			if isPurgeDecidedByDeclaration(s.logged.Protocol, *loaded.purge) {
				finality = max(finality, FinalityLogged)
			}
			result.Tombstone, result.PurgeFinality = Branch{newTombstone(loaded.steps[0].fingerprint[:], key.GetOrigin(), 0)}, finality
			result.PurgeStep, result.PurgeEvent = stored, newPurgeEvent(stored, loaded.state.GetStatus())
		} else {
			chain.Branch, chain.Finalities = append(chain.Branch, stored), append(chain.Finalities, finality)
			if s.isCommittedAndFinal(loaded.getBirth(), stored.getLocation()) {
				chain.CommittedVersion = stored.Step.Version
			}
		}
	}
	for index := len(chain.Finalities) - 2; index >= 0; index-- {
		chain.Finalities[index] = max(chain.Finalities[index], chain.Finalities[index+1])
	}
	if result.Size = loaded.size; len(chain.Branch) > 0 {
		if s.isSalvaged && len(chain.Branch) == 1 {
			chain.Finalities[0] = s.getSalvagedFinality(key, chain.Branch[0], chain.Finalities[0])
		}
		create := chain.Branch[0].getLocation()
		chain.IsCreateUnserved = s.logged.Protocol.IsKeptByUnservedDetach(create)
		// Damage may have destroyed the header with the open Detach.
		chain.MayBePrivate = s.logged.Protocol != nil && s.logged.Protocol.IsPrivate(loaded.getBirth()) ||
			(s.isSalvaged || s.logged.Protocol == nil) && create.IsBacklog && !create.IsRestored && create.Site == s.machine.options.Site
		result.Chains = append(result.Chains, chain)
	}
	if s.machine.isForked(key) {
		s.addBranches(&result, append(chain.Branch.EncodeSteps(), s.machine.readBranchSteps(key)...))
	}
	return result
}

func (s *ReplicaCopy) addBranches(target *SourceEnvelope, steps [][]byte) {
	branches, err := ListBranches(steps)
	s.base.recordDamage(err)
	for _, branch := range branches {
		switch {
		case !branch.IsComplete():
			s.base.recordDamage(fmt.Errorf("a branch of envelope %s lacks its first steps", target.Key.GetID()))
		case branch.IsPurge():
			target.Tombstone, target.PurgeFinality = branch, FinalityFinal
		default:
			target.Chains = append(target.Chains, SourceChain{Branch: branch, Finalities: slices.Repeat([]Finality{FinalityFinal}, len(branch))})
		}
	}
}

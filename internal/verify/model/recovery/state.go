// Package recovery is a model of one shard whose groups restart on old or empty disks. It runs the real rules of
// package crosssite under a model of the shard's leader, its quarantine and its merge. Each test of mutation
// removes or weakens one rule. journal/model-checks.md lists the invariants.
package recovery

import (
	"errors"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

const (
	maxEnvelopeCount = 4
	createKeyCount   = 2
)

// stepSet has one bit for each step that was ever ordered. A single step is a set with one bit.
type stepSet uint32

func (s stepSet) hasAll(other stepSet) bool { return s&other == other }

type envelopeID struct {
	origin ids.Site
	key    uint8
	epoch  uint64
}

type storedStep struct {
	// ancestry holds the step and its predecessors, and so stands for its hash.
	ancestry stepSet
	location crosssite.StepLocation
	// chainAncestry is the ancestry of the last step of the merge that has restored this one, or 0.
	chainAncestry stepSet
}

// envelope is a group's copy. Its chain is never changed in place.
type envelope struct {
	birth       crosssite.Birth
	chain       []storedStep
	branchSteps stepSet
}

func (e *envelope) getAncestry() stepSet {
	if len(e.chain) == 0 {
		return 0
	}
	return e.chain[len(e.chain)-1].ancestry
}

func (e *envelope) isForked() bool { return e.branchSteps != 0 }

// getAwaitedSteps returns the steps of a restored chain that follow the last of e.
func (e *envelope) getAwaitedSteps() stepSet {
	if len(e.chain) == 0 {
		return 0
	}
	return e.chain[len(e.chain)-1].chainAncestry &^ e.getAncestry()
}

type entry struct {
	position, hash uint64
	marker         *crosssite.Marker
	envelope       int
	birth          crosssite.Birth
	// parent and ancestry are set for a step, and branchSteps for a fork.
	parent, ancestry, branchSteps                        stepSet
	voidedCreates, chainAncestry                         stepSet
	isBacklog, isWithdrawable, hasPrecedence, isRestored bool
}

// group is the replicated state at one site.
type group struct {
	protocol                         *crosssite.State
	log                              []entry
	initialHash, mirrorHash, idEpoch uint64
	envelopes                        [maxEnvelopeCount]envelope
	seededRecords
	// term is the Raft term of the last log entry. It restarts at 0 in a new group.
	term uint64
	// deletedCreates holds the rows that damage can bring back.
	deletedCreates [maxEnvelopeCount]*envelope
	// retainedSteps holds the entries that a doubtful Takeover has voided. It is never changed in place.
	retainedSteps []entry
	// flushed is the stored header, which lags the logged commands. It may be nil, and never changes.
	flushed              *crosssite.State
	flushedVoidedCreates stepSet
}

// seededRecords is what a seeding copies besides the envelopes.
type seededRecords struct {
	loss          *shard.LossReport
	voidedCreates stepSet
	// takeovers is never changed in place.
	takeovers []takeoverRecord
}

// takeoverRecord says that a Takeover voided the entries of site after position, in a log that has hash at hashPosition.
type takeoverRecord struct {
	site                         ids.Site
	position, hashPosition, hash uint64
}

// source is a quarantined replica.
type source struct {
	*group
	node                  ids.NodeID
	isDamaged, isDeferred bool
}

// cloneProtocol is several times faster than proto.Clone.
func cloneProtocol(protocol *crosssite.State) *crosssite.State {
	clone := &crosssite.State{}
	encoded, err := protocol.MarshalVT()
	if err = errors.Join(err, clone.UnmarshalVT(encoded)); err != nil {
		panic(err)
	}
	return clone
}

// cloneGroup returns nil if g is nil.
func (g *group) cloneGroup() *group {
	if g == nil {
		return nil
	}
	clone := *g
	clone.protocol, clone.log = cloneProtocol(g.protocol), slices.Clone(g.log)
	return &clone
}

// getStoredSteps returns nothing if g is nil.
func (g *group) getStoredSteps() (steps stepSet) {
	for index := 0; g != nil && index < maxEnvelopeCount; index++ {
		steps |= g.envelopes[index].getAncestry() | g.envelopes[index].branchSteps
	}
	return steps
}

// getFinalSteps returns nothing if g is nil.
func (g *group) getFinalSteps() (steps stepSet) {
	for index := 0; g != nil && index < maxEnvelopeCount; index++ {
		stored := &g.envelopes[index]
		steps |= stored.branchSteps
		for _, step := range stored.chain {
			if g.protocol.WasFinal(stored.birth, step.location) {
				steps |= step.ancestry
			}
		}
	}
	return steps
}

// getMergeableSteps leaves out the tentative copies of revived steps, and the envelopes with a tentative create.
// A merge may drop both. It returns nothing if g is nil.
func (w *world) getMergeableSteps(g *group) stepSet {
	finalSteps := g.getFinalSteps()
	steps := g.getStoredSteps()&^w.revivedSteps | finalSteps
	for index := 0; g != nil && index < maxEnvelopeCount; index++ {
		if ancestry := g.envelopes[index].getAncestry(); ancestry&finalSteps == 0 {
			steps &^= ancestry
		}
	}
	return steps
}

func (g *group) getLogHash(position uint64) uint64 {
	hash := g.initialHash
	for _, logged := range g.log {
		if logged.position <= position {
			hash = logged.hash
		}
	}
	return hash
}

// isFinal assumes that the issued leases have expired, which every action that relies on it brings about.
func (g *group) isFinal(birth crosssite.Birth, location crosssite.StepLocation) bool {
	return g.protocol.IsFinal(birth, location, crosssite.Evidence{ConfirmedPosition: g.protocol.ConfirmedPosition, HaveIssuedLeasesExpired: true})
}

type lease struct {
	isValid, isPartial bool
	detachNumber       uint64
}

// decision is a trust that waits until the mirror has reached mirrorPosition.
type decision struct {
	trust          crosssite.Trust
	mirrorPosition uint64
}

type site struct {
	id ids.Site
	// group is nil while the site's group is empty.
	*group
	lease   lease
	decided *decision

	// backup is an earlier copy of the disks.
	backup *group
	// missingDisk is the newest replica, on a node that is down. The group has no leader while awaitsDisk is set.
	missingDisk *group
	awaitsDisk  bool
	sources     []source
	// downSource is set if missingDisk is already in quarantine.
	downSource *source
	// isOld is set from a restart on a backup until the group is confirmed or replaced. wasRestored stays set.
	isOld, wasRestored                   bool
	isRecoveryRequested, isLossConfirmed bool
	// isVoterReplaced means that the node of missingDisk is no voter.
	isVoterReplaced bool
	// formerVotersOfMissingDisk is formerVoters at the time of the last fault.
	formerVoters, formerVotersOfMissingDisk formerVoters
	// wasRestoredToBeforeCut means that a backup did not show the cut in which its site was restored.
	wasRestoredToBeforeCut bool
	// grantedSteps were final only by a grant of this site.
	grantedSteps stepSet
	// hasRetired means that the empty group needs no proof that the peer covers it.
	hasRetired bool
	// hasDeclared is set from a declaration until the next restart.
	hasDeclared bool
	// These are in the anchor files, which no fault restores.
	backlogDetachNumber, lostDetachNumber uint64
}

func (s *site) isRunning() bool { return s.group != nil && !s.awaitsDisk }

func (s *site) isEmpty() bool { return s.group == nil && !s.awaitsDisk }

// budget counts the bounded events.
type budget struct{ creates, steps, detaches, takeovers, transfers, faults, sourceStops, declarations, staleVerdicts, replacements, purges int }

type world struct {
	// reportsWithdrawals is that of the model.
	reportsWithdrawals bool

	voterCounts                                              [2]int
	mutation                                                 mutation
	hasAnchors, damagesQuarantinedDisks, damageDestroysTerms bool
	abandonsCreates, restoresWholeMachines, hasExactProofs   bool
	sites                                                    [2]site
	// These are the witness's numbers.
	granted, takeover, barredBy, unboundedTakeover [2]uint64
	remaining                                      budget

	envelopeIDs []envelopeID
	stepCount   int
	purges      stepSet
	// lastID is the last value that has stood for a random number or a hash.
	lastID   uint64
	lastNode ids.NodeID

	// shown holds, for each envelope, the steps that a client may have seen and of which a copy exists.
	shown [maxEnvelopeCount]stepSet
	// acknowledged is shown, but keeps the steps of which no copy is left.
	acknowledged [maxEnvelopeCount]stepSet
	// unprotected holds the steps of missing disks that nothing can tell the shard of. They are merged when the disk returns.
	unprotected stepSet
	// everShown never loses a step. privateSteps needed no grant.
	everShown, privateSteps, voidedCreates stepSet
	// untracedSteps were lost in a restore of all voters that no counter shows, and declaredSteps are the private steps of a site that was declared destroyed.
	untracedSteps, declaredSteps stepSet
	// revivedSteps were merged, or made final by a declaration, before any client saw them.
	revivedSteps stepSet
	// releasedCreates holds the abandoned creates whose keys a lookup may have reported as free since the last loss of disks or of a group.
	releasedCreates stepSet
	// majorFaultCount counts the events that destroy or hide evidence. A fault of a single disk is none.
	majorFaultCount int
	// isRollbackUnnoticed means that `serafin site recover` may have confirmed old disks.
	isRollbackUnnoticed              bool
	isLossReported, wasLossConfirmed bool
	isHealed                         bool
	violation                        error
}

func (w *world) getPeer(s *site) *site { return &w.sites[s.id.GetPeer()] }

func (w *world) newID() uint64 {
	w.lastID++
	return w.lastID
}

// cloneWorld shares the backups, missing disks and sources, which never change.
func (w *world) cloneWorld() *world {
	clone := *w
	clone.envelopeIDs = slices.Clip(w.envelopeIDs)
	for index := range clone.sites {
		s := &clone.sites[index]
		s.group, s.sources = s.cloneGroup(), slices.Clip(s.sources)
	}
	return &clone
}

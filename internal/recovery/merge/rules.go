package merge

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

// ShardChanges is what has happened to the live shard since the state of a source.
type ShardChanges struct {
	// HasNewLoss means that the shard has reported known or possible loss that concerns the source.
	HasNewLoss bool
	// IsReplaced means that the source's Raft group is gone or has resumed on unproven disks, so it has not decided on the source's last entries.
	IsReplaced bool
	// AreUnprovenRunsRecorded means that IsReplaced is set after every loss of commands that the source's group had committed.
	AreUnprovenRunsRecorded bool
	// Source is the source's protocol state. It is nil only if IsReplaced is set.
	Source *crosssite.State
}

func findShardChanges(source *shard.Header, live *shard.Description) ShardChanges {
	return ShardChanges{
		HasNewLoss: live.Loss.ConcernsSource(source),
		IsReplaced: source.Protocol == nil || !crosssite.AreOfSameGroup(source.Protocol.LogPosition, live.LogPosition) ||
			live.UnprovenRunId != source.Protocol.Recovery.GetUnprovenRunId(),
		AreUnprovenRunsRecorded: clusterversion.Version(source.ClusterVersion) >= clusterversion.ExtendedRules || live.Loss.IsLimitedToDeclaredPeer(source),
		Source:                  source.Protocol,
	}
}

// RestrictToChain is restrictToSteps for the steps of chain that live lacks.
func (c ShardChanges) RestrictToChain(chain shard.SourceChain, live *shard.Comparison) ShardChanges {
	return c.restrictToSteps(chain.Branch[min(int(live.CommonVersion), len(chain.Branch)):]...)
}

// restrictToSteps clears HasNewLoss if the source's group is the live one, and has ordered all of missingSteps. That group
// has every command that it has committed, and no other copy receives a step before its commit.
func (c ShardChanges) restrictToSteps(missingSteps ...*shard.StoredStep) ShardChanges {
	isFromOtherGroup := func(stored *shard.StoredStep) bool {
		return stored.Step.Site != c.Source.Site || stored.Restoration != nil || !crosssite.AreOfSameGroup(stored.Position, c.Source.LogPosition)
	}
	if c.AreUnprovenRunsRecorded && !c.IsReplaced && !slices.ContainsFunc(missingSteps, isFromOtherGroup) {
		c.HasNewLoss = false
	}
	return c
}

// mayBeAcknowledged takes the finality of a step that the live shard lacks. Without loss, the shard has every
// step that the peer confirmed, and with the same group every step that was committed.
func (c ShardChanges) mayBeAcknowledged(finality shard.Finality) bool {
	return finality == shard.FinalityFinal || finality == shard.FinalityLogged && c.IsReplaced || finality != shard.FinalityVoided && c.HasNewLoss
}

// provesCreate reports whether chain overrides the record of a voided create, which a site on old disks may have written.
func (c ShardChanges) provesCreate(chain shard.SourceChain) bool {
	isFinal := chain.Finalities[0] == shard.FinalityFinal || chain.Finalities[0] == shard.FinalityLogged && c.IsReplaced
	return isFinal && !chain.IsCreateUnserved || len(chain.Branch) > 1 && c.mayBeAcknowledged(chain.Finalities[1])
}

// DecideChain returns how many of the chain's first steps the live shard must get, or 0 if it needs none,
// and whether they fork the envelope.
func DecideChain(chain shard.SourceChain, live *shard.Comparison, changes ShardChanges) (stepCount int, isFork bool) {
	if live.IsCreateVoided && !changes.provesCreate(chain) {
		return 0, false
	}
	isFork = len(live.LaterRequestIds) > 0
	// isNeeded keeps a step that may be unacknowledged only if that harms nothing, since its client was told "may take effect".
	// A row of a bulk send would stay open after a bulk void that has answered `complete`.
	isNeeded := func(step *envelope.Step, finality shard.Finality) bool {
		if !isFork && !live.HasOtherId && (step.Version > 1 || !step.Request.GetIsBulk()) || finality == shard.FinalityFinal {
			return finality != shard.FinalityVoided
		}
		return changes.mayBeAcknowledged(finality) && !isRepeated(step, live)
	}
	for stepCount = len(chain.Branch); stepCount > int(live.StoredVersion) && !live.IsPurged; stepCount-- {
		if isNeeded(chain.Branch[stepCount-1].Step, chain.Finalities[stepCount-1]) {
			return stepCount, isFork
		}
	}
	return 0, false
}

// newExtension returns the request that appends the chain's first stepCount steps. The home checks the key of an
// unacknowledged create again, because this site's mirror may lack the envelope that the client's repeat has made.
func newExtension(chain shard.SourceChain, stepCount int, changes ShardChanges) *shard.MergeRequest {
	steps := slices.Clone(chain.Branch[:stepCount])
	for index := 1; index < stepCount; index++ {
		if !steps[index].HasExtendedEventId && !changes.IsReplaced && !changes.mayBeAcknowledged(chain.Finalities[index]) {
			// The group may give that position, and so its event id, to another step of the envelope.
			steps[index] = proto.CloneOf(steps[index])
			steps[index].Position = 0
		}
	}
	return &shard.MergeRequest{
		Action: shard.MergeAction_MERGE_ACTION_EXTEND, Steps: steps.EncodeSteps(), IsCreateUnacknowledged: !changes.mayBeAcknowledged(chain.Finalities[0]),
		CommittedVersion: chain.CommittedVersion, MayBePrivate: chain.MayBePrivate,
	}
}

// isRepeated reports whether the live shard has another step for the same request, which a client repeats if it has no receipt.
// A create under another id does not count, because both sites can acknowledge one key while they are apart.
func isRepeated(step *envelope.Step, live *shard.Comparison) bool {
	requestID := make([]byte, 16) // An expiry has none.
	copy(requestID, step.Request.RequestId)
	return slices.ContainsFunc(live.LaterRequestIds, func(id []byte) bool { return bytes.Equal(id, requestID) })
}

// NeedsPurge reports whether the live shard must get the purge of source, as a tombstone or as a branch.
func NeedsPurge(source shard.SourceEnvelope, live *shard.Comparison, changes ShardChanges) bool {
	if source.PurgeStep != nil {
		changes = changes.restrictToSteps(source.PurgeStep)
	}
	return !live.IsPurged && !live.HasPurgedBranch && changes.mayBeAcknowledged(source.PurgeFinality)
}

// decidePurge returns the request for the tombstone of source, or nil if none is needed. events holds the
// source's feed rows of the envelope, which are all that remains of the purged branch.
func decidePurge(source shard.SourceEnvelope, events []*shard.FeedRow, live *shard.Comparison, changes ShardChanges) *shard.MergeRequest {
	if !NeedsPurge(source, live, changes) {
		return nil
	}
	request := &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_PURGE, Steps: source.Tombstone.EncodeSteps(), LastHash: live.LastHash}
	liveVersion := live.CommonVersion + uint32(len(live.LaterRequestIds))
	isSameBranch := liveVersion == 0
	if source.PurgeEvent != nil && !slices.ContainsFunc(events, isPurgeEvent) {
		events = append(slices.Clip(events), source.PurgeEvent)
	}
	for _, event := range events {
		isSameBranch = isSameBranch || identifiesStep(event, liveVersion, live.LastTimeUnixMicro)
		if encoded, err := event.MarshalVT(); err == nil && event.Version > liveVersion {
			request.FeedRows = append(request.FeedRows, encoded)
		}
	}
	if !isSameBranch {
		return &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_FORK, Steps: request.Steps}
	}
	return request
}

func isPurgeEvent(event *shard.FeedRow) bool {
	return event.Type == envelope.StepType_STEP_TYPE_UNSPECIFIED
}

// identifiesStep reports whether the branch of event has a step with version and timeUnixMicro.
func identifiesStep(event *shard.FeedRow, version uint32, timeUnixMicro int64) bool {
	if isPurgeEvent(event) {
		return event.Version == version+1 && event.PreviousTimeUnixMicro == timeUnixMicro
	}
	return event.Version == version && event.TimeUnixMicro == timeUnixMicro
}

// CompareSources is negative if s must be merged before other. The intact copy that would win a Raft election
// goes first, so that a step that another never committed does not take the version of an acknowledged one.
func CompareSources(s, other *shard.Source) int {
	getProgress := func(source *shard.Source) uint64 {
		return source.Protocol.GetLogPosition() + source.Protocol.GetMirrorPosition()
	}
	switch {
	case s.IsDeferred == other.IsDeferred && s.IsDamaged == other.IsDamaged:
		return cmp.Or(compareTerms(other, s), cmp.Compare(getProgress(other), getProgress(s)), cmp.Compare(s.Node, other.Node))
	case s.IsDeferred && !other.IsDeferred, s.IsDeferred == other.IsDeferred && s.IsDamaged:
		return 1
	default:
		return -1
	}
}

// compareTerms orders sources by their group, and then by the term of their last entry.
func compareTerms(s, other *shard.Source) int {
	return cmp.Or(crosssite.CompareGroups(s.Protocol.GetLogPosition(), other.Protocol.GetLogPosition()), cmp.Compare(s.LastTerm, other.LastTerm))
}

// PassPlan describes the next pass over a source.
type PassPlan struct {
	// NeedsSecondPass means that the source is merged again after the others, whose steps may fill the gaps of a damaged one.
	NeedsSecondPass bool
	// IsFinalOnly limits the pass to SelectFinalSteps, because a damaged source may show that the rest was never committed.
	IsFinalOnly bool
}

// PlanPass takes the source s whose turn it is, and the sources of its shard, which may include s.
// Damage can lower LastTerm, so the final steps of a damaged source precede the other steps of any source, whatever their terms.
func PlanPass(s *shard.Source, sources []shard.Source) PassPlan {
	var awaitsDamaged, followsDeferred, hasOlderIntact, hasNewerIntact bool
	for _, other := range sources {
		switch {
		case s.IsDeferred || other.IsMerged || CompareSources(s, &other) == 0:
		case !other.IsDeferred:
			awaitsDamaged = awaitsDamaged || other.IsDamaged && compareKnownGroups(&other, s) >= 0
		case s.IsDamaged:
			isOlder := cmp.Or(compareKnownGroups(&other, s), cmp.Compare(other.LastTerm, s.LastTerm)) < 0
			followsDeferred, hasOlderIntact, hasNewerIntact = true, hasOlderIntact || !other.IsDamaged && isOlder, hasNewerIntact || !other.IsDamaged && !isOlder
		}
	}
	// The second passes begin with the intact sources, so a damaged one of a later term must give all its steps before.
	mustPrecedeIntact, needsSecondPass := hasOlderIntact && !hasNewerIntact, awaitsDamaged || followsDeferred
	return PassPlan{NeedsSecondPass: needsSecondPass, IsFinalOnly: needsSecondPass && !mustPrecedeIntact}
}

// compareKnownGroups is 0 if damage has destroyed the header of s or other.
func compareKnownGroups(s, other *shard.Source) int {
	if s.Protocol == nil || other.Protocol == nil {
		return 0
	}
	return crosssite.CompareGroups(s.Protocol.LogPosition, other.Protocol.LogPosition)
}

// SelectFinalSteps returns the part of chain that its source has applied and shows as final.
func SelectFinalSteps(chain shard.SourceChain) shard.SourceChain {
	if index := slices.IndexFunc(chain.Finalities, func(finality shard.Finality) bool { return finality != shard.FinalityFinal }); index >= 0 {
		chain.Branch = chain.Branch[:index]
	}
	return chain
}

func precedesSource(s, other *shard.Source) bool { return !s.IsMerged && CompareSources(s, other) < 0 }

// NeedsVoidedCreates reports whether s is merged before other, but only after other's records of voided creates.
// A cold start gives old disks a later term than the newer disks that have voided their creates.
func NeedsVoidedCreates(s, other *shard.Source) bool {
	return precedesSource(s, other) && s.Protocol.IsUnconfirmed() && !other.IsMerged && !other.IsDamaged && !other.IsDeferred && !other.AreVoidedCreatesMerged
}

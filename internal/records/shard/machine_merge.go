package shard

import (
	"bytes"
	"cmp"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// isPerformedByHome reports whether the action changes an envelope.
func (a MergeAction) isPerformedByHome() bool {
	return a >= MergeAction_MERGE_ACTION_EXTEND && a != MergeAction_MERGE_ACTION_JOIN_CUSTODY
}

// getMergeBirth returns the birth that the envelope has, or gets when it is restored.
func (h *history) getMergeBirth() crosssite.Birth {
	return crosssite.Birth{Origin: h.key.GetOrigin(), Position: cmp.Or(h.birthPosition, crosssite.RestoredBirthPosition)}
}

// canMerge is false while the original create of an unknown envelope may still arrive, with another birth.
func (m *machine) canMerge(target *history, request *MergeRequest) bool {
	protocol := m.header.Protocol
	// An origin that has yet to ingest the Takeover may still pass a state in which it answers 404 alone.
	isUnknownAtOrigin := request.IsUnknownAtOrigin && request.OriginMirrorPosition >= protocol.TakeoverPosition
	mayArrive := !target.exists() && target.key.GetOrigin() != m.options.Site && protocol.MayAwaitPeerBacklog() && !isUnknownAtOrigin
	awaitsDisk := request.Action == MergeAction_MERGE_ACTION_EXTEND && protocol.MayAwaitNewerDisk(target.getBirth())
	return !mayArrive && !awaitsDisk && protocol.CanAppendStep(target.getMergeBirth())
}

// applyMerge takes a request that the leader has validated. It does nothing if a precondition has ended since.
func (m *machine) applyMerge(merge *Merge) {
	protocol, action := m.header.Protocol, merge.Request.Action
	previousPosition, isOrdinary := protocol.LogPosition, action == MergeAction_MERGE_ACTION_RESTORE_UPLOADS
	if action == MergeAction_MERGE_ACTION_EXTEND {
		key := ids.EnvelopeKey(merge.EnvelopeKey)
		isOrdinary = key.GetOrigin() == m.options.Site || m.histories.getHistory(key).exists()
	}
	if m.applyMergeAction(merge); protocol.LogPosition > previousPosition && m.isVersionActive(clusterversion.CorrectedRules) {
		protocol.RecordMergedEntries(isOrdinary)
	}
}

func (m *machine) applyMergeAction(merge *Merge) {
	switch request := merge.Request; {
	case !m.isVersionActive(clusterversion.Recovery), !m.admitLossRequest(request):
	case request.Action == MergeAction_MERGE_ACTION_ACKNOWLEDGE_LOSS:
		m.batch.DeleteRange(getPrefixRange(prefixLostStep))
		m.header.Loss, m.header.UnmergedNodes = &LossReport{Id: m.header.Loss.GetId(), DeclarationScopes: m.header.Loss.GetDeclarationScopes()}, nil
		m.abandonOwnIDs()
	case request.Action == MergeAction_MERGE_ACTION_JOIN_CUSTODY:
		m.mergeCustody(ids.EnvelopeKey(merge.EnvelopeKey), request.Custody)
	case request.Action == MergeAction_MERGE_ACTION_MARK_SOURCE:
		m.header.markSource(request.SourceNode, request.IsSourceUnmerged)
	case request.Action == MergeAction_MERGE_ACTION_RESTORE_UPLOADS:
		m.appendOwedEntry(&Entry{Files: merge.Uploads})
	case request.Action == MergeAction_MERGE_ACTION_RECORD_VOIDED_CREATE:
		amendment := &Amendment{Kind: AmendmentKind_AMENDMENT_KIND_VOIDED_CREATE, CreateTimeUnixMicro: request.CreateTimeUnixMicro}
		m.appendAmendment(m.histories.getHistory(ids.EnvelopeKey(merge.EnvelopeKey)), amendment)
	default:
		target := m.histories.getHistory(ids.EnvelopeKey(merge.EnvelopeKey))
		if !m.canMerge(target, request) || target.isPurgeOrdered() {
			return
		}
		if request = prependOmittedSteps(target, request); request != nil {
			m.mergeEnvelope(target, request)
		}
	}
}

func (m *machine) mergeEnvelope(target *history, request *MergeRequest) {
	switch commonVersion := target.countCommonSteps(getStepHashes(request.Steps)); request.Action {
	case MergeAction_MERGE_ACTION_EXTEND:
		// A create with the same key may have applied since the leader's check. The caller then repeats the request.
		isDuplicate := m.isVersionActive(clusterversion.FinalRules) && request.IsCreateUnacknowledged && m.hasOtherID(target)
		if commonVersion == target.getVersion() && !isDuplicate {
			m.restoreCommittedSteps(target, request.Steps[commonVersion:], crosssite.RestoredBirthPosition, request.CommittedVersion)
		}
	case MergeAction_MERGE_ACTION_FORK:
		m.keepBranch(target, m.findUnstoredSteps(target, request.Steps)...)
	case MergeAction_MERGE_ACTION_PURGE:
		if m.isForked(target.key) || m.isRetained(target) {
			m.keepBranch(target, m.findUnstoredSteps(target, request.Steps)...)
		} else if bytes.Equal(target.getLastHash(), request.LastHash) {
			m.restorePurge(target, request.Steps[0], request.FeedRows)
		}
	case MergeAction_MERGE_ACTION_RESOLVE:
		m.resolveFork(target, request.LastHash)
	}
}

func getStepHashes(steps [][]byte) [][]byte {
	hashes := make([][]byte, len(steps))
	for index, encoded := range steps {
		hashes[index] = mustDecodeStep(encoded).Hash
	}
	return hashes
}

func (m *machine) isStepStored(target *history, version uint32, hash []byte) bool {
	return target.hasStep(version, hash) || m.hasBranchStep(target.key, version, hash)
}

// findUnstoredSteps returns those of steps that are neither in the chain nor branch steps.
func (m *machine) findUnstoredSteps(target *history, steps [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(steps), func(encoded []byte) bool {
		step := mustDecodeStep(encoded)
		return m.isStepStored(target, step.Version, step.Hash)
	})
}

// restoreSteps appends steps that follow target's last, with their content, hashes and seal unchanged.
func (m *machine) restoreSteps(target *history, steps [][]byte, birthPosition uint64) {
	m.restoreCommittedSteps(target, steps, birthPosition, 0)
}

// restoreCommittedSteps is restoreSteps with the SourceChain.CommittedVersion of the steps.
func (m *machine) restoreCommittedSteps(target *history, steps [][]byte, birthPosition uint64, committedVersion uint32) {
	if len(steps) == 0 {
		return
	}
	chainVersion := m.getChainVersion(target.key, mustDecode[StoredStep](steps[len(steps)-1]))
	for _, encoded := range steps {
		original := mustDecode[StoredStep](encoded)
		stored := &StoredStep{
			Step: original.Step, Position: m.header.Protocol.LogPosition + 1, IsBacklog: true, LogicalTime: m.header.LogicalTime + 1,
			Restoration: &Restoration{
				LogSite: uint32(m.options.Site), OriginalPosition: cmp.Or(original.Restoration.GetOriginalPosition(), original.Position), ChainVersion: chainVersion,
			},
		}
		stored.HasExtendedEventId = original.HasExtendedEventId
		if m.isVersionActive(clusterversion.FinalRules) {
			stored.Restoration.TimeUnixMicro = m.commandTimeUnixMicro
			stored.HasExtendedEventId = stored.HasExtendedEventId || stored.Restoration.OriginalPosition == 0
		}
		if m.isVersionActive(clusterversion.CorrectedRules) {
			stored.Restoration.WasDelivered = original.Restoration.GetWasDelivered() || original.Restoration == nil && original.Step.Version <= committedVersion
		}
		if !target.exists() {
			stored.Restoration.BirthPosition = birthPosition
		}
		entry := &Entry{EnvelopeKey: target.key[:], Step: mustEncode(stored), Files: newFileReferences(stored.Step.Request.GetFileInfos(target.key.GetTenant()), false)}
		if m.writeStep(target, stored, entry.Step) != nil {
			return
		}
		m.appendOwedEntry(entry)
	}
}

// restorePurge needs no confirmation by the peer, because the purge had one when it was first ordered.
func (m *machine) restorePurge(target *history, tombstone []byte, feedRows [][]byte) {
	m.appendAmendment(target, &Amendment{Kind: AmendmentKind_AMENDMENT_KIND_PURGE, Step: tombstone, LastHash: target.getLastHash()})
	for _, encoded := range feedRows {
		row := mustDecode[FeedRow](encoded)
		row.EnvelopeSuffix, row.LogicalTime = getEnvelopeSuffix(&target.key), m.header.LogicalTime+1
		if m.isVersionActive(clusterversion.FinalRules) {
			row.RestoreTimeUnixMicro, row.HasExtendedEventId = m.commandTimeUnixMicro, row.HasExtendedEventId || row.OriginalPosition == 0
		}
		m.appendAmendment(target, &Amendment{Kind: AmendmentKind_AMENDMENT_KIND_EVENT, FeedRow: mustEncode(row)})
	}
}

// readForkSteps returns the steps of the chain and the branch steps.
func (m *machine) readForkSteps(target *history) [][]byte {
	if target.isPurged {
		return nil
	}
	return append(getEncodedSteps(target.steps), m.readBranchSteps(target.key)...)
}

// findBranch returns the branch that ends with lastHash, which is empty for a tombstone.
func (m *machine) findBranch(target *history, lastHash []byte) (Branch, bool) {
	branches, _ := ListBranches(m.readForkSteps(target)) // The steps were decoded when they were stored.
	index := slices.IndexFunc(branches, func(branch Branch) bool {
		return branch.IsComplete() && bytes.Equal(branch.GetLastStep().Hash, lastHash)
	})
	if index < 0 {
		return nil, false
	}
	return branches[index], true
}

// resolveFork appends the chosen steps again even if they are the chain here, because the peer's chain may differ.
func (m *machine) resolveFork(target *history, lastHash []byte) {
	chosen, isFound := m.findBranch(target, lastHash)
	if !m.isForked(target.key) {
		m.reportAwaitedSteps(target)
		// The fork may be open at the peer alone.
		m.appendAmendment(target, &Amendment{Kind: AmendmentKind_AMENDMENT_KIND_CLOSE, LastHash: target.getLastHash()})
		return
	} else if !isFound || chosen.IsPurge() && m.isRetained(target) {
		return
	}
	birthPosition, steps := target.getMergeBirth().Position, chosen.EncodeSteps()
	purgeEvent := &FeedRow{Version: target.getVersion() + 1, Status: target.state.GetStatus(), TimeUnixMicro: target.state.GetLastTime()}
	if m.isVersionActive(clusterversion.CorrectedRules) {
		purgeEvent.TimeUnixMicro = max(purgeEvent.TimeUnixMicro, m.commandTimeUnixMicro)
	}
	commonVersion := target.countCommonSteps(getStepHashes(steps))
	for _, encoded := range m.readBranchSteps(target.key) {
		if stored := mustDecode[StoredStep](encoded); !stored.IsPurge {
			commonVersion = min(commonVersion, stored.Step.Version-1)
		}
	}
	m.appendAmendment(target, &Amendment{Kind: AmendmentKind_AMENDMENT_KIND_TRUNCATE, Version: commonVersion})
	if chosen.IsPurge() {
		m.restorePurge(target, steps[0], [][]byte{mustEncode(purgeEvent)})
		return
	}
	m.restoreSteps(target, steps[commonVersion:], birthPosition)
	m.appendAmendment(target, &Amendment{Kind: AmendmentKind_AMENDMENT_KIND_CLOSE, LastHash: lastHash})
}

func (m *machine) hasOtherID(target *history) bool {
	return !target.exists() && len(m.histories.listCreated(target.key.GetCreateKey())) > 0
}

// compareEnvelope takes a request with MERGE_ACTION_COMPARE.
func (m *machine) compareEnvelope(target *history, request *MergeRequest) *Comparison {
	if target.isPurgeOrdered() {
		return &Comparison{IsPurged: true}
	}
	stepHashes := request.StepHashes
	commonVersion := target.countCommonSteps(stepHashes)
	result := &Comparison{
		CommonVersion: commonVersion, StoredVersion: commonVersion, LastHash: target.getLastHash(), LastTimeUnixMicro: target.state.GetLastTime(),
		HasOtherId:      m.hasOtherID(target),
		HasPurgedBranch: m.hasBranchStep(target.key, 1, nil),
	}
	result.IsCreateVoided = !target.exists() && VoidedCreate{target.key, request.CreateTimeUnixMicro}.isRecorded(m.storage)
	for int(result.StoredVersion) < len(stepHashes) && m.hasBranchStep(target.key, result.StoredVersion+1, stepHashes[result.StoredVersion]) {
		result.StoredVersion++
	}
	for _, step := range target.steps[commonVersion:] {
		result.LaterRequestIds = append(result.LaterRequestIds, step.requestID[:])
	}
	return result
}

package simulation

import (
	"bytes"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

// The checks read a replica's storage directly. These prefixes repeat the key layout of package shard.
const (
	prefixStep      = 'e'
	prefixReference = 'f'
	prefixExpiry    = 'd'
	prefixFeed      = 'g'
	prefixList      = 'i'
	prefixHeader    = 'h'
	prefixLog       = 'l'
	prefixOwed      = 'o'
	prefixVoided    = 's'
	prefixExpress   = 'x'

	prefixCustody       = 'H'
	prefixCustodyChange = 'I'
	prefixEnvelopeCount = 'U'
	prefixFileRank      = 'V'
)

// chain is the steps of one envelope from version 1.
type chain []*shard.StoredStep

func (c chain) getCommonLength(other chain) (length int) {
	for length < min(len(c), len(other)) && bytes.Equal(c[length].Step.Hash, other[length].Step.Hash) {
		length++
	}
	return length
}

func (c chain) hasPrefix(prefix chain) bool { return c.getCommonLength(prefix) == len(prefix) }

func (c chain) computeState() *envelope.State {
	state := &envelope.State{}
	for _, stored := range c {
		mustSucceed(state.ApplyStep(stored.Step))
	}
	return state
}

func (c chain) listFiles() (files []ids.FileInfo) {
	for _, stored := range c {
		files = append(files, stored.Step.Request.GetFileInfos(tenant)...)
	}
	return files
}

// storedEnvelope is one site's copy of an envelope. After a purge it keeps the steps that were deleted.
type storedEnvelope struct {
	steps chain
	// hasPurge is set from when a purge is ordered, and isPurged from when it is carried out.
	hasPurge, isPurged bool
}

// view is the newest state that any replica of a group has applied. It checks each command's effect.
type view struct {
	*world
	site         *site
	storage      *memoryStorage
	appliedCount int
	header       *shard.Header
	envelopes    map[ids.EnvelopeKey]storedEnvelope
	// wasSkipping is IsSkipping before the latest command.
	wasSkipping bool
}

func newView(owner *site) *view {
	return &view{world: owner.world, site: owner, storage: &memoryStorage{}, envelopes: map[ids.EnvelopeKey]storedEnvelope{}}
}

func (v *view) isSeeded() bool { return v.header.GetProtocol() != nil }

func (v *view) mayServe() bool { return v.isSeeded() && !v.site.group.disks.isRestored }

func (v *view) listOwedFiles() (files []ids.FileInfo) {
	for _, owed := range v.storage.getPrefix(prefixOwed) {
		for _, file := range decodeMessage[shard.OwedRecord](owed.value).Files {
			files = append(files, ids.FileInfo{Key: ids.FileKey(file.Key), Size: file.Size})
		}
	}
	return files
}

// getRecoverableSteps returns the steps that the site would hold after it adopted its express copies.
func (v *view) getRecoverableSteps(key ids.EnvelopeKey) chain {
	steps := v.envelopes[key].steps
	for _, stored := range v.storage.getPrefix(prefixExpress) {
		if !bytes.Contains(stored.value, key[:]) {
			continue
		}
		for _, encoded := range decodeMessage[shard.ExpressCopy](stored.value).Steps {
			step := decodeMessage[shard.StoredStep](encoded)
			if index := int(step.Step.Version) - 1; index <= len(steps) {
				steps = append(slices.Clip(steps[:index]), step)
			}
		}
	}
	return steps
}

func (v *view) observeCommand(command *shard.Command, batch memoryBatch) {
	v.appliedCount++
	previous, changedKeys := v.header.GetProtocol(), v.storage.commitBatch(batch)
	v.wasSkipping = previous.GetIsSkipping()
	v.header = decodeMessage[shard.Header](v.storage.Get([]byte{prefixHeader}))
	v.writeTrace("site %s applies %v => %v", v.site.id, commandDescription{command}, headerDescription{v.header})
	if v.header.HaltReason != "" {
		v.failCheck("no halt", "site %s halted: %s", v.site.id, v.header.HaltReason)
	}
	v.observeCreateRules()
	v.observeRecovery(command.Recover.GetChange())
	var changed []ids.EnvelopeKey
	for _, key := range changedKeys {
		if key[0] == prefixCustody && command.Ingest != nil && v.wasSkipping {
			v.coverage["hold applied while skipping"]++
		}
		if key[0] == prefixStep && !slices.Contains(changed, ids.EnvelopeKey(key[1:])) {
			changed = append(changed, ids.EnvelopeKey(key[1:]))
		}
	}
	for _, key := range changed {
		v.observeEnvelope(key, command)
	}
	for _, appended := range command.Appends {
		if epoch, hasFiles := v.oracle.pinEpochs[string(appended.Request.GetFingerprint())]; hasFiles && epoch < v.header.CleanupEpoch {
			v.coverage["re-pin"]++
		}
	}
	for _, expressCopy := range command.ExpressCopies {
		v.coverage["express copy"]++
		v.triggerFault(v.site.getPeer(), newGroupLoss(), newSiteLoss())
		if key := ids.EnvelopeKey(expressCopy.EnvelopeKey); expressCopy.Position > v.header.Protocol.MirrorPosition {
			v.checkFilesPresent(key, v.oracle.chains[ids.Hash(decodeMessage[shard.StoredStep](expressCopy.Steps[len(expressCopy.Steps)-1]).Step.Hash)])
		}
	}
	if v.isSeeded() && v.header.Owed.GetRecordCount() == 0 {
		v.site.loss.hasAllFiles, v.site.loss.hasLostFiles = true, false
	}
	if command.Seed.GetPage().GetNextCursor() != nil && command.Seed.Page.NextCursor[0] <= prefixList {
		v.coverage["snapshot of several pages"]++
	}
	if current := v.header.GetProtocol(); current.GetIsMirrorOpen() {
		v.site.maxOpenMirrorPosition = max(v.site.maxOpenMirrorPosition, current.MirrorPosition)
	}
	if previous != nil {
		v.observeTransitions(previous, v.header.Protocol)
	}
}

func (v *view) observeTransitions(previous, current *crosssite.State) {
	peer := v.site.getPeer()
	if current.MirrorFloor != previous.MirrorFloor {
		if peer.getView().isSeeded() {
			v.failCheck("no replaced group", "site %s re-seeds site %s, whose group has state", v.site.id, peer.id)
		}
		if peer.loss.isUnnoticed {
			v.coverage["re-seed"]++
		}
		peer.loss.isUnnoticed, peer.loss.noticeTime = false, v.now
	}
	if current.HasWitnessGrant() && !v.witness.isGranted[v.site.id][current.DetachNumber] {
		v.failCheck("grant matches", "site %s holds a grant for detach number %#x, which the witness never granted", v.site.id, current.DetachNumber)
	}
	if current.HasSoloGrant && current.IsGrantFromPeer && peer.maxOpenMirrorPosition < current.DetachPosition {
		v.failCheck("grant matches", "site %s holds its peer's grant for the Detach at position %d, which the peer never ingested", v.site.id, current.DetachPosition)
	}
	if current.TakeoverPosition > previous.TakeoverPosition {
		v.witness.checkTakeover(v.site)
		if previous.TakeoverPosition > current.DetachPosition {
			v.coverage["second takeover of one detach"]++
		}
	}
	hasTransition := current.MirrorFloor != previous.MirrorFloor
	for path, isReached := range map[string]bool{
		"takeover":      current.TakeoverPosition > previous.TakeoverPosition,
		"solo grant":    current.HasSoloGrant && !previous.HasSoloGrant,
		"peer grant":    current.IsGrantFromPeer && !previous.IsGrantFromPeer,
		"resync":        previous.IsDetached && !current.IsDetached,
		"transfer own":  current.OwnWatermark > previous.OwnWatermark && !current.IsDetached,
		"transfer back": current.PeerWatermark < previous.PeerWatermark && !current.IsDetached,
	} {
		if isReached {
			v.coverage[path]++
			hasTransition = true
		}
	}
	if hasTransition {
		v.triggerFault(v.site)
	}
}

func (v *view) readEnvelope(key ids.EnvelopeKey) (found storedEnvelope) {
	prefix := slices.Concat([]byte{prefixStep}, key[:])
	for _, stored := range v.storage.getRange(prefix, append(slices.Clip(prefix), 0xff)) {
		step := decodeMessage[shard.StoredStep](stored.value)
		switch found.hasPurge = step.IsPurge; {
		case !step.IsPurge:
			found.steps = append(found.steps, step)
		case step.Step.Version == 1:
			found.steps, found.isPurged = v.envelopes[key].steps, true
		default:
			v.oracle.chainsByPosition[getLogPosition(step)] = found.steps
		}
	}
	return found
}

func (v *view) observeEnvelope(key ids.EnvelopeKey, command *shard.Command) {
	previous, current := v.envelopes[key], v.readEnvelope(key)
	v.envelopes[key] = current
	if command.Seed != nil {
		return
	}
	keptCount := previous.steps.getCommonLength(current.steps)
	if keptCount < len(previous.steps) {
		v.writeTrace("site %s removes versions %d to %d of %v", v.site.id, keptCount+1, len(previous.steps), keyDescription(key))
		v.oracle.recordRemoval(v.site, key, previous.steps, keptCount, command.CutBack != nil)
	}
	if previous.hasPurge && !current.hasPurge {
		v.coverage["purge voided"]++
		if v.oracle.getEnvelope(key).purgeTime != 0 {
			v.failCheck("nothing shown is lost", "site %s voids the purge of %v, which a client has seen", v.site.id, keyDescription(key))
		}
	}
	if current.isPurged && !previous.isPurged {
		v.coverage["purge"]++
		v.oracle.checkPurgeAtPeer(v.site, key)
		v.oracle.checkPurgeAgainstHolds(v.site, key)
	}
	for count := keptCount + 1; count <= len(current.steps); count++ {
		steps := current.steps[:count]
		added := steps[count-1]
		v.writeTrace("site %s stores %v %v", v.site.id, keyDescription(key), stepDescription{added})
		if count == 1 && key.GetOrigin() != v.site.id {
			v.checkMirroredCreate(key, added.IsBacklog)
		}
		switch {
		case added.Restoration != nil:
			v.coverage["skipped step restored"]++
			v.checkFilesPresent(key, steps[count-1:])
			v.oracle.recordPosition(added, steps)
		case ids.Site(added.Step.Site) == v.site.id:
			v.oracle.recordAppend(v.site, key, steps)
			v.checkFilesPresent(key, steps)
		case command.Reseed != nil:
			v.coverage["express copy adopted"]++
			v.checkFilesPresent(key, steps)
		case !added.IsBacklog && isExpiry(added.Step.Request):
			v.checkFilesPresent(key, steps, v.listOwedFiles()...)
		case !added.IsBacklog:
			v.checkFilesPresent(key, steps)
		}
	}
}

func (v *view) checkFilesPresent(key ids.EnvelopeKey, steps chain, owedFiles ...ids.FileInfo) {
	absent := slices.DeleteFunc(v.site.files.findAbsent(steps.listFiles()), func(file ids.FileInfo) bool { return slices.Contains(owedFiles, file) })
	if len(absent) > 0 && !v.isPurgeOrdered(key) {
		v.failCheck("files before entry", "site %s commits version %d of %v without file %v",
			v.site.id, len(steps), keyDescription(key), fileDescription(absent[0].Key))
	}
}

// isPurgeOrdered reports whether either site has a purge of the envelope.
func (w *world) isPurgeOrdered(key ids.EnvelopeKey) bool {
	return slices.ContainsFunc(w.sites[:], func(s *site) bool { return s.getView().envelopes[key].hasPurge })
}

package simulation

import (
	"bytes"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

// shownEnvelope is what clients have learned about an envelope.
type shownEnvelope struct {
	steps chain
	// shownTimes holds the time at which each step was first shown, and purgeTime that of the purge, or 0.
	shownTimes []time.Duration
	purgeTime  time.Duration
	// twoSiteVersion is the highest version with a two_site receipt.
	twoSiteVersion int
}

// getVersionBefore returns the lowest version that a request which starts at startTime may see.
func (e *shownEnvelope) getVersionBefore(startTime time.Duration) int {
	version, _ := slices.BinarySearch(e.shownTimes, startTime)
	return version
}

func (e *shownEnvelope) truncateSteps(version int) {
	e.steps, e.shownTimes = e.steps[:version], e.shownTimes[:version]
}

// writeIdentity is equal for the repeats of one write.
type writeIdentity struct {
	envelope    ids.EnvelopeKey
	fingerprint string
}

// oracle compares every answer with the earlier ones and with the state of both sites.
type oracle struct {
	*world
	envelopes map[ids.EnvelopeKey]*shownEnvelope
	// keys holds the keys of envelopes in a deterministic order.
	keys []ids.EnvelopeKey
	// chains maps the hash of each step that was ever appended to the steps up to it.
	chains map[ids.Hash]chain
	// chainsByPosition is the same by log position. For a purge it holds the steps before it.
	chainsByPosition map[logPosition]chain
	isTruncated      map[logPosition]bool
	// openWriteCounts counts the submissions of a write that were not rejected.
	openWriteCounts map[writeIdentity]int
	// unappliedCreateCounts counts, among those, the submissions of a create that each site has promised never to apply.
	unappliedCreateCounts map[writeIdentity][2]int
	creates               map[ids.CreateKey]*createRecord
	// lastDetachedTime is the last time at which a detached site applied a command.
	lastDetachedTime time.Duration
	// pinEpochs maps the fingerprint of a write with files to the epoch at which its client's node pinned them.
	pinEpochs map[string]uint64
	// lastLossTime is the last time at which single_site steps may have been lost.
	lastLossTime time.Duration
	// pendingUploads holds the single_site uploads that must reach both sites, unless a cleanup round
	// has deleted them after the grace period.
	pendingUploads []ids.FileInfo
	isDeleted      map[ids.FileInfo]bool
	holds          []*shownHold
}

func newOracle(w *world) *oracle {
	return &oracle{
		world: w, envelopes: map[ids.EnvelopeKey]*shownEnvelope{}, chains: map[ids.Hash]chain{},
		chainsByPosition: map[logPosition]chain{}, isTruncated: map[logPosition]bool{},
		openWriteCounts: map[writeIdentity]int{}, creates: map[ids.CreateKey]*createRecord{}, pinEpochs: map[string]uint64{},
		isDeleted: map[ids.FileInfo]bool{}, unappliedCreateCounts: map[writeIdentity][2]int{},
	}
}

func (o *oracle) getEnvelope(key ids.EnvelopeKey) *shownEnvelope {
	if o.envelopes[key] == nil {
		o.envelopes[key], o.keys = &shownEnvelope{}, append(o.keys, key)
	}
	return o.envelopes[key]
}

func isCreate(request *envelope.Request) bool {
	return request.GetType() == envelope.StepType_STEP_TYPE_CREATE
}

func isExpiry(request *envelope.Request) bool {
	return request.Type == envelope.StepType_STEP_TYPE_EXPIRE
}

func getWriteIdentity(key ids.EnvelopeKey, request *envelope.Request) writeIdentity {
	if isCreate(request) {
		// The request does not name the id epoch, and a denial can make either site the origin.
		key = key.WithMask(key.GetMask(ids.EnvelopeKey{})).WithOrigin(ids.SiteA)
	}
	return writeIdentity{key, string(request.Fingerprint)}
}

func (o *oracle) recordSubmission(operation *shard.Operation) {
	if operation.Kind == shard.OperationKind_OPERATION_KIND_WRITE {
		o.openWriteCounts[getWriteIdentity(ids.EnvelopeKey(operation.EnvelopeKey), operation.Request)]++
	}
	if len(operation.Request.GetFiles()) > 0 && operation.PinEpoch != 0 {
		o.pinEpochs[string(operation.Request.Fingerprint)] = operation.PinEpoch
	}
}

// recordRepeatedCall counts each write of a call that the network repeated as a submission of its own.
// The transport of a node never repeats a call, and a rejection promises nothing about such a copy.
func (o *oracle) recordRepeatedCall(call *shard.Call) {
	for _, operation := range call.Operations.GetOperations() {
		o.recordSubmission(operation)
	}
}

// recordAppend takes the last of steps, which the site has just ordered.
func (o *oracle) recordAppend(home *site, key ids.EnvelopeKey, steps chain) {
	added := steps[len(steps)-1].Step
	o.chains[ids.Hash(added.Hash)] = steps
	o.recordPosition(steps[len(steps)-1], steps)
	if isExpiry(added.Request) {
		o.coverage["expiry"]++
	}
	o.getEnvelope(key)
	if added.Seal != "" || added.Status == envelope.Status_STATUS_COMPLETED {
		expected := &envelope.Step{Version: added.Version, Hash: added.Hash, Status: added.Status}
		if o.sealer.SealStep(key.GetID(), expected); added.Seal != expected.Seal {
			o.failCheck("seal matches", "version %d of %v has seal %q; expected %q", added.Version, keyDescription(key), added.Seal, expected.Seal)
		}
	}
	if len(steps) > 1 {
		if findRequest(steps[:len(steps)-1], added.Request) != nil {
			o.failCheck("exactly once", "%v has two steps with key %q", keyDescription(key), added.Request.IdempotencyKey)
		}
		return
	}
	o.recordCreate(home, key)
}

// findRequest returns the action among steps that has the request id of request, or nil.
func findRequest(steps chain, request *envelope.Request) *envelope.Request {
	for _, stored := range steps[min(1, len(steps)):] {
		if bytes.Equal(stored.Step.Request.RequestId, request.RequestId) {
			return stored.Step.Request
		}
	}
	return nil
}

// recordShown takes steps that a client has seen, or on which an answer depends.
func (o *oracle) recordShown(key ids.EnvelopeKey, steps chain) {
	shown := o.getEnvelope(key)
	if commonLength := shown.steps.getCommonLength(steps); commonLength < min(len(steps), len(shown.steps)) {
		o.failCheck("one order", "clients have seen two steps with version %d of %v: %v and %v",
			commonLength+1, keyDescription(key), stepDescription{shown.steps[commonLength]}, stepDescription{steps[commonLength]})
	}
	for index := len(shown.steps); index < len(steps); index++ {
		if request := steps[index].Step.Request; !isExpiry(request) && o.openWriteCounts[getWriteIdentity(key, request)] == 0 {
			o.failCheck("rejections are final", "%v has %v, whose every submission was rejected", keyDescription(key), stepDescription{steps[index]})
		}
		if request := steps[index].Step.Request; isCreate(request) {
			if identity := getWriteIdentity(key, request); o.openWriteCounts[identity] <= o.unappliedCreateCounts[identity][key.GetOrigin()] {
				o.failCheck("rejections are final", "site %s has created %v, although each answer ruled that out", key.GetOrigin(), keyDescription(key))
			}
		}
		shown.steps, shown.shownTimes = steps[:index+1], append(shown.shownTimes, o.now)
	}
}

// recordRemoval takes the removal of steps[keptCount:] from the state of a site.
func (o *oracle) recordRemoval(owner *site, key ids.EnvelopeKey, steps chain, keptCount int, isTruncated bool) {
	shown, removed := o.getEnvelope(key), steps[keptCount:]
	isShown := shown.steps.getCommonLength(steps) > keptCount
	if !isTruncated {
		o.coverage["step voided"] += len(removed)
		if isShown && !owner.retainsForgottenStep(removed[0]) && !owner.getPeer().hasRestoredSteps(key, steps[:shown.steps.getCommonLength(steps)]) {
			o.failCheck("nothing shown is lost", "site %s voids %v of %v, which a client has seen", owner.id, stepDescription{removed[0]}, keyDescription(key))
		}
		return
	}
	o.coverage["step cut back"] += len(removed)
	isOrderedHere := func(stored *shard.StoredStep) bool { return ids.Site(stored.Step.Site) == owner.id }
	if isShown && shown.twoSiteVersion > keptCount || slices.ContainsFunc(removed, isOrderedHere) {
		o.failCheck("nothing shown is lost", "site %s cuts %v back to version %d, and removes a two_site step or one of its own", owner.id, keyDescription(key), keptCount)
	}
	for _, stored := range removed {
		o.isTruncated[getLogPosition(stored)] = true
	}
	o.lastLossTime = o.now
	o.forgetLostSteps(key, min(keptCount, len(shown.steps)))
}

// forgetLostSteps also forgets the envelope's rejections, which may have depended on the lost steps.
func (o *oracle) forgetLostSteps(key ids.EnvelopeKey, keptCount int) {
	o.getEnvelope(key).truncateSteps(keptCount)
	for identity := range o.openWriteCounts {
		if identity.envelope.GetCreateKey() == key.GetCreateKey() {
			o.openWriteCounts[identity]++
		}
	}
}

// recordLoss forgets the shown steps that only the lost site held. None of them may be two_site.
func (o *oracle) recordLoss(lost *site) {
	o.lastLossTime, o.pendingUploads = o.now, nil
	survivor := lost.getPeer().getView()
	for _, key := range o.keys {
		shown, recoverable := o.envelopes[key], survivor.getRecoverableSteps(key)
		keptCount := shown.steps.getCommonLength(recoverable)
		if survivor.envelopes[key].isPurged && keptCount == len(recoverable) {
			continue
		}
		if keptCount < shown.twoSiteVersion {
			o.failCheck("two_site survives", "version %d of %v is lost with site %s", shown.twoSiteVersion, keyDescription(key), lost.id)
		}
		if keptCount < len(shown.steps) || !recoverable.hasPrefix(lost.getView().envelopes[key].steps) {
			o.coverage["single_site step lost"] += len(shown.steps) - keptCount
			o.forgetLostSteps(key, keptCount)
		}
	}
}

// checkPurgeAtPeer requires that the peer of a site that treats a purge as final has it too.
func (o *oracle) checkPurgeAtPeer(owner *site, key ids.EnvelopeKey) {
	if peer := owner.getPeer().getView(); peer.mayServe() && !peer.envelopes[key].hasPurge {
		o.failCheck("purge needs both sites", "site %s purges %v, which its peer still serves", owner.id, keyDescription(key))
	}
}

// recordDelete requires that the site does not reference the file, or will fetch it again because it
// owes it and has promised nothing about it.
func (o *oracle) recordDelete(owner *site, file ids.FileInfo) {
	o.isDeleted[file] = true
	v := owner.getView()
	for _, key := range o.keys {
		steps := v.getRecoverableSteps(key)
		if v.envelopes[key].isPurged || owner.group.disks.isRestored && o.isPurgeOrdered(key) || !slices.Contains(steps.listFiles(), file) {
			continue
		}
		shown := o.envelopes[key]
		isPromised := owner.loss.hasAllFiles && slices.Contains(shown.steps[:shown.twoSiteVersion].listFiles(), file)
		if isPromised || v.isSeeded() && !slices.Contains(v.listOwedFiles(), file) {
			o.failCheck("referenced files stay", "site %s deletes file %v, which %v references", owner.id, fileDescription(file.Key), keyDescription(key))
		}
	}
}

package recovery

import (
	"cmp"
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

type actionKind uint8

// The kinds from actionIngest to actionReleaseSource are those by which a shard heals.
const (
	actionCreate actionKind = iota
	actionStep
	actionDetach
	actionTakeOver
	actionTransferOwn
	actionIssueLease
	actionBackUp
	actionInjectFault
	actionWaiveDisk
	actionReturnDisk
	actionRequestRecovery
	actionHeal
	actionIngest
	actionConfirm
	actionGetGrant
	actionResync
	actionTransferBack
	actionCompare
	actionCommitDecision
	actionHoldForPeer
	actionAdoptGrantedNumbers
	actionSeed
	actionMergeHere
	actionMergeAtPeer
	actionReleaseSource
	actionStopSourceNode
	actionDeclarePeerDestroyed
	actionFlush
	actionLosePeer
	actionReplaceVoter
	actionRecordWithdrawals
	actionPurge
	actionKindCount
)

var actionDescriptions = [actionKindCount]string{
	"creates an envelope with key", "appends a step to envelope", "detaches", "takes over", "transfers its envelopes", "issues a lease",
	"copies its disks", "", "goes on without its missing disk", "gets its missing disk back", "runs site recover", "heals with its peer",
	"ingests an entry", "accepts a confirmation", "commits a solo grant", "attaches", "transfers the peer's envelopes back", "runs a round of variant",
	"commits its trust", "holds envelopes for the peer", "adopts the witness's numbers", "is seeded", "merges envelope", "lets the peer merge envelope",
	"releases a source", "stops the node of a source", "declares its peer destroyed", "stores its header", "finds its peer gone", "replaces its missing voter",
	"records the peer's withdrawals", "purges envelope",
}

// grantFromPeer is the argument of actionGetGrant for a grant without the witness.
const grantFromPeer = 1

// detachAbandoningCreates is the argument of actionDetach for a Detach that keeps no create.
const detachAbandoningCreates = 1

// actionFrequencies holds the kinds whose frequency is below 1.
var actionFrequencies = map[actionKind]float64{
	actionTransferOwn: 0.1, actionBackUp: 0.3, actionInjectFault: 0.05, actionRequestRecovery: 0.1, actionReturnDisk: 0.2, actionHeal: 0.03, actionCompare: 0.4,
	actionStopSourceNode: 0.2, actionDeclarePeerDestroyed: 0.2, actionFlush: 0.2,
}

type action struct {
	kind     actionKind
	site     ids.Site
	argument uint8
}

func (a action) isHealing() bool {
	return a.kind >= actionIngest && a.kind <= actionReleaseSource && (a.kind != actionCompare || a.argument == 0)
}

// model has pointers as states, so it suits random walks only.
type model struct {
	budget   budget
	mutation mutation
	// hasAnchors is false for machines that are restored or lost as a whole.
	hasAnchors bool
	// damagesQuarantinedDisks applies to the faults that quarantine the current disk.
	damagesQuarantinedDisks, damageDestroysTerms bool
	// abandonsCreates allows detachAbandoningCreates.
	abandonsCreates bool
	// reportsWithdrawals allows actionRecordWithdrawals, as cluster version 6 does.
	reportsWithdrawals bool
	// voterCounts is indexed by ids.Site, and 0 means 3. A missing disk stands for the largest minority.
	voterCounts [2]int
	// restoresWholeMachines allows only power losses, and restores of one site's machines that no counter shows.
	restoresWholeMachines bool
	// hasExactProofs lets lost disks pass whenever they had no last copy of a private step. The wait for them then hides no defect of another rule.
	hasExactProofs bool
	// prefix precedes each walk, which concentrates the search on the states that follow it.
	prefix []action
}

func (m model) NewInitialState() *world {
	w := &world{mutation: m.mutation, voterCounts: m.voterCounts, hasAnchors: m.hasAnchors, damagesQuarantinedDisks: m.damagesQuarantinedDisks, damageDestroysTerms: m.damageDestroysTerms, remaining: m.budget}
	w.abandonsCreates, w.hasExactProofs = m.abandonsCreates, m.hasExactProofs
	w.restoresWholeMachines, w.reportsWithdrawals = m.restoresWholeMachines, m.reportsWithdrawals
	first := &crosssite.State{}
	for id, protocol := range []*crosssite.State{first, first.ReplacePeer(&crosssite.Sources{})} {
		w.sites[id] = site{id: ids.Site(id), group: &group{protocol: protocol, initialHash: w.newInitialHash()}}
	}
	w.sites[0].mirrorHash, w.sites[1].mirrorHash = w.sites[1].initialHash, w.sites[0].initialHash
	for _, a := range m.prefix {
		w.applyAction(a)
	}
	return w
}

func (model) ListActions(w **world, actions []action) []action { return (*w).listActions(actions) }

func (model) ApplyAction(w **world, a action) {
	*w = (*w).cloneWorld()
	(*w).applyAction(a)
}

func (model) CheckInvariants(w **world) error { return (*w).violation }

func (model) ClassifyAction(a action) (class int, frequency float64) {
	if frequency = actionFrequencies[a.kind]; frequency == 0 {
		frequency = 1
	}
	return 2*int(a.kind) + int(a.site), frequency
}

func (model) DescribeAction(w **world, a action) string {
	text, s := fmt.Sprint(actionDescriptions[a.kind], " ", a.argument), &(*w).sites[a.site]
	if a.kind == actionInjectFault {
		text = faultDescriptions[a.argument]
	}
	if s.group == nil {
		return fmt.Sprintf("%s %s => empty", a.site, text)
	}
	p, r := s.protocol, s.protocol.Recovery
	return fmt.Sprintf("%s %s => log %#x, mirror %#x, steps %b, %v, %v, own %v, peer %v", a.site, text, p.LogPosition, p.MirrorPosition, s.getStoredSteps(), r.Trust, r.Defect, r.OwnHold, r.PeerHold)
}

// addFunc adds an action of one site if isEnabled is set.
type addFunc func(isEnabled bool, kind actionKind, argument int)

func (w *world) listActions(actions []action) []action {
	for index := 0; index < len(w.sites) && !w.isHealed; index++ {
		s := &w.sites[index]
		addIf := func(isEnabled bool, kind actionKind, argument int) {
			if isEnabled {
				actions = append(actions, action{kind, s.id, uint8(argument)})
			}
		}
		addIf(s.id == ids.SiteA && w.stepCount > 0, actionHeal, 0)
		addIf(w.canWaiveDisk(s), actionWaiveDisk, 0)
		addIf(w.remaining.sourceStops > 0 && s.canStopSourceNode(), actionStopSourceNode, 0)
		addIf(w.remaining.declarations > 0 && w.canDeclarePeerDestroyed(s), actionDeclarePeerDestroyed, 0)
		addIf(s.missingDisk != nil, actionReturnDisk, 0)
		addIf(w.remaining.replacements > 0 && s.canReplaceVoter(), actionReplaceVoter, 0)
		isWaiting := s.awaitsDisk || s.lostDetachNumber != 0 || s.isRunning() && (s.protocol.MayLackOwnSteps() || s.protocol.HasDoubtedBirths())
		addIf(isWaiting && !s.isLossConfirmed, actionRequestRecovery, 0)
		addIf(isWaiting && !s.isRecoveryRequested && w.canRecoverWithoutConfirmation(s), actionRequestRecovery, requestWithoutConfirmation)
		if addIf(s.isEmpty() && w.canSeed(s), actionSeed, 0); s.isRunning() {
			w.listLocalActions(s, addIf)
			w.listRecoveryActions(s, addIf)
		}
		if w.areGroupsPaired() {
			w.listExchanges(s, addIf)
		}
	}
	return actions
}

func (w *world) listLocalActions(s *site, addIf addFunc) {
	p := s.protocol
	for key := range createKeyCount {
		addIf(w.remaining.creates > 0 && w.canCreate(s, uint8(key)), actionCreate, key)
	}
	for index := range w.envelopeIDs {
		addIf(w.remaining.steps > 0 && w.canAppendStep(s, index), actionStep, index)
		addIf(w.remaining.purges > 0 && w.canAppendPurge(s, index), actionPurge, index)
	}
	addIf(w.remaining.detaches > 0 && !p.IsDetached, actionDetach, 0)
	addIf(w.remaining.detaches > 0 && !p.IsDetached && w.abandonsCreates, actionDetach, detachAbandoningCreates)
	addIf(w.restoresWholeMachines && p.IsDetached && !p.Recovery.HasRunAlone, actionLosePeer, 0)
	addIf(w.canGetGrant(s) && !p.HasWitnessGrant(), actionGetGrant, 0)
	addIf(w.remaining.takeovers > 0 && w.canTakeOver(s) && (!p.IsSkipping || p.TakeoverPosition < p.DetachPosition), actionTakeOver, 0)
}

func (w *world) listRecoveryActions(s *site, addIf addFunc) {
	p := s.protocol
	addIf(w.remaining.faults > 0, actionBackUp, 0)
	addIf(w.remaining.faults > 0, actionFlush, 0)
	for injected := range faultCount {
		// A walk with stale verdicts starts with the fault that uses them.
		isDue := w.remaining.staleVerdicts == 0 || w.majorFaultCount > 0 || injected == faultAllDisksOld
		isDue = isDue && (!w.restoresWholeMachines || injected == faultPowerLoss || injected == faultAllDisksOld && !w.getPeer(s).wasRestored)
		addIf(w.remaining.faults > 0 && s.canSuffer(injected) && isDue, actionInjectFault, int(injected))
	}
	addIf(p.IsRecovering() || p.HasDoubtedBirths() || !w.areGroupsPaired(), actionCompare, 0)
	for variant := 1; variant < roundVariantCount; variant++ {
		addIf(p.Recovery.Trust != crosssite.Trust_TRUST_CONFIRMED, actionCompare, variant)
	}
	addIf(s.decided != nil && p.MirrorPosition >= s.decided.mirrorPosition, actionCommitDecision, 0)
	addIf(!p.IsUnconfirmed() && p.NeedsGrantedNumbers(w.granted) && w.mutation != grantedNumbersAreIgnored, actionAdoptGrantedNumbers, 0)
	for index := range w.envelopeIDs {
		addIf(w.canMerge(s, s, index), actionMergeHere, index)
	}
	addIf(w.canRelease(s), actionReleaseSource, 0)
}

// listExchanges adds the actions in which s receives a message from its peer.
func (w *world) listExchanges(s *site, addIf addFunc) {
	p, peer := s.protocol, w.getPeer(s)
	if addIf(w.needsPeerHold(s), actionHoldForPeer, 0); w.needsPeerHold(s) || w.needsPeerHold(peer) {
		return
	}
	next, _ := w.findNextEntry(s)
	addIf(next != nil && w.canShipRecords(peer), actionIngest, 0)
	addIf(w.reportsWithdrawals && w.findUnrecordedWithdrawals(s) != 0, actionRecordWithdrawals, 0)
	addIf(peer.protocol.MirrorPosition > p.ConfirmedPosition && p.CanAccept(peer.protocol.NewConfirmation()), actionConfirm, 0)
	addIf(w.canIssueLease(s) && !peer.lease.isValid, actionIssueLease, 0)
	for index := range w.envelopeIDs {
		addIf(w.canMerge(s, peer, index), actionMergeAtPeer, index)
	}
	if !p.IsUnconfirmed() {
		addIf(p.IsDetached && !p.HasSoloGrant && p.ConfirmedPosition >= p.DetachPosition && peer.protocol.IsMirrorOpen, actionGetGrant, grantFromPeer)
		addIf(p.CanAppendMarker(crosssite.MarkerKind_MARKER_KIND_RESYNC) && p.ConfirmedPosition >= p.TakeoverPosition, actionResync, 0)
		addIf(p.CanAppendMarker(crosssite.MarkerKind_MARKER_KIND_TRANSFER_BACK), actionTransferBack, 0)
		addIf(w.remaining.transfers > 0 && p.CanAppendMarker(crosssite.MarkerKind_MARKER_KIND_TRANSFER_OWN), actionTransferOwn, 0)
	}
}

func (w *world) applyAction(a action) {
	s := &w.sites[a.site]
	if !w.applyProtocolAction(s, a) {
		w.applyRecoveryAction(s, a)
	}
	w.updateAnchors()
	s.forgetFormerVoters()
	w.observeClients()
	w.violation = cmp.Or(w.violation, w.checkReleasedCreates(), w.checkUnconfirmedLoss())
}

func (w *world) applyProtocolAction(s *site, a action) (isApplied bool) {
	switch a.kind {
	case actionCreate:
		w.remaining.creates--
		w.appendCreate(s, a.argument)
	case actionStep:
		w.remaining.steps--
		w.appendStep(s, int(a.argument))
	case actionPurge:
		w.remaining.purges--
		w.appendPurge(s, int(a.argument))
	case actionDetach:
		w.remaining.detaches--
		if w.appendMarker(s, crosssite.MarkerKind_MARKER_KIND_DETACH); a.argument == detachAbandoningCreates {
			s.protocol.AbandonCreates()
		}
	case actionTakeOver:
		w.remaining.takeovers--
		w.commitGrant(s, true)
	case actionGetGrant:
		if a.argument == grantFromPeer {
			s.protocol.CommitPeerGrant(s.protocol.DetachNumber)
		} else {
			w.commitGrant(s, false)
		}
	case actionTransferOwn:
		w.remaining.transfers--
		w.appendMarker(s, crosssite.MarkerKind_MARKER_KIND_TRANSFER_OWN)
	case actionTransferBack:
		w.appendMarker(s, crosssite.MarkerKind_MARKER_KIND_TRANSFER_BACK)
	case actionResync:
		s.protocol.KeepGrantedEntriesFinal()
		w.appendMarker(s, crosssite.MarkerKind_MARKER_KIND_RESYNC)
	case actionIssueLease:
		w.issueLease(s)
	case actionIngest:
		w.ingestEntry(s)
	case actionRecordWithdrawals:
		w.recordWithdrawals(s)
	case actionConfirm:
		s.protocol.CommitConfirmation(w.getPeer(s).protocol.MirrorPosition)
	default:
		return false
	}
	return true
}

func (w *world) applyRecoveryAction(s *site, a action) {
	switch a.kind {
	case actionBackUp:
		s.backup = s.cloneGroup()
	case actionFlush:
		s.flushed, s.flushedVoidedCreates = cloneProtocol(s.protocol), s.voidedCreates
	case actionLosePeer:
		w.applyChange(s, &crosssite.RecoveryChange{IsPeerGone: true})
	case actionStopSourceNode:
		w.remaining.sourceStops--
		s.missingDisk, s.downSource, s.sources = s.sources[0].group, &s.sources[0], s.sources[1:]
	case actionDeclarePeerDestroyed:
		w.remaining.declarations--
		w.declarePeerDestroyed(s)
	case actionInjectFault:
		w.remaining.faults--
		w.injectFault(s, fault(a.argument))
	case actionWaiveDisk:
		s.awaitsDisk, w.violation = false, w.checkWaiver(s)
	case actionReturnDisk:
		w.returnDisk(s)
	case actionRequestRecovery:
		if a.argument == requestWithoutConfirmation {
			s.isRecoveryRequested, s.awaitsDisk = true, false
		} else {
			w.requestRecovery(s)
		}
	case actionReplaceVoter:
		w.remaining.replacements--
		s.isVoterReplaced = true
	case actionCompare:
		w.runRound(s, a.argument)
	case actionCommitDecision:
		w.commitDecision(s)
	case actionHoldForPeer:
		w.applyChange(s, &crosssite.RecoveryChange{PeerHold: new(crosssite.Hold_HOLD_PEER_HOMES)})
	case actionAdoptGrantedNumbers:
		w.applyChange(s, &crosssite.RecoveryChange{GrantedNumbers: w.granted[:]})
	case actionSeed:
		w.seedGroup(s)
	case actionMergeHere:
		w.mergeEnvelope(s, s, int(a.argument))
	case actionMergeAtPeer:
		w.mergeEnvelope(s, w.getPeer(s), int(a.argument))
	case actionReleaseSource:
		w.releaseSource(s)
	default:
		w.healShard()
	}
}

package simulation

import (
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

// diskState follows a group from a restore until its site has recovered.
type diskState struct {
	isRestored bool
	// sources stands for the replicas of a retired group. The model merges nothing, but their steps count
	// as lost only at the end of the merge, so the oracle checks the hold.
	sources *crosssite.Sources
	// The operator runs `site recover` for a restored group from recoveryTime on.
	recoveryTime time.Duration
	// One voter is down until voterReturnTime.
	voterReturnTime time.Duration
	// isHeardUntilStop gives the disks the verdict current, even with isRollbackUndetected.
	isHeardUntilStop, isRollbackUndetected bool
	// mayRetire marks old disks without isRestored that the comparison of logs may find outdated.
	mayRetire bool
}

func (d *diskState) isRecovering() bool { return d.isRestored || d.sources != nil }

func newPowerLoss() fault {
	return fault{"crash of a site, of which one node returns late", func(s *site, duration time.Duration) {
		s.stopSite()
		s.group.disks.voterReturnTime = s.now + duration
		s.schedule(duration/2, s.startSite)
	}}
}

func newSiteRestore() fault {
	return fault{"restore of a site from a backup", func(s *site, duration time.Duration) {
		original, backup := s.group, s.getView().cloneView()
		s.schedule(duration, func() {
			peer := s.getPeer()
			isPeerComplete := peer.loss.hasAllFiles && peer.getView().isSeeded() && !peer.group.disks.isRecovering()
			if s.isFaultPhase() && s.group == original && backup.isSeeded() && s.loss.hasAllFiles && original.disks.sources == nil && isPeerComplete {
				s.restoreGroup(backup)
			}
		})
	}}
}

// newRestoreAfterCut loses only granted or private steps.
func newRestoreAfterCut() fault {
	return fault{"restore of a site to the start of a cut", func(s *site, duration time.Duration) {
		cutLink(s, duration)
		s.witnessCutEndTime = s.now + drawElement(s.scheduler, 0, duration)
		delay := s.drawDuration(duration/20, duration/2)
		s.schedule(delay, func() { newSiteRestore().inject(s, duration-delay) })
	}}
}

func (v *view) cloneView() *view {
	cloned := *v
	cloned.storage, cloned.envelopes = v.storage.cloneStorage(), maps.Clone(v.envelopes)
	return &cloned
}

// restoreGroup keeps the site's files. The oracle forgets nothing yet.
func (s *site) restoreGroup(backup *view) {
	s.stopSite()
	s.writeTrace("site %s returns to %v", s.id, headerDescription{backup.header})
	restored := newGroup(s)
	restored.view, restored.log = backup, slices.Clone(s.group.log[:backup.appliedCount])
	for _, p := range restored.processes {
		p.storage, p.appliedCount = backup.storage.cloneStorage(), backup.appliedCount
	}
	restored.disks = diskState{
		isRestored: true, recoveryTime: s.now + s.drawDuration(time.Second, 10*time.Second), voterReturnTime: s.now + drawElement(s.scheduler, 0, s.drawFaultDuration()),
	}
	s.group, s.loss.isUnnoticed, s.oracle.lastLossTime, s.oracle.pendingUploads = restored, true, s.now, nil
	s.schedule(drawElement(s.scheduler, 0, s.drawFaultDuration()), s.startSite)
}

func (v *view) observeRecovery(change *crosssite.RecoveryChange) {
	if change != nil && change.Trust != nil {
		v.coverage[change.Trust.String()]++
		if v.site.group.disks.isRestored {
			v.failCheck("old disks retire", "site %s confirms a restored group, although its peer has a copy", v.site.id)
		}
	}
	v.coverage[v.header.GetProtocol().GetRecovery().GetPeerHold().String()]++
}

// recordPosition keeps the first entry at a position that a restored site reuses, because the feed never shows the second.
func (o *oracle) recordPosition(stored *shard.StoredStep, steps chain) {
	if position := getLogPosition(stored); o.chainsByPosition[position] == nil || !o.sites[position.site].group.disks.isRestored {
		o.chainsByPosition[position] = steps
	}
}

func (p *process) GetRestartEpoch() uint64 { return uint64(p.site.stopCount) }

func (p *process) IsRecoveryRequested() bool {
	return p.disks.isRestored && p.now >= p.disks.recoveryTime
}

func (p *process) GetOperatorConfirmation() failover.OperatorConfirmation {
	if p.IsRecoveryRequested() {
		return failover.ConfirmsDataLoss
	}
	return failover.ConfirmsNothing
}

func (p *process) IsPeerDeclaredDestroyed() bool { return false }

func (p *process) RetireGroup() {
	s := p.site
	if s.group == p.group && !p.disks.isRestored && !p.disks.mayRetire {
		p.failCheck("the right site stays", "%s retires a group that was not restored", p)
	}
	p.schedule(p.drawQuorumDelay(), func() {
		if s.group != p.group {
			return
		}
		p.coverage["group retired"]++
		s.stopSite()
		successor := newGroup(s)
		s.group, s.loss, successor.disks.sources = successor, lossState{isUnnoticed: true}, &crosssite.Sources{}
		successor.disks.sources.AddReplica(p.view.header.Protocol)
		successor.disks.voterReturnTime = p.disks.voterReturnTime
		s.startSite()
		successor.finishMerge()
	})
}

func (g *group) finishMerge() {
	g.schedule(g.drawDuration(10*time.Millisecond, 2*time.Second), func() {
		if !g.view.isSeeded() {
			g.finishMerge()
			return
		}
		g.writeTrace("site %s has no more sources", g.site.id)
		g.disks.sources = nil
		g.oracle.recordLoss(g.site)
	})
}

func (p *process) QueryGrants(done func(failover.GrantState, error)) {
	getState := func() *failover.GrantState {
		state := p.witness.ledger.GetGrantState(0)
		state.MayPeerSiteRun = p.now-p.witness.lastHeardTime[p.site.id.GetPeer()] <= witnessSilenceTimeout
		return &state
	}
	callWitness(p.witness, p.site, getState, func(state *failover.GrantState) {
		p.postTask(func() {
			if state == nil {
				done(failover.GrantState{}, errCallFailed)
			} else {
				done(*state, nil)
			}
		})
	})
}

// InspectGroup models disk counters that miss no restore.
func (p *process) InspectGroup(done func(shard.GroupInspection, error)) {
	inspection := shard.GroupInspection{Voters: crosssite.VoterCounts{Total: replicaCount}, Sources: &crosssite.Sources{}}
	voters := &inspection.Voters
	if p.now < p.disks.voterReturnTime {
		voters.Missing, voters.Down = 1, 1
	}
	switch presentCount := replicaCount - voters.Missing; {
	case !p.isLinkUp() && p.now < max(p.witness.upTime, p.site.witnessCutEndTime):
		voters.Unknown = presentCount
	case p.disks.isRestored:
		voters.Behind = presentCount
	case p.disks.isHeardUntilStop:
		voters.Compared, voters.Current = presentCount, presentCount
	default:
		voters.Compared = presentCount
	}
	if p.disks.sources != nil {
		inspection.Sources = p.disks.sources
	}
	p.schedule(p.drawQuorumDelay(), func() { p.postTask(func() { done(inspection, nil) }) })
}

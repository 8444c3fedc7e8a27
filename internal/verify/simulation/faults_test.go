package simulation

import (
	"slices"
	"time"

	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

// fault acts on target for duration.
type fault struct {
	name   string
	inject func(target *site, duration time.Duration)
}

func (f fault) String() string { return f.name }

func newGroupLoss() fault {
	return fault{"loss of a group", func(s *site, duration time.Duration) { s.loseGroup(drawElement(s.scheduler, 0, duration), false) }}
}

func newSiteLoss() fault {
	return fault{"loss of a site", func(s *site, duration time.Duration) {
		s.loseGroup(drawElement(s.scheduler, 0, duration), true)
		if s.drawBool(0.3) {
			// The peer then sees the new group before it has committed the last messages of the lost one.
			stallCommits(s.getPeer(), duration)
		}
	}}
}

func newWrongTakeover() fault {
	return fault{"wrong verdict of a site and the witness", func(s *site, duration time.Duration) {
		s.wrongVerdictEndTime, s.witness.wrongVerdictEndTime = s.now+duration, s.now+duration
		if s.drawBool(0.7) {
			s.getPeer().cutEndTime = s.now + duration
		}
	}}
}

var faults = []fault{
	{"change of leader", func(s *site, duration time.Duration) {
		if !s.isDown {
			s.group.startElection(drawElement(s.scheduler, 0, duration))
		}
	}},
	{"crash of a process", crashProcess},
	{"pause of a process", func(s *site, duration time.Duration) { s.pauseProcess(s.drawProcess(), duration) }},
	{"loss of quorum", stallCommits},
	{"crash of a site", func(s *site, duration time.Duration) {
		s.stopSite()
		s.schedule(duration, s.startSite)
	}},
	{"pause of a site", func(s *site, duration time.Duration) {
		s.pauseEndTime = max(s.pauseEndTime, s.now+duration)
		stopsClocks := s.drawBool(0.5)
		for _, p := range s.group.processes {
			p.extendPause(s.pauseEndTime, stopsClocks)
		}
	}},
	{"one-way cut", func(s *site, duration time.Duration) { s.cutEndTime = s.now + duration }},
	{"link cut", cutLink},
	{"isolation of a site", func(s *site, duration time.Duration) {
		cutLink(s, duration)
		s.witnessCutEndTime = s.now + duration
	}},
	{"wrong verdict of a site", func(s *site, duration time.Duration) { s.wrongVerdictEndTime = s.now + duration }},
	{"flapping verdict", func(s *site, duration time.Duration) {
		for delay := time.Duration(0); delay < duration-heartbeatInterval; delay += 3 * heartbeatInterval {
			s.schedule(delay, func() { s.wrongVerdictEndTime = s.now + heartbeatInterval })
		}
	}},
	{"cut from the witness", func(s *site, duration time.Duration) { s.witnessCutEndTime = s.now + duration }},
	{"restart of the witness", func(s *site, duration time.Duration) { s.witness.restartWitness(duration/4, false) }},
	{"wipe of the witness", func(s *site, duration time.Duration) { s.witness.restartWitness(duration/4, true) }},
	{"held file transfers", func(s *site, duration time.Duration) { s.files.holdEndTime = s.now + duration }},
	{"drain", func(s *site, duration time.Duration) { s.drainEndTime = s.now + duration }},
	newWrongTakeover(), newGroupLoss(), newSiteLoss(), newSiteRestore(), newPowerLoss(),
}

// startFaults injects a random subset of the faults. All of them end with the fault phase.
func (w *world) startFaults() {
	share := drawElement(w.scheduler, 0.2, 0.4, 0.8)
	w.enabledFaults = slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return !w.drawBool(share) })
	w.enabledFaults = append(w.enabledFaults, drawElement(w.scheduler, faults...))
	if w.profile.faults != nil {
		w.enabledFaults = w.profile.faults
	}
	w.repeatTask(func() time.Duration { return w.drawInterval(w.profile.faultInterval) }, func() {
		w.injectFault(drawElement(w.scheduler, w.enabledFaults...), w.drawSite())
	})
	w.repeatTask(func() time.Duration { return w.drawInterval(w.profile.declarationInterval) }, func() { w.drawSite().declarePeerDestroyed() })
	// After the fault phase the operator acts promptly, so that recovery has a bound.
	w.repeatTask(func() time.Duration { return time.Second }, func() {
		for _, survivor := range w.sites {
			if !w.isFaultPhase() {
				survivor.declarePeerDestroyed()
			}
		}
	})
	if w.profile.cleanupInterval != 0 {
		w.repeatTask(func() time.Duration { return w.drawInterval(w.profile.cleanupInterval) }, func() {
			if target := w.drawSite(); w.isFaultPhase() && !target.isSilent() {
				target.files.runCleanupRound()
			}
		})
	}
}

func (w *world) injectFault(injected fault, target *site) {
	if w.isFaultPhase() {
		duration := w.drawFaultDuration()
		w.writeTrace("FAULT %s, site %s, for %v", injected, target.id, duration)
		injected.inject(target, duration)
	}
}

// triggerFault may inject a fault right after a state change that few faults at random times would
// meet: one of suited at target, or any enabled fault at either site.
func (w *world) triggerFault(target *site, suited ...fault) {
	if !w.drawBool(w.profile.triggerRate) || w.now < w.nextTriggerTime {
		return
	}
	w.nextTriggerTime = w.now + w.drawInterval(time.Second)
	if len(suited) == 0 || w.drawBool(0.3) {
		target, suited = w.drawSite(), w.enabledFaults
	}
	w.schedule(w.drawDuration(100*time.Microsecond, 50*time.Millisecond), func() { w.injectFault(drawElement(w.scheduler, suited...), target) })
}

func (w *world) drawInterval(mean time.Duration) time.Duration {
	return time.Duration(w.random.ExpFloat64() * float64(mean))
}

func (w *world) drawSite() *site { return drawElement(w.scheduler, w.sites[:]...) }

func (w *world) drawFaultDuration() time.Duration {
	return min(w.drawDuration(w.profile.maxFaultDuration/15, w.profile.maxFaultDuration), w.profile.faultPhaseDuration-w.now)
}

// drawProcess prefers the leader.
func (s *site) drawProcess() *process {
	if s.group.leader != nil && s.drawBool(0.6) {
		return s.group.leader
	}
	return drawElement(s.scheduler, s.group.processes[:]...)
}

func stallCommits(s *site, duration time.Duration) {
	s.group.nextCommitTime = max(s.group.nextCommitTime, s.now+duration)
}

func cutLink(s *site, duration time.Duration) {
	s.cutEndTime, s.getPeer().cutEndTime = s.now+duration, s.now+duration
}

func crashProcess(s *site, duration time.Duration) {
	crashed := s.drawProcess()
	s.writeTrace("%s crashes", crashed)
	if crashed.isDead = true; crashed.leader == crashed {
		crashed.startElection(0)
	}
	s.schedule(duration, func() { crashed.restartProcess(crashed.index) })
}

func (p *process) extendPause(endTime time.Duration, stopsClock bool) {
	if extension := endTime - max(p.pauseEndTime, p.now); stopsClock && extension > 0 {
		p.clockOrigin, p.staleLeaseEndTime = p.clockOrigin.Add(-extension), endTime+shard.CursorDoubtTime
	}
	p.pauseEndTime = max(p.pauseEndTime, endTime)
}

// pauseProcess usually replaces a paused leader, which goes on for a moment after it resumes.
func (w *world) pauseProcess(p *process, duration time.Duration) {
	w.writeTrace("%s pauses for %v", p, duration)
	p.extendPause(w.now+duration, w.drawBool(0.5))
	if p.leader == p && w.drawBool(0.7) {
		p.startElection(duration + w.drawDuration(time.Millisecond, 200*time.Millisecond))
	}
}

// lossState follows a site from the loss of its group until it holds a full copy again.
type lossState struct {
	// isUnnoticed lasts until the peer applies a Reseed, which it did at noticeTime.
	isUnnoticed bool
	noticeTime  time.Duration
	// isDestroyed lasts until the site starts again.
	isDestroyed bool
	// hasLostFiles lasts until hasAllFiles.
	hasLostFiles bool
	// hasAllFiles is set once the site is seeded and has drained the files of its snapshot.
	hasAllFiles bool
	// declarationCount counts the peer's calls of DeclarePeerDestroyed.
	declarationCount int
}

// loseGroup does nothing while the peer has no full copy, because no promise covers the loss of both.
func (s *site) loseGroup(downtime time.Duration, losesFiles bool) {
	if peer := s.getPeer(); !peer.getView().isSeeded() || losesFiles && !peer.loss.hasAllFiles || peer.group.disks.isRecovering() || s.group.disks.sources != nil {
		return
	}
	s.stopSite()
	s.writeTrace("site %s loses its group; losesFiles %t", s.id, losesFiles)
	s.oracle.recordLoss(s)
	s.group, s.loss = newGroup(s), lossState{isUnnoticed: true, isDestroyed: losesFiles, hasLostFiles: losesFiles || s.loss.hasLostFiles}
	if losesFiles {
		s.files = newFileStore(s)
	}
	s.schedule(downtime, s.startSite)
}

// mayDeclare reports whether an operator may declare the peer destroyed: it has lost its files, and is
// still down or has started empty. One declaration covers all shards, so it also reaches one that does
// not need it.
func (s *site) mayDeclare(leader *process) bool {
	peer := s.getPeer()
	isRestarted := !leader.isPeerGone && !leader.peer.isGone && !peer.getView().isSeeded()
	return peer.loss.isDestroyed || peer.loss.hasLostFiles && isRestarted
}

func (s *site) declarePeerDestroyed() {
	leader := s.group.findLeader()
	if leader == nil || !s.mayDeclare(leader) {
		return
	}
	leader.postTask(func() {
		if !s.mayDeclare(leader) {
			return
		}
		s.writeTrace("%s declares its peer destroyed", leader)
		loss := &s.getPeer().loss
		loss.declarationCount++
		previousCount := s.coverage["step cut back"]
		leader.replica.DeclarePeerDestroyed(func(lostSteps []storeapi.LostStep, err error) {
			removedCount := s.coverage["step cut back"] - previousCount
			if err == nil && loss.declarationCount == 1 && len(lostSteps) != removedCount {
				s.failCheck("reported losses", "%s reports %d lost steps, but removed %d", leader, len(lostSteps), removedCount)
			}
		})
	})
}

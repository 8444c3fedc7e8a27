package simulation

import (
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

// maxClockRateError keeps the ratio of any two clock rates below 1.05.
const maxClockRateError = 0.024

// clockOrigin is the true time at the start of a run.
var clockOrigin = time.Unix(1_800_000_000, 0)

type task struct {
	run     func()
	isApply bool
}

// process runs one shard.Replica from a start to a crash, and is its shard.Environment.
type process struct {
	*group
	index   int
	replica *shard.Replica

	storage      *memoryStorage
	appliedCount int
	// syncedStorage is the state after syncedCount entries, to which a crash may return.
	syncedStorage *memoryStorage
	syncedCount   int

	isDead             bool
	pauseEndTime       time.Duration
	mailbox            []task
	isRunScheduled     bool
	isCatchUpScheduled bool

	// term is the term in which the replica believes that it leads, or 0. termEndIndex is the length of
	// the log at the end of that term.
	term, termEndIndex int

	clockOrigin     time.Time
	clockRate       float64
	timerGeneration int

	// staleLeaseEndTime is the latest expiry of a lease from before the last stop of the clock.
	staleLeaseEndTime time.Duration

	// These are the process's copies of the site's state, which arrive late.
	isPeerGone, isDraining bool
	pinEpoch               uint64
	epochArrivalTime       time.Duration

	peer peerEvidence

	// stateWaiters holds the pending callbacks of ConfirmState in stateWaiterTerm, in call order.
	stateWaiters    []func()
	stateWaiterTerm int
}

func newProcess(g *group, index int, storage *memoryStorage, appliedCount int) *process {
	p := &process{
		group: g, index: index, storage: storage, appliedCount: appliedCount, pinEpoch: g.site.files.epoch,
		clockOrigin: clockOrigin.Add(time.Duration(g.random.Int64N(int64(2*g.profile.maxClockOffset))) - g.profile.maxClockOffset),
		clockRate:   1 + maxClockRateError*drawElement(g.scheduler, -1, 1, 2*g.random.Float64()-1),
	}
	p.copySiteState()
	var err error
	p.replica, err = shard.NewReplica(shard.Options{
		Site: g.site.id, Sealer: g.sealer, CacheSize: g.profile.cacheSize, LeaseIdleTimeout: g.profile.leaseIdleTimeout,
		IsWitnessResponsive: func() bool { return g.witness.isResponsive(g.site) },
	}, p)
	mustSucceed(err)
	return p
}

func (p *process) String() string { return fmt.Sprintf("%s%d", p.site.id, p.index+1) }

func (p *process) isPaused() bool { return p.now < p.pauseEndTime }

func (p *process) isCurrentLeader() bool { return !p.isDead && p.term == p.group.term }

func (p *process) copySiteState() {
	needsFlush := p.isPeerGone != p.site.isPeerGone || p.isDraining != p.site.isDraining
	p.isPeerGone, p.isDraining = p.site.isPeerGone, p.site.isDraining
	if needsFlush && p.replica != nil {
		p.postTask(func() {})
	}
}

func (p *process) postTask(run func()) { p.enqueueTask(task{run: run}) }

func (p *process) postApply() { p.enqueueTask(task{run: p.applyEntries, isApply: true}) }

func (p *process) enqueueTask(added task) {
	if !p.isDead {
		p.mailbox = append(p.mailbox, added)
		p.scheduleRun()
	}
}

func (p *process) scheduleRun() {
	if !p.isRunScheduled && len(p.mailbox) > 0 {
		p.isRunScheduled = true
		p.schedule(max(p.pauseEndTime-p.now, p.drawDuration(10*time.Microsecond, time.Millisecond)), p.runTasks)
	}
}

// runTasks calls Flush only where the contract of shard.Replica requires it.
func (p *process) runTasks() {
	if !p.isPaused() {
		tasks := p.mailbox
		p.mailbox = nil
		for index, next := range tasks {
			if p.isDead {
				return
			}
			next.run()
			if index == len(tasks)-1 || tasks[index+1].isApply != next.isApply {
				p.replica.Flush()
			}
		}
	}
	p.isRunScheduled = false
	p.scheduleRun()
}

func (p *process) applyEntries() {
	limit := p.view.appliedCount
	if p.term != 0 && !p.isCurrentLeader() {
		limit = p.termEndIndex
	} else if p.leader == p {
		limit = len(p.log)
	}
	for p.appliedCount < limit {
		entry := p.log[p.appliedCount]
		var batch memoryBatch
		// Overwriting the command exposes a replica that retains a part of it.
		encoded := slices.Clone(entry.encoded)
		p.replica.Apply(&batch, encoded)
		clear(encoded)
		if p.site.group != p.group {
			// The site lost the group during a pause inside Apply.
			return
		}
		p.storage.commitBatch(batch)
		p.appliedCount++
		p.recordApply(p, entry, batch)
		if entry.command.Reseed != nil {
			p.recordPeerAbsence()
		}
		if p.drawBool(0.02) {
			p.syncedStorage, p.syncedCount = p.storage.cloneStorage(), p.appliedCount
		}
	}
}

func (p *process) startLeading() {
	p.writeTrace("%s leads term %d", p, p.group.term)
	p.term, p.peer = p.group.term, peerEvidence{startTime: p.now}
	p.replica.SetLeader(true)
}

func (p *process) stepDown() {
	if p.term != 0 {
		p.writeTrace("%s steps down", p)
		p.term = 0
		p.replica.SetLeader(false)
	}
}

func (p *process) Get(key []byte) []byte { return p.storage.Get(key) }

func (p *process) Scan(start, end []byte, visit func(key, value []byte) bool) {
	p.storage.Scan(start, end, visit)
}

func (p *process) NewSnapshot() shard.Snapshot { return p.storage.NewSnapshot() }

func (p *process) Propose(command []byte) {
	if p.isCurrentLeader() {
		p.appendProposal(command)
	}
}

func (p *process) ConfirmLeadership(done func()) {
	term := p.term
	p.schedule(max(p.nextCommitTime-p.now, p.drawQuorumDelay()), func() {
		p.postTask(func() {
			if p.isCurrentLeader() && p.term == term {
				done()
			}
		})
	})
}

// ConfirmState takes a quorum's round trip. Simulated replicas never diverge.
func (p *process) ConfirmState(done func()) {
	term := p.term
	if p.stateWaiterTerm != term {
		p.stateWaiters, p.stateWaiterTerm = nil, term
	}
	p.stateWaiters = append(p.stateWaiters, done)
	p.ConfirmLeadership(func() {
		oldest := p.stateWaiters[0]
		p.stateWaiters = p.stateWaiters[1:]
		oldest()
	})
}

// GetTime may first pause the process, in the middle of an event, while everything else continues.
func (p *process) GetTime() time.Time {
	if p.isFaultPhase() && !p.isPausedInEvent && p.drawBool(p.profile.eventPauseRate) {
		p.coverage["pause inside an event"]++
		p.isPausedInEvent = true
		p.pauseProcess(p, p.drawFaultDuration())
		p.advanceTime(p.pauseEndTime - p.now)
		p.isPausedInEvent = false
	}
	return p.readClock()
}

func (p *process) readClock() time.Time {
	return p.clockOrigin.Add(time.Duration(float64(p.now) * p.clockRate))
}

func (p *process) GetRandom() uint64 { return p.random.Uint64() }

func (p *process) ScheduleFlush(delay time.Duration) {
	p.timerGeneration++
	generation := p.timerGeneration
	p.schedule(time.Duration(float64(delay)/p.clockRate), func() {
		if generation == p.timerGeneration {
			p.postTask(func() {})
		}
	})
}

func (p *process) CallPeer(call *shard.Call, timeout time.Duration, done func(*shard.Reply, error)) {
	if p.isDead {
		return
	}
	if call.Report.GetIsDetached() && len(call.Shipment.GetRecords()) > 0 {
		p.triggerFault(p.site, newSiteLoss())
	}
	term := p.term
	p.startCall(p.site, p.site.getPeer(), call, timeout, nil, func(reply *shard.Reply, err error) {
		p.postTask(func() {
			if err == nil && p.term == term && call.Report != nil {
				p.observePeerReply(reply)
			}
			done(reply, err)
		})
	})
}

func (p *process) RequestGrant(request failover.GrantRequest, done func(failover.Grant)) {
	if !p.isDead {
		p.witness.requestGrant(p.site, request, func(grant failover.Grant) { p.postTask(func() { done(grant) }) })
	}
}

func (p *process) IsPeerSiteGone() bool {
	if p.peer.isGone = p.isPeerGone; p.isPeerGone {
		p.recordPeerAbsence()
	}
	return p.isPeerGone
}

func (p *process) IsDraining() bool { return p.isDraining }

func (*process) IsFenced() bool { return false }

func (p *process) GetPinEpoch() uint64 { return p.pinEpoch }

func (*process) PrefetchPins([]ids.FileInfo) {}

func (p *process) EnsureFiles(files []ids.FileInfo, _ bool, _ ids.Check, done func(error)) {
	p.site.files.fetchFiles(files, p.pinEpoch, func(failed []ids.FileInfo) { p.postTask(func() { done(newFileError(failed)) }) })
}

func (p *process) PinFiles(files []ids.FileInfo, done func(error)) {
	p.EnsureFiles(files, false, ids.AnonymousCheck, done)
}

func (p *process) PushFiles(files []ids.FileInfo, done func(error)) {
	p.site.getPeer().files.fetchFiles(files, 0, func(failed []ids.FileInfo) { p.postTask(func() { done(newFileError(failed)) }) })
}

func (*process) FindConfirmedUploads([]ids.FileInfo, func()) {}

func (p *process) DrainFiles(files []ids.FileInfo, _ storeapi.Bases, done func([]storeapi.DrainFailure)) {
	store, epoch := p.site.files, p.pinEpoch
	p.schedule(p.drawDuration(time.Millisecond, p.profile.maxDrainDelay), func() {
		store.fetchFiles(files, epoch, func(failed []ids.FileInfo) {
			var failures []storeapi.DrainFailure
			for _, file := range failed {
				failures = append(failures, storeapi.DrainFailure{Key: file.Key})
			}
			p.postTask(func() { done(failures) })
		})
	})
}

func (p *process) FindAbsentFiles(files []ids.FileInfo, done func([]ids.FileInfo, error)) {
	absent := p.site.files.findAbsent(files)
	if intercept := p.site.files.interceptLookup; intercept != nil {
		intercept(func(err error) { p.postTask(func() { done(absent, err) }) })
		return
	}
	p.schedule(p.drawQuorumDelay(), func() { p.postTask(func() { done(absent, nil) }) })
}

func (p *process) ListFiles(cursor []byte, done func([]ids.FileInfo, []byte, error)) {
	files, nextCursor := p.site.files.listPage(cursor)
	p.schedule(p.drawQuorumDelay(), func() { p.postTask(func() { done(files, nextCursor, nil) }) })
}

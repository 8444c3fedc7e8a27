package shard

import (
	"errors"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/storeapi"
)

// ErrNotLeader is the error of an operation that only the leader of a seeded group performs.
var ErrNotLeader = errors.New("replica is not the leader of a seeded shard")

// Replica is one member of a shard's Raft group. None of its methods may run concurrently.
type Replica struct {
	environment Environment
	machine     *machine
	// proposer is non-nil while this replica leads. Then one of leader and seeder is too, unless the shard is halted.
	proposer *proposer
	leader   *leader
	seeder   *seeder
}

// NewReplica loads the shard's state from storage.
func NewReplica(options Options, environment Environment) (*Replica, error) {
	loaded, err := loadMachine(options, environment)
	if err != nil {
		return nil, err
	}
	if options.CompactHistories != nil {
		loaded.histories.compact = options.CompactHistories.newView()
	}
	return &Replica{environment: environment, machine: loaded}, nil
}

// Apply applies a committed command. The caller commits batch before it calls any other method.
func (r *Replica) Apply(batch Batch, encoded []byte) {
	r.machine.seedSnapshot.captureRows(r.environment)
	if r.proposer == nil {
		r.machine.applyEncoded(batch, encoded)
		return
	}
	result := r.proposer.applyNext(r.machine, batch)
	if r.leader != nil {
		r.leader.observeOutcome(result)
	}
}

// SetLeader starts or ends this replica's leadership. While it lasts, only this replica's proposals may
// apply, and everything committed earlier must have applied.
func (r *Replica) SetLeader(isLeader bool) {
	if r.proposer != nil {
		r.proposer.isStopped = true
	}
	r.stopRoles()
	r.proposer = nil
	if isLeader {
		r.proposer = &proposer{consensus: r.environment, version: newVersionStamper(r.machine), readTime: r.readAgreedTime}
		r.updateRoles()
	}
}

// IsLeader reports whether the replica accepts calls.
func (r *Replica) IsLeader() bool { return r.proposer != nil }

// IsSeeded reports whether this replica has state that it can serve from.
func (r *Replica) IsSeeded() bool { return !r.machine.isEmpty() && !r.machine.isHalted() }

// IsConfirmed reports whether no known envelope can be an old copy. An empty group is confirmed.
func (r *Replica) IsConfirmed() bool {
	return r.machine.isEmpty() || !r.machine.hasUnrecordedRestart(r.environment.GetRestartEpoch()) && !r.machine.header.Protocol.NeedsStartDisks()
}

// CanServe reports whether the group's leader would answer for old envelopes from this replica's state.
func (r *Replica) CanServe() bool {
	protocol := r.machine.header.Protocol
	return r.IsSeeded() && !r.machine.hasUnrecordedRestart(r.environment.GetRestartEpoch()) && !protocol.IsUnconfirmed() && !protocol.IsFullyHeld()
}

// endHalt acts on an operator's order.
func (r *Replica) endHalt() {
	if r.machine.isHalted() && len(r.proposer.inFlight) == 0 {
		r.proposer.proposeCommand(&Command{EndsHalt: true})
	}
}

func (r *Replica) stopRoles() {
	if r.leader != nil {
		r.leader.stopLeading()
		r.leader.expiryScanner.leaveWindow()
	}
	if r.seeder != nil {
		r.seeder.abandonAttempt()
		r.seeder.calls.refuseCalls()
	}
	r.leader, r.seeder = nil, nil
}

func (r *Replica) updateRoles() {
	switch {
	case r.machine.isHalted():
		r.stopRoles()
		// The callbacks belong to the leader that has stopped.
		r.proposer.applied = nil
	case r.machine.isEmpty() && r.seeder == nil:
		r.seeder = &seeder{environment: r.environment, machine: r.machine, proposer: r.proposer}
	case !r.machine.isVersionActive(clusterversion.Minimum):
		// A migrated group commits the node's version before it serves.
	case !r.machine.isEmpty() && r.leader == nil:
		r.stopRoles()
		r.leader = newLeader(r.environment, r.machine, r.proposer)
	}
}

// Flush does the work that the preceding events made possible, batching it. It must follow every run of
// calls of Apply before any other event, and every run of other events.
func (r *Replica) Flush() {
	if r.leader == nil {
		r.flushSeedSnapshot()
		r.machine.histories.evictActiveEntries()
	}
	if r.proposer == nil {
		return
	}
	r.updateRoles()
	switch {
	case r.leader != nil:
		r.leader.flushWork()
	case r.seeder != nil:
		r.proposer.runCallbacks()
		r.seeder.flushWork()
	case r.environment.IsRecoveryRequested():
		r.endHalt()
	}
	r.proposer.proposeNewVersion()
}

// HandleCall serves a call from a node of this site, or from the peer's leader. IsLeader must be true.
// reply is called at most once; the caller of a call that gets none relies on its timeout.
func (r *Replica) HandleCall(call *Call, isFromPeer bool, reply func(*Reply)) {
	switch {
	case r.leader != nil:
		r.leader.handleCall(call, isFromPeer, reply)
	case r.seeder != nil:
		r.seeder.handleCall(call, reply)
	default:
		if call.IsRecoveryRequested || call.SeedRequest.GetIsRecoveryRequested() {
			r.endHalt()
		}
		reply(&Reply{IsRefused: true, IsHalted: r.machine.isHalted()})
	}
}

// GetSummary describes the shard. IsLeader must be true.
func (r *Replica) GetSummary() *Summary {
	summary := &Summary{Shard: uint32(r.machine.options.Shard)}
	if r.leader != nil {
		summary.Header, summary.Doubt = r.machine.header, r.leader.confirmer.describeDoubt()
		summary.LacksQuorumDisks = r.leader.confirmer.getRequiredConfirmation() == failover.ConfirmsDataLoss
	}
	return cloneMessage(summary)
}

// GetWitnessReport answers the query of a recovering witness. It calls done only if this replica leads a seeded, confirmed group.
func (r *Replica) GetWitnessReport(done func(failover.Report)) {
	if r.leader != nil && !r.leader.confirmer.isUnconfirmed() {
		r.leader.confirmer.nextGrantCheckTime = time.Time{} // The witness is reachable again.
		failover := r.leader.failover
		r.leader.proposer.runAsLeader(func() { failover.reportToWitness(done) })
	}
}

// ListLostSteps returns the steps that declarations have removed since the last acknowledgement of loss.
func (r *Replica) ListLostSteps() []storeapi.LostStep { return r.machine.readLostSteps() }

// DeclarePeerDestroyed gives up on the peer's group and on the files that only the peer site held.
// done is called once, with the steps that were removed so far. Repeating it is safe.
func (r *Replica) DeclarePeerDestroyed(done func([]storeapi.LostStep, error)) {
	switch {
	case r.leader != nil:
		r.leader.owedFiles.declarePeerDestroyed(done)
	case r.IsLeader() && r.environment.IsPeerSiteGone():
		// An empty or halted group acts on IsPeerDeclaredDestroyed.
		done(nil, nil)
	default:
		done(nil, ErrNotLeader)
	}
}

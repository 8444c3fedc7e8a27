package shard

import (
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/problem"
)

// A faulty leader can compute other results from a command than its followers, one of which may succeed it. So no
// log record leaves the leader until a quorum has computed the same state, and while the shard is detached no other
// result does. See journal/bugs/divergence-at-a-transfer.md.

// stateConfirmer runs tasks in order, each once a quorum has computed the leader's state as of its arrival.
type stateConfirmer struct {
	consensus Consensus
	machine   *machine
	// latest is the last confirmation that was requested, or nil.
	latest *stateConfirmation
}

type stateConfirmation struct {
	digest      uint64
	isConfirmed bool
	tasks       []func()
}

// runWhenConfirmed runs task at once if the state is confirmed, and never if leadership ends first.
func (c *stateConfirmer) runWhenConfirmed(task func()) {
	digest := c.machine.getDigest()
	if c.latest != nil && c.latest.digest == digest {
		c.runAfterEarlierTasks(task)
		return
	}
	requested := &stateConfirmation{digest: digest, tasks: []func(){task}}
	c.latest = requested
	if c.machine.isVersionActive(clusterversion.ExtendedRules) {
		c.consensus.ConfirmState(requested.runTasks)
	} else {
		// Older programs echo no digest, but they compare that of each heartbeat.
		c.consensus.ConfirmLeadership(requested.runTasks)
	}
}

func (c *stateConfirmer) isWaiting() bool { return c.latest != nil && !c.latest.isConfirmed }

// runAfterEarlierTasks requests no confirmation.
func (c *stateConfirmer) runAfterEarlierTasks(task func()) {
	if !c.isWaiting() {
		task()
	} else {
		c.latest.tasks = append(c.latest.tasks, task)
	}
}

func (c *stateConfirmation) runTasks() {
	c.isConfirmed = true
	for _, task := range c.tasks {
		task()
	}
	c.tasks = nil
}

// confirmBeforeReply wraps the reply function of a tracked call, which the end of leadership refuses.
func (l *leadership) confirmBeforeReply(reply func(*Reply)) func(*Reply) {
	return func(answer *Reply) {
		if l.protocol.IsDetached && !l.isStopped && !answer.IsRefused {
			l.states.runWhenConfirmed(func() { reply(answer) })
		} else {
			reply(answer)
		}
	}
}

// finishOperation answers with a result that this leader has computed. The operation stays active while it waits.
func (s *operationScheduler) finishOperation(o *operation, result *Result) {
	if !s.needsConfirmedState(o, result) {
		s.deliverResult(o, result)
		return
	}
	o.generation++
	waiter := o.suspend()
	s.states.runWhenConfirmed(func() {
		if !waiter.isCurrent() {
			return
		}
		s.now = s.environment.GetTime()
		// The peer's return or a fence during the wait forbids a single_site answer.
		switch isSingleSite := result.Receipt != nil && !result.Receipt.IsTwoSite; {
		case isSingleSite && !s.peer.isAbsent:
			s.evaluateOperation(o)
		case (isSingleSite || o.Kind == OperationKind_OPERATION_KIND_RECORD_UPLOAD) && s.refuseIfFenced(o):
		default:
			s.deliverResult(o, result)
		}
	})
}

// needsConfirmedState is also true for the rejection of a proposed request, which the followers may have appended.
func (s *operationScheduler) needsConfirmedState(o *operation, result *Result) bool {
	code := problem.Code(result.Problem.GetCode())
	if s.isStopped || result.NeedsRetry || code == problem.Unavailable || code == problem.Overloaded {
		return false
	}
	return s.protocol.IsDetached || result.Problem != nil && o.hasBeenProposed
}

// callWithShipment keeps the shipments in order. The peer's confirmation of a record therefore implies a quorum's echo.
func (s *logSender) callWithShipment(shipment *Shipment, done func(*Reply, error)) {
	sendCall := func() {
		if !s.isStopped {
			s.peer.callPeer(&Call{Shipment: shipment}, done)
		}
	}
	if s.protocol.IsDetached || len(shipment.Records) > 0 {
		s.states.runWhenConfirmed(sendCall)
	} else {
		s.states.runAfterEarlierTasks(sendCall)
	}
}

// callWithExpress confirms the state, because the peer's running hash does not cover an express copy.
func (x *expressReplicator) callWithExpress(request *Express, done func(*Reply, error)) {
	sendCall := func() {
		if !x.isStopped {
			x.peer.callPeer(&Call{Express: request}, done)
		}
	}
	if request.Copy != nil {
		x.states.runWhenConfirmed(sendCall)
	} else {
		sendCall()
	}
}

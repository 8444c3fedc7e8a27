package shard

import "slices"

// A Detach keeps or abandons all unconfirmed creates. So an attached leader never has both kinds unconfirmed:
// a create stays in the queue until the peer has confirmed those of the other kind.

// isAbandonable reports whether a Detach must abandon the create of o, because the peer accepts it again after a Takeover.
// Site a keeps a forwarded create, since in a cut without a grant no site would otherwise accept its key.
func (e *operationEvaluator) isAbandonable(o *operation) bool {
	return o.Request.IsImport() || o.isForwarded && !e.protocol.WinsTieBreak()
}

// mustAbandonCreates is the replicated form of hasUnconfirmedAbandonableCreates. Below cluster version 6 it knows only the imports.
func (m *machine) mustAbandonCreates() bool {
	return m.header.AbandonableCreatePosition > m.header.Protocol.ConfirmedPosition || m.hasUnconfirmedImport()
}

// hasUnconfirmedAbandonableCreates knows only the creates of this leader.
func (e *operationEvaluator) hasUnconfirmedAbandonableCreates() bool {
	turn := e.createTurn
	return turn != nil && turn.isAbandonable && (turn.commandCount > 0 || turn.lastPosition > e.peer.confirmedPosition)
}

// createTurn describes the latest creates that the leader has proposed.
type createTurn struct {
	isAbandonable bool
	// commandCount counts their commands that have not applied. lastPosition is at or after each of the others.
	commandCount int
	lastPosition uint64
}

// addAppendsInTurn is addAppends without the creates that must wait.
func (e *operationEvaluator) addAppendsInTurn(command *Command) func(*outcome) {
	if e.protocol.IsDetached && !e.failover.isProposing {
		return e.addAppends(command)
	}
	held := e.removeHeldCreates()
	onApplied := e.addAppends(command)
	if len(held) > 0 {
		e.operations.appendQueue = append(held, e.operations.appendQueue...)
	}
	if !slices.ContainsFunc(command.Appends, func(added *Append) bool { return isCreate(added.Request) }) {
		return onApplied
	}
	e.createTurn.commandCount++
	return func(result *outcome) {
		e.createTurn.commandCount--
		e.createTurn.lastPosition = e.protocol.LogPosition
		onApplied(result)
	}
}

// removeHeldCreates takes the creates that must wait out of the queue. The first of them ends the turn, so that
// neither kind starves, and all queued creates of its kind begin the next.
func (e *operationEvaluator) removeHeldCreates() (held []*operation) {
	isFirst, isNewTurn := true, false
	e.operations.appendQueue = slices.DeleteFunc(e.operations.appendQueue, func(o *operation) bool {
		if o.isFinished || o.isDenial || !isCreate(o.Request) {
			return false
		}
		if e.createTurn == nil {
			e.createTurn = &createTurn{isAbandonable: !e.protocol.IsDetached && e.machine.mustAbandonCreates(), lastPosition: e.protocol.LogPosition}
		}
		turn := e.createTurn
		if isFirst && turn.commandCount == 0 && turn.lastPosition <= e.peer.confirmedPosition {
			turn.isAbandonable, isNewTurn = e.isAbandonable(o), true
		}
		isFirst = false
		mustWait := turn.isAbandonable != e.isAbandonable(o) || !isNewTurn && len(held) > 0
		if mustWait {
			held = append(held, o)
		}
		return mustWait
	})
	return held
}

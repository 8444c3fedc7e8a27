package shard

// proposal is a command that this replica has proposed and not yet applied.
type proposal struct {
	command   *Command
	onApplied func(*outcome)
}

// proposer matches applied commands with their proposals during one period of leadership.
type proposer struct {
	consensus Consensus
	isStopped bool
	inFlight  []proposal
	// callbacks run at the next Flush, when the writes of their commands are readable.
	callbacks []func()
}

// proposeCommand calls onApplied after the command has applied, or never if leadership ends first.
func (p *proposer) proposeCommand(command *Command, onApplied func(*outcome)) {
	if !p.isStopped {
		p.inFlight = append(p.inFlight, proposal{command, onApplied})
		p.consensus.Propose(mustEncode(command))
	}
}

// applyNext applies the oldest proposal from memory, which saves the leader from decoding it.
func (p *proposer) applyNext(target *machine, batch Batch) *outcome {
	next := p.inFlight[0]
	p.inFlight[0] = proposal{}
	p.inFlight = p.inFlight[1:]
	result := target.applyCommand(batch, next.command)
	p.callbacks = append(p.callbacks, func() { next.onApplied(result) })
	return result
}

func (p *proposer) runCallbacks() {
	callbacks := p.callbacks
	p.callbacks = nil
	for _, callback := range callbacks {
		callback()
	}
}

// runAsLeader runs task at a moment when this replica's state reflects everything that the group has
// shown to anyone, or never if leadership ends first.
func (p *proposer) runAsLeader(task func()) {
	if p.consensus.HasLeaderLease() {
		task()
	} else {
		p.consensus.ConfirmLeadership(task)
	}
}

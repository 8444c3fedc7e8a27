package shard

import (
	"slices"
	"time"
)

// proposal is a command that this replica has proposed.
type proposal struct {
	command *Command
	// callbacks has one element for each kind of work that proposeWork merges. Any may be nil.
	callbacks [4]func(*outcome)
	// result is set once the command has applied.
	result *outcome
}

// proposer matches applied commands with their proposals during one period of leadership.
type proposer struct {
	consensus Consensus
	version   versionStamper
	// readTime returns the time for Command.TimeUnixMicro.
	readTime      func() time.Time
	isStopped     bool
	inFlight      []proposal
	proposalCount uint64
	// The callbacks of applied run at the next Flush, when the writes of their commands are readable.
	applied []proposal
}

// proposeCommand runs callbacks after the command has applied, or never if leadership ends first.
func (p *proposer) proposeCommand(command *Command, callbacks ...func(*outcome)) {
	if !p.isStopped {
		p.version.stampCommand(command)
		if mayRestoreSteps := command.Merge != nil || command.Ingest != nil || command.Reseed != nil; mayRestoreSteps && command.TimeUnixMicro == 0 {
			command.TimeUnixMicro = p.readTime().UnixMicro()
		}
		added := proposal{command: command}
		copy(added.callbacks[:len(callbacks)], callbacks)
		p.inFlight, p.proposalCount = append(p.inFlight, added), p.proposalCount+1
		p.consensus.Propose(mustEncode(command))
	}
}

// applyNext applies the oldest proposal from memory, which saves the leader from decoding it.
func (p *proposer) applyNext(target *machine, batch Batch) *outcome {
	next := p.inFlight[0]
	p.inFlight = slices.Delete(p.inFlight, 0, 1)
	next.result = target.applyCommand(batch, next.command)
	p.applied = append(p.applied, next)
	return next.result
}

func (p *proposer) runCallbacks() {
	for _, next := range p.applied {
		for _, callback := range next.callbacks {
			if callback != nil {
				callback(next.result)
			}
		}
	}
	clear(p.applied)
	p.applied = p.applied[:0]
}

// runAsLeader runs task once this replica's state reflects everything that the group had shown to anyone
// before the call, or never if leadership ends first.
func (p *proposer) runAsLeader(task func()) { p.consensus.ConfirmLeadership(task) }

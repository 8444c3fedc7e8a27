package simulation

import (
	"slices"
	"time"

	"serafin.example/store/internal/records/shard"
)

const replicaCount = 3

type logEntry struct {
	encoded []byte
	// command is a decoded copy, for the checks and the trace.
	command *shard.Command
	// digest is that of the first storage to which the entry was applied.
	digest uint64
}

// group models a Raft group by its committed log and the uncommitted proposals of its leader.
type group struct {
	*world
	site      *site
	processes [replicaCount]*process
	view      *view
	disks     diskState

	log, uncommitted []*logEntry
	term             int
	// leader has won term. It is nil during an election.
	leader *process
	// No commit happens before nextCommitTime.
	nextCommitTime time.Duration
}

func newGroup(owner *site) *group {
	g := &group{world: owner.world, site: owner, view: newView(owner)}
	for index := range g.processes {
		g.processes[index] = &process{group: g, index: index, isDead: true, storage: &memoryStorage{}}
	}
	return g
}

func (g *group) appendProposal(encoded []byte) {
	g.uncommitted = append(g.uncommitted, &logEntry{encoded: encoded, command: decodeMessage[shard.Command](encoded)})
	g.nextCommitTime = max(g.nextCommitTime, g.now+g.drawQuorumDelay())
	term := g.term
	g.schedule(g.nextCommitTime-g.now, func() {
		if g.term == term {
			g.log, g.uncommitted = append(g.log, g.uncommitted[0]), g.uncommitted[1:]
			g.leader.postApply()
		}
	})
}

// endTerm commits a random prefix of the proposals. The leader learns of it after stepDownDelay.
func (g *group) endTerm(stepDownDelay time.Duration) {
	keptCount := g.random.IntN(len(g.uncommitted) + 1)
	g.coverage["proposal committed after a leader change"] += keptCount
	g.coverage["proposal lost"] += len(g.uncommitted) - keptCount
	g.log, g.uncommitted = append(g.log, g.uncommitted[:keptCount]...), nil
	if deposed, term := g.leader, g.term; deposed != nil && deposed.term == term {
		deposed.termEndIndex = len(g.log)
		g.schedule(stepDownDelay, func() {
			deposed.postTask(func() {
				if deposed.term == term {
					deposed.stepDown()
				}
			})
		})
	}
	g.term, g.leader = g.term+1, nil
}

func (g *group) startElection(stepDownDelay time.Duration) {
	g.endTerm(stepDownDelay)
	g.scheduleVote(g.term)
}

func (g *group) scheduleVote(term int) {
	g.schedule(g.drawDuration(2*time.Millisecond, 300*time.Millisecond), func() {
		if g.term != term {
			return
		}
		winner := drawElement(g.scheduler, g.processes[:]...)
		if winner.isDead || winner.isPaused() {
			g.scheduleVote(term)
			return
		}
		g.leader = winner
		winner.postTask(winner.stepDown)
		winner.postApply()
		winner.postTask(func() {
			if g.term == term {
				winner.startLeading()
			}
		})
	})
}

// findLeader returns a process that believes that it leads, or nil.
func (g *group) findLeader() *process {
	leaders := slices.DeleteFunc(slices.Clone(g.processes[:]), func(p *process) bool { return p.isDead || p.term == 0 })
	if len(leaders) == 0 {
		return nil
	}
	return drawElement(g.scheduler, leaders...)
}

// recordApply compares a replica's storage with that of the first replica that applied the entry.
func (g *group) recordApply(p *process, entry *logEntry, batch memoryBatch) {
	if p.appliedCount <= g.view.appliedCount {
		if p.storage.digest != entry.digest {
			g.failCheck("equal replicas", "the storage of %s differs from that of another replica after entry %d", p, p.appliedCount)
		}
		return
	}
	entry.digest = p.storage.digest
	g.view.observeCommand(entry.command, batch)
	for _, follower := range g.processes {
		if follower != p && !follower.isCatchUpScheduled {
			follower.isCatchUpScheduled = true
			g.schedule(g.drawDuration(time.Millisecond, time.Second), func() {
				follower.isCatchUpScheduled = false
				follower.postApply()
			})
		}
	}
}

// restartProcess starts a dead process from its own storage, from an earlier state of it, or from a
// Raft snapshot.
func (g *group) restartProcess(index int) {
	previous := g.processes[index]
	if !previous.isDead || g.site.isDown || g.site.group != g {
		return
	}
	storage, appliedCount := previous.storage, previous.appliedCount
	switch {
	case previous.syncedStorage != nil && g.drawBool(0.4):
		storage, appliedCount = previous.syncedStorage, previous.syncedCount
	case g.drawBool(0.2):
		storage, appliedCount = g.view.storage, g.view.appliedCount
	}
	g.processes[index] = newProcess(g, index, storage.cloneStorage(), appliedCount)
	g.processes[index].postApply()
}

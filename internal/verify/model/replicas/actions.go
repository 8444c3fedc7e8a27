package replicas

import (
	"errors"
	"fmt"
)

type actionKind uint8

const (
	actionAppend actionKind = iota
	actionReplicate
	actionCommit
	actionCampaign
	actionRequestVote
	actionLead
	actionBackUp
	actionRestart
	actionRestartOnBackup
	actionQuery
	actionResume
	actionQueryAgain
	actionPromote
	actionReplicatePrefix
	actionRenewAnswers
)

var actionDescriptions = [...]string{
	"appends an entry", "replicates to", "commits", "campaigns", "asks for the vote of", "becomes leader", "copies its disk", "restarts",
	"restarts on its old disk", "gets the answer of", "resumes with cold start epoch", "asks again", "promotes the learner",
	"replicates all but the last entry to", "discards its answers",
}

// restartWithAnchor is the argument of actionRestart for a node whose anchor file is no restored copy.
const restartWithAnchor = 1

type action struct {
	kind           actionKind
	self, argument uint8
}

type model struct {
	budget   budget
	mutation mutation
	size     groupSize
}

// groupSize gives the initial number of voters. The other replicas are learners, which are promoted in order.
type groupSize struct{ voterCount, replicaCount uint8 }

// NewInitialState has replica 0 as the leader of term 1, with one entry that all have committed.
func (m model) NewInitialState() state {
	st := state{remaining: m.budget, entryCount: 1, checkedEpochs: 1, committed: 1, confirmed: 1}
	for index := range m.size.replicaCount {
		initial := disk{term: 1, hasVoted: true, log: [maxLogLength]entry{{1, 1, m.size.voterCount}}, length: 1, commitIndex: 1}
		st.replicas[index] = replica{disk: initial, backup: initial, condition: conditionVerified}
	}
	st.replicas[0].role = roleLeader
	return st
}

func (m model) ListActions(st *state, actions []action) []action {
	for self := range m.size.replicaCount {
		r := &st.replicas[self]
		addIf := func(isEnabled bool, kind actionKind, argument uint8) {
			if isEnabled && r.condition != conditionQuarantined {
				actions = append(actions, action{kind, self, argument})
			}
		}
		for offset := uint8(1); offset < m.size.replicaCount; offset++ {
			other := (self + offset) % m.size.replicaCount
			isHeard := st.replicas[other].isActive() && st.replicas[other].term <= r.term
			addIf(r.role == roleLeader && isHeard, actionReplicate, other)
			addIf(r.role == roleLeader && isHeard && r.length > r.commitIndex && m.size.replicaCount > 3, actionReplicatePrefix, other)
			addIf(r.role == roleCandidate && isHeard && other < r.countVoters(), actionRequestVote, other)
			addIf(r.role == roleSuspended && r.answers[other].condition != conditionVerified, actionQuery, other)
		}
		addIf(r.role == roleLeader && st.remaining.appends > 0, actionAppend, 0)
		addIf(r.role == roleLeader && r.canCommit(self), actionCommit, 0)
		addIf(r.role <= roleCandidate && r.condition == conditionVerified && st.remaining.elections > 0 && self < r.countVoters(), actionCampaign, 0)
		addIf(r.role == roleLeader && st.remaining.promotions > 0 && r.log[r.length-1].voterCount == r.countVoters() && r.countVoters() < m.size.replicaCount, actionPromote, 0)
		addIf(r.role == roleElected, actionLead, 0)
		addIf(st.remaining.backups > 0 && st.remaining.restarts > 0 && r.backup != r.disk, actionBackUp, 0)
		addIf(st.remaining.restarts > 0, actionRestart, 0)
		addIf(st.remaining.restarts > 0 && st.remaining.waivers > 0, actionRestart, restartWithAnchor)
		addIf(st.remaining.restarts > 0 && r.backup != r.disk, actionRestartOnBackup, 0)
		addIf(r.isActive() && r.condition == conditionUnverified && st.remaining.repeatedQueries > 0, actionQueryAgain, 0)
		if r.role != roleSuspended {
			continue
		}
		if summary := m.summarizeAnswers(st, self); summary.needsNewAnswers {
			addIf(true, actionRenewAnswers, 0)
		} else if summary.hasQuorum && (summary.missingCount == 0 || st.remaining.waivers > 0) {
			for _, epoch := range m.listEpochs(st, summary) {
				addIf(true, actionResume, epoch)
			}
		}
	}
	return actions
}

func (m model) ApplyAction(st *state, a action) {
	switch r := &st.replicas[a.self]; a.kind {
	case actionAppend:
		st.remaining.appends--
		st.appendEntry(r)
	case actionReplicate:
		m.replicateLog(st, r, a.argument, r.length)
	case actionReplicatePrefix:
		m.replicateLog(st, r, a.argument, r.length-1)
	case actionRenewAnswers:
		r.restartedVoters |= m.summarizeAnswers(st, a.self).restartedVoters
		clear(r.answers[:])
	case actionCommit:
		st.commitEntries(a.self)
	case actionCampaign:
		st.remaining.elections--
		r.term, r.hasVoted, r.role, r.votes = r.term+1, true, roleCandidate, 0
	case actionRequestVote:
		m.requestVote(st, r, a.argument)
	case actionLead:
		r.role = roleLeader
		st.appendEntry(r)
	case actionBackUp:
		st.remaining.backups--
		r.backup = r.disk
	case actionRestart, actionRestartOnBackup:
		st.remaining.restarts--
		m.restartReplica(r, a.kind == actionRestartOnBackup, a.argument == restartWithAnchor)
	case actionQuery:
		r.answers[a.argument] = m.describeReplica(&st.replicas[a.argument])
	case actionResume:
		m.resumeReplica(st, a.self, a.argument)
	case actionQueryAgain:
		st.remaining.repeatedQueries--
		r.role, r.floor = roleSuspended, 0
	case actionPromote:
		st.remaining.promotions--
		st.appendEntry(r)
		r.log[r.length-1].voterCount++
	}
}

func checkPair(r, other *replica) error {
	if r.role == roleLeader && other.role == roleLeader && r.term == other.term {
		return fmt.Errorf("1: term %#x has two leaders", r.term)
	}
	for position, logged := range r.log[:min(r.length, other.length)] {
		if logged.term == other.log[position].term && r.getEntries(uint8(position+1)) != other.getEntries(uint8(position+1)) {
			return fmt.Errorf("1: two logs with term %#x at index %d differ", logged.term, position+1)
		}
	}
	return nil
}

func (m model) CheckInvariants(st *state) error {
	for index := range m.size.replicaCount {
		for otherIndex := range index {
			if err := checkPair(&st.replicas[index], &st.replicas[otherIndex]); err != nil {
				return err
			}
		}
	}
	switch {
	case st.hasLostEntry:
		return errors.New("2: a committed entry is lost, and no new restart epoch tells the shard")
	case st.hasDeletedEntry:
		return errors.New("3: a committed entry is overwritten without a copy in quarantine")
	default:
		return nil
	}
}

func (model) DescribeAction(st *state, a action) string {
	r := &st.replicas[a.self]
	return fmt.Sprintf("%d %s %d => term %#x, log %v, commit %d", a.self, actionDescriptions[a.kind], a.argument, r.term, r.log[:r.length], r.commitIndex)
}

func (model) ClassifyAction(a action) (class int, frequency float64) {
	class = maxReplicaCount*int(a.kind) + int(a.self)
	if a.kind == actionRestart || a.kind == actionRestartOnBackup || a.kind == actionCampaign {
		return class, 0.1
	}
	return class, 1
}

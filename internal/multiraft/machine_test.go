package multiraft

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// history is what all replicas of a group have observed, across restarts.
type history struct {
	mutex    sync.Mutex
	commands [][]byte
	// lastLeaderTerm is the highest term in which SetLeader(true) was called.
	lastLeaderTerm uint64
	leaderCount    int
	violations     []string
}

func (h *history) addViolationLocked(format string, arguments ...any) {
	h.violations = append(h.violations, fmt.Sprintf(format, arguments...))
}

func (h *history) getCommandCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.commands)
}

func (h *history) getLeaderCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.leaderCount
}

type proposal struct {
	command []byte
	done    func(isApplied bool)
}

// listMachine stores its commands under consecutive keys. It checks the contracts of StateMachine and
// Group against the history on every call, so every test checks them.
type listMachine struct {
	group   *Group
	process *process
	history *history

	commandCount, restoreCount int
	isLeader, isClosed         bool
	proposals                  []proposal
}

// updateHistory ignores a process that has crashed: its writes after the crash are not real.
func (m *listMachine) updateHistory(update func(*history)) {
	m.history.mutex.Lock()
	defer m.history.mutex.Unlock()
	if m.isClosed || m.restoreCount == 0 {
		m.history.addViolationLocked("%s was called before Restore or after Close", m.group.self)
	}
	if !m.process.hasCrashed.Load() {
		update(m.history)
	}
}

func (m *listMachine) getKey(index int) []byte {
	return binary.BigEndian.AppendUint64(m.group.GetKeyPrefix(), uint64(index))
}

func (m *listMachine) Restore() {
	m.commandCount = 0
	m.restoreCount++
	err := scanRange(m.process.db, m.group.keys.state, func(key, value []byte) (bool, error) {
		m.updateHistory(func(h *history) {
			index := m.commandCount
			if index == len(h.commands) { // Applied between the start of a crash and the image of the disk.
				h.commands = append(h.commands, bytes.Clone(value))
			}
			if !bytes.Equal(key, m.getKey(index)) || !bytes.Equal(value, h.commands[index]) {
				h.addViolationLocked("%s restored key %x as command %d, unlike the history", m.group.self, key, index)
			}
		})
		m.commandCount++
		return true, nil
	})
	if err != nil {
		panic(err)
	}
}

func (m *listMachine) Apply(batch *pebble.Batch, command []byte) {
	if err := batch.Set(m.getKey(m.commandCount), command, nil); err != nil {
		panic(err)
	}
	isOwn := len(m.proposals) > 0 && bytes.Equal(m.proposals[0].command, command)
	m.updateHistory(func(h *history) {
		switch {
		case m.isLeader && !isOwn:
			h.addViolationLocked("leader %s applied a command that is not its next proposal", m.group.self)
		case m.commandCount >= len(h.commands):
			h.commands = append(h.commands, command)
		case !bytes.Equal(h.commands[m.commandCount], command):
			h.addViolationLocked("%s replaced the applied command %d", m.group.self, m.commandCount)
		}
	})
	m.commandCount++
	if isOwn {
		m.proposals[0].done(true)
		m.proposals = m.proposals[1:]
	}
}

func (m *listMachine) SetLeader(isLeader bool) {
	m.process.hasServed.CompareAndSwap(false, isLeader)
	m.updateHistory(func(h *history) {
		if isLeader == m.isLeader {
			h.addViolationLocked("%s got SetLeader(%t) twice", m.group.self, isLeader)
		}
		if isLeader && m.group.term > h.lastLeaderTerm {
			h.lastLeaderTerm = m.group.term
			h.leaderCount++
			if m.commandCount < len(h.commands) {
				h.addViolationLocked("new leader %s has %d of %d applied commands", m.group.self, m.commandCount, len(h.commands))
			}
		}
	})
	m.isLeader = isLeader
	for _, pending := range m.proposals {
		pending.done(false)
	}
	m.proposals = nil
}

func (m *listMachine) GetDigest() uint64 {
	digest := uint64(m.commandCount)
	if firstCount := m.process.firstDivergedCount.Load(); firstCount != 0 && int64(m.commandCount) >= firstCount {
		return ^digest
	}
	return digest
}

func (m *listMachine) Flush() { m.updateHistory(func(*history) {}) }

func (m *listMachine) Close() {
	m.updateHistory(func(h *history) {
		if m.isLeader {
			h.addViolationLocked("%s was closed without SetLeader(false)", m.group.self)
		}
	})
	m.isClosed = true
}

func (m *listMachine) propose(command []byte, done func(isApplied bool)) {
	if m.group.Propose(slices.Clone(command)) {
		m.proposals = append(m.proposals, proposal{command, done})
	} else {
		done(false)
	}
}

// confirmLeadership records a violation if it succeeds although a later leader existed before the call.
func (m *listMachine) confirmLeadership(done func(ok bool)) {
	var lastLeaderTerm uint64
	m.updateHistory(func(h *history) { lastLeaderTerm = h.lastLeaderTerm })
	m.group.ConfirmLeadership(func(ok bool) {
		if ok && lastLeaderTerm > m.group.term {
			m.updateHistory(func(h *history) {
				h.addViolationLocked("%s is confirmed in term %d, but term %d had a leader", m.group.self, m.group.term, lastLeaderTerm)
			})
		}
		done(ok)
	})
}

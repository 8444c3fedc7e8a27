package multiraft

import (
	"sync"

	"serafin.example/store/internal/base/eventloop"
)

// A mailbox drops Raft messages beyond these limits. Raft repeats them.
const (
	maxMailboxMessages = 4096
	maxMailboxBytes    = 4 * maxInflightBytes
)

// signal is a set of events that carry no data, so that repeats coalesce.
type signal uint8

const (
	signalTick signal = 1 << iota
	signalWake
	signalLivenessChanged
	signalCampaign
	signalStop
)

type events struct {
	signals         signal
	completedWrites []*logWrite
	messages        []routedMessage
	messageBytes    int
	tasks           []func()
}

// mailbox passes events from any goroutine to a group's goroutine. No method blocks.
type mailbox struct {
	// job handles the events.
	job *eventloop.Job

	mutex   sync.Mutex
	isOpen  bool
	pending events
}

func (m *mailbox) setOpen(isOpen bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isOpen = isOpen
}

// post calls add if the mailbox is open, and reports whether it is.
func (m *mailbox) post(shouldNotify bool, add func(*events)) bool {
	m.mutex.Lock()
	isOpen := m.isOpen
	if isOpen {
		add(&m.pending)
	}
	m.mutex.Unlock()
	if isOpen && shouldNotify {
		m.job.Schedule()
	}
	return isOpen
}

func (m *mailbox) postSignal(posted signal) {
	m.post(true, func(e *events) { e.signals |= posted })
}

func (m *mailbox) postTask(task func()) bool {
	return m.post(true, func(e *events) { e.tasks = append(e.tasks, task) })
}

func (m *mailbox) postCompletedWrite(write *logWrite) {
	m.post(write.isUrgent, func(e *events) { e.completedWrites = append(e.completedWrites, write) })
}

func (m *mailbox) postMessage(routed routedMessage) {
	m.post(true, func(e *events) {
		if len(e.messages) < maxMailboxMessages && e.messageBytes < maxMailboxBytes {
			e.messages = append(e.messages, routed)
			e.messageBytes += routed.message.countEntryBytes()
		}
	})
}

// takeEvents returns the pending events, and reuses the slices of handled.
func (m *mailbox) takeEvents(handled events) events {
	taken := events{
		completedWrites: clearSlice(handled.completedWrites), messages: clearSlice(handled.messages), tasks: clearSlice(handled.tasks),
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	taken, m.pending = m.pending, taken
	return taken
}

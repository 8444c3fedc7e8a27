package multiraft

import (
	"sync"

	"serafin.example/store/internal/base/eventloop"
)

// tickWriter commits the writes that the groups submit at one tick on one goroutine. They are small, and
// all wait for the log's writes first, so a goroutine per group would only wake more threads.
type tickWriter struct {
	job    *eventloop.Job
	mutex  sync.Mutex
	groups []*Group
}

func newTickWriter() *tickWriter {
	w := &tickWriter{}
	w.job = eventloop.NewJob(eventloop.PriorityOutput, func() { go w.commitGroups() })
	return w
}

// addGroup must be called on the group's goroutine.
func (w *tickWriter) addGroup(group *Group) {
	group.goroutines.Add(1)
	w.mutex.Lock()
	w.groups = append(w.groups, group)
	w.mutex.Unlock()
	w.job.Schedule()
}

func (w *tickWriter) commitGroups() {
	w.mutex.Lock()
	groups := w.groups
	w.groups = nil
	w.mutex.Unlock()
	for _, group := range groups {
		group.commitSubmittedWrites()
		group.goroutines.Done()
	}
}

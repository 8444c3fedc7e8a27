package syncutil

import "sync"

// Subscribers is a list of functions to call after a change. The zero value is empty and safe for concurrent use.
type Subscribers struct {
	mutex sync.Mutex
	// functions only grows, so a copy of the slice header stays valid without the mutex.
	functions []func()
}

// AddSubscriber does not call onChange.
func (s *Subscribers) AddSubscriber(onChange func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.functions = append(s.functions, onChange)
}

// NotifySubscribers calls the functions in the order in which they were added. It holds no lock meanwhile.
func (s *Subscribers) NotifySubscribers() {
	s.mutex.Lock()
	functions := s.functions
	s.mutex.Unlock()
	for _, onChange := range functions {
		onChange()
	}
}

package pack

import (
	"sync"

	"serafin.example/store/internal/base/ids"
)

const maxKeySetSize = 1 << 16

// keySet is a bounded set in memory.
type keySet struct {
	mutex         sync.Mutex
	keys          map[ids.FileKey]struct{}
	hasOverflowed bool
}

func (s *keySet) addKeys(keys ...ids.FileKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.keys == nil {
		s.keys = map[ids.FileKey]struct{}{}
	}
	for _, key := range keys {
		if len(s.keys) < maxKeySetSize {
			s.keys[key] = struct{}{}
		} else {
			s.hasOverflowed = true
		}
	}
}

// takeKeys removes up to limit keys, and reports whether addKeys has dropped any since the last call.
func (s *keySet) takeKeys(limit int) (keys []ids.FileKey, hasOverflowed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.keys {
		if len(keys) == limit {
			break
		}
		keys = append(keys, key)
		delete(s.keys, key)
	}
	hasOverflowed, s.hasOverflowed = s.hasOverflowed, false
	return keys, hasOverflowed
}

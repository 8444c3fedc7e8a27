package blob

import (
	"slices"
	"sync"
	"sync/atomic"

	"serafin.example/store/internal/base/ids"
)

const (
	// collectedKeyCount bounds the deletes that a node remembers. A download of a forgotten file only
	// postpones its collection, and a comparison finds out again that it is not needed.
	collectedKeyCount = 1 << 16
	// minCollectedPerGroup keys of a group are kept even above collectedKeyCount.
	minCollectedPerGroup = collectedKeyCount / ids.FileGroupCount
)

// collectedSet holds the latest files that this site has deleted or does not need. The sites delete at
// different times, so the peer site may still have them.
type collectedSet struct {
	keyCount atomic.Int64
	groups   [ids.FileGroupCount]struct {
		mutex sync.Mutex
		// keys has the oldest first.
		keys []ids.FileKey
	}
}

func (c *collectedSet) updateGroup(group ids.FileGroup, update func([]ids.FileKey) []ids.FileKey) {
	state := &c.groups[group]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	previousCount := len(state.keys)
	if state.keys = update(state.keys); len(state.keys) != previousCount {
		c.keyCount.Add(int64(len(state.keys) - previousCount))
	}
}

func (c *collectedSet) addKey(key ids.FileKey) {
	c.updateGroup(key.GetGroup(), func(keys []ids.FileKey) []ids.FileKey {
		if slices.Contains(keys, key) {
			return keys
		}
		if c.keyCount.Load() >= collectedKeyCount && len(keys) >= minCollectedPerGroup {
			keys = keys[1:]
		}
		return append(keys, key)
	})
}

func (c *collectedSet) removeKey(key ids.FileKey) {
	c.updateGroup(key.GetGroup(), func(keys []ids.FileKey) []ids.FileKey {
		return slices.DeleteFunc(keys, func(other ids.FileKey) bool { return other == key })
	})
}

func (c *collectedSet) listKeys(group ids.FileGroup) []ids.FileKey {
	state := &c.groups[group]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return slices.Clone(state.keys)
}

func (c *collectedSet) hasKey(key ids.FileKey) bool {
	return slices.Contains(c.listKeys(key.GetGroup()), key)
}

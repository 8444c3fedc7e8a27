package client

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// versionCache holds the highest seen version of recently used envelopes. A nil cache is disabled.
type versionCache struct {
	mutex    sync.Mutex
	versions *simplelru.LRU[string, int]
}

// newVersionCache returns nil unless size is positive.
func newVersionCache(size int) *versionCache {
	versions, err := simplelru.NewLRU[string, int](size, nil)
	if err != nil {
		return nil
	}
	return &versionCache{versions: versions}
}

func (c *versionCache) getVersion(envelopeID string) int {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	version, _ := c.versions.Get(envelopeID)
	return version
}

func (c *versionCache) raiseVersion(envelopeID string, version int) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, _ := c.versions.Peek(envelopeID)
	c.versions.Add(envelopeID, max(previous, version))
}

package sitemap

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
)

var cacheKey = []byte("m/cache")

// cache is a node's durable copy of the newest map that it knows, and its promised ballot.
// A change is visible only after it is on disk.
type cache struct {
	db       *pebble.DB
	identity *Identity
	onChange func()

	// writeMutex serializes changes. Readers use the atomic fields and never wait for the disk.
	writeMutex     sync.Mutex
	current        atomic.Pointer[Map]
	promisedBallot atomic.Uint32
	// pendingFence is guarded by writeMutex, and may be nil or obsolete.
	pendingFence *pendingFence
}

// openCache binds an unused data directory to identity, and refuses one that has another identity.
func openCache(db *pebble.DB, identity *Identity, onChange func()) (*cache, error) {
	c := &cache{db: db, identity: identity, onChange: onChange}
	stored := new(CacheRecord)
	isFound, err := readMessage(db, cacheKey, stored)
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the site map cache: %w", err)
	case !isFound:
		return c, c.storeRecord(0, nil)
	case stored.FormatVersion != formatVersion:
		return nil, fmt.Errorf("site map cache has format version %d, expected %d", stored.FormatVersion, formatVersion)
	}
	if err := checkIdentity(stored.Identity, identity); err != nil {
		return nil, fmt.Errorf("data directory does not match the configuration: %w", err)
	}
	if err := c.readPendingFence(); err != nil {
		return nil, fmt.Errorf("read the pending fence: %w", err)
	}
	c.promisedBallot.Store(stored.PromisedBallot)
	if stored.Map != nil {
		if err := stored.Map.validate(int(identity.ShardCount)); err != nil {
			return nil, fmt.Errorf("read the site map cache: %w", err)
		}
		c.current.Store(c.buildMap(stored.Map))
	}
	return c, nil
}

func checkIdentity(actual, expected *Identity) error {
	switch {
	case actual.GetClusterId() != expected.ClusterId:
		return fmt.Errorf("it belongs to cluster %q, expected %q", actual.GetClusterId(), expected.ClusterId)
	case actual.GetNode() != expected.Node:
		return fmt.Errorf("it belongs to node %s, expected %s", ids.NodeID(actual.GetNode()), ids.NodeID(expected.Node))
	case actual.GetShardCount() != expected.ShardCount:
		return fmt.Errorf("it has shard count %d, expected %d", actual.GetShardCount(), expected.ShardCount)
	}
	return nil
}

func readMessage(db *pebble.DB, key []byte, message interface{ UnmarshalVT([]byte) error }) (isFound bool, err error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, errors.Join(message.UnmarshalVT(value), closer.Close())
}

// ReadCachedMembers returns the members in the map that db has cached, or nil if it has no readable one.
func ReadCachedMembers(db *pebble.DB) []config.Node {
	stored := new(CacheRecord)
	if _, err := readMessage(db, cacheKey, stored); err != nil || stored.Map == nil {
		return nil
	}
	return stored.Map.getRoster().Nodes
}

// getMap returns nil if the node has no map.
func (c *cache) getMap() *Map { return c.current.Load() }

// getRecord returns nil if the node has no map. The caller must not modify the result.
func (c *cache) getRecord() *MapRecord {
	if current := c.getMap(); current != nil {
		return current.record
	}
	return nil
}

func (c *cache) getPromisedBallot() uint32 { return c.promisedBallot.Load() }

func (c *cache) storeRecord(promisedBallot uint32, record *MapRecord) error {
	stored := &CacheRecord{FormatVersion: formatVersion, Identity: c.identity, PromisedBallot: promisedBallot, Map: record}
	if err := c.db.Set(cacheKey, encodeMessage(stored), pebble.Sync); err != nil {
		return fmt.Errorf("write the site map cache: %w", err)
	}
	return nil
}

func (c *cache) writeRecord(promisedBallot uint32, record *MapRecord) error {
	if err := c.storeRecord(promisedBallot, record); err != nil {
		return err
	}
	if record == nil {
		c.current.Store(nil)
	} else if record != c.getRecord() {
		c.current.Store(c.buildMap(record))
	}
	c.promisedBallot.Store(promisedBallot)
	c.onChange()
	return nil
}

// installMap returns nil if the cache holds record or a later version of the same ballot. It takes
// ownership of record.
func (c *cache) installMap(record *MapRecord) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	current, ballot := c.getRecord(), getBallot(record.Version)
	switch {
	case current != nil && current.BootstrapId != record.BootstrapId:
		return fmt.Errorf("site map has bootstrap id %x, expected %x", record.BootstrapId, current.BootstrapId)
	case ballot < c.getPromisedBallot():
		return fmt.Errorf("site map has ballot %d, below the promised ballot %d", ballot, c.getPromisedBallot())
	case record.Version <= current.GetVersion():
		return nil
	}
	return c.writeRecord(ballot, record)
}

func (c *cache) promiseBallot(ballot uint32) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if ballot <= c.getPromisedBallot() {
		return fmt.Errorf("ballot %d is not above the promised ballot %d", ballot, c.getPromisedBallot())
	}
	return c.writeRecord(ballot, c.getRecord())
}

// discardMap forgets the map and the ballot of an earlier bootstrap.
func (c *cache) discardMap() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.writeRecord(0, nil)
}

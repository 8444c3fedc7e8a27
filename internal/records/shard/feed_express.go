package shard

import "serafin.example/store/internal/base/ids"

// expressPositionCache maps a tenant to the highest position of its express copies. prefixExpressEnvelope cannot
// replace it, because that row is deleted when the mirror passes the first of an envelope's copies.
type expressPositionCache struct {
	// positions is nil until it is loaded, and valid only for the peer's group with mirrorFloor.
	positions   map[ids.Tenant]uint64
	mirrorFloor uint64
}

func (c *expressPositionCache) addCopy(stored *ExpressCopy) {
	tenant := ids.EnvelopeKey(stored.EnvelopeKey).GetTenant()
	c.positions[tenant] = max(c.positions[tenant], stored.Position)
}

// loadExpressPositions scans the stored copies once per leadership and group of the peer. observeExpressCopy adds later ones.
func (f *feedServer) loadExpressPositions() *expressPositionCache {
	cache := &f.expressPositions
	if cache.positions == nil || cache.mirrorFloor != f.protocol.MirrorFloor {
		cache.positions, cache.mirrorFloor = map[ids.Tenant]uint64{}, f.protocol.MirrorFloor
		f.machine.storage.Scan(makeExpressKey(f.protocol.MirrorPosition+1), makeExpressKey(f.machine.header.ExpressPosition+1), func(_, value []byte) bool {
			cache.addCopy(mustDecodeRow[ExpressCopy](value))
			return true
		})
	}
	return cache
}

// hasCopyAheadOfMirror reports whether the mirror has yet to reach an express copy of tenant.
func (f *feedServer) hasCopyAheadOfMirror(tenant ids.Tenant) bool {
	return f.machine.header.ExpressPosition > f.protocol.MirrorPosition && f.loadExpressPositions().positions[tenant] > f.protocol.MirrorPosition
}

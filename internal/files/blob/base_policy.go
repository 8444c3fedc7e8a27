package blob

// An extension is a file that starts with another file of its tenant, its base, as a signed PDF starts with its previous
// version. Only its appended bytes cross the link. Both sites store it whole. See journal/appended-bytes.md.

import (
	"cmp"
	"encoding/binary"
	"sync/atomic"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	minBaseSize = storeapi.MinBaseSize
	// maxLiveBaseSize bounds the time for which the peer site copies a base, during which a request sees no progress.
	maxLiveBaseSize = 32 << 20
	// After maxBaseMisses consecutive files without a base, only one file in baseProbeInterval of that tenant is examined.
	maxBaseMisses     = 16
	baseProbeInterval = 64
)

// baseMissCounter counts the files of a tenant since its last extension.
type baseMissCounter struct{ missCount atomic.Uint32 }

// admitSearch reports whether to look for the base of a file.
func (c *baseMissCounter) admitSearch() bool {
	return c.missCount.Load() < maxBaseMisses || c.missCount.Add(1)%baseProbeInterval == 0
}

func (c *baseMissCounter) recordSearch(hasMatched bool) {
	if hasMatched {
		c.missCount.Store(0)
	} else {
		c.missCount.Add(1)
	}
}

// baseMissTable is direct-mapped. A collision only changes how often bases are looked for.
type baseMissTable [1024]baseMissCounter

func (t *baseMissTable) getCounter(tenant ids.Tenant) *baseMissCounter {
	return &t[binary.BigEndian.Uint32(tenant[:])%uint32(len(t))]
}

func (e *environment) supportsExtensions() bool {
	return e.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules)
}

func compareFileSizes(left, right ids.FileInfo) int { return cmp.Compare(left.Size, right.Size) }

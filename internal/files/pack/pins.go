package pack

import (
	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
)

// With 8192 bits per file group and three probes, a million pins in one epoch make 3% of the other
// files appear pinned.
const (
	pinFilterBits = 8192
	pinProbeCount = 3
)

// pinSet records the pins of one file group in constant memory. It never forgets a pin, but may
// report one that was not made, which postpones a delete to a later epoch.
type pinSet struct {
	// filter is a Bloom filter of the keys pinned at latestEpoch. It is nil before the first pin.
	filter      *[pinFilterBits / 64]uint64
	latestEpoch uint64
	// exactFromEpoch is above the epoch of every pin that is not in filter.
	exactFromEpoch uint64
}

func (p *pinSet) addPin(key ids.FileKey, epoch uint64) {
	switch {
	case p.filter == nil:
		p.filter, p.latestEpoch = new([pinFilterBits / 64]uint64), epoch
	case epoch < p.latestEpoch:
		p.exactFromEpoch = max(p.exactFromEpoch, epoch+1)
		return
	case epoch > p.latestEpoch:
		p.exactFromEpoch, p.latestEpoch = p.latestEpoch+1, epoch
		clear(p.filter[:])
	}
	for _, bit := range p.getFilterBits(key) {
		p.filter[bit/64] |= 1 << (bit % 64)
	}
}

// mayBePinned reports whether key may have been pinned at epoch or later.
func (p *pinSet) mayBePinned(key ids.FileKey, epoch uint64) bool {
	if p.filter == nil || epoch > p.latestEpoch {
		return false
	}
	if epoch < p.exactFromEpoch {
		return true
	}
	for _, bit := range p.getFilterBits(key) {
		if p.filter[bit/64]&(1<<(bit%64)) == 0 {
			return false
		}
	}
	return true
}

// getFilterBits is seeded with the epoch, so a false positive does not repeat in later epochs.
func (p *pinSet) getFilterBits(key ids.FileKey) (bits [pinProbeCount]uint64) {
	hash := xxh3.HashSeed(key[:], p.latestEpoch)
	for index := range bits {
		bits[index] = hash % pinFilterBits
		hash /= pinFilterBits
	}
	return bits
}

package ids

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"
)

// The 4 bytes after the CreateKey of an issued key hold the id epoch and the check value.
const (
	epochOffset      = createKeyLength
	checkValueOffset = epochOffset + 2
)

// Issuer makes envelope keys that it can recognize without a stored record. The check value is no secret, and grants no access.
type Issuer struct {
	ClusterID string
	// Generation is part of the check value, so an Issuer recognizes no key of another generation.
	Generation uint32
}

// IssueKey returns the key for the CreateKey and origin of requested. epoch distinguishes the envelopes that one origin
// creates for one idempotency key before and after its disks lose the first. Two random epochs give the same key with
// probability 2^-16, and none gives the key of epoch 0.
func (i Issuer) IssueKey(requested EnvelopeKey, epoch uint64) EnvelopeKey {
	if epoch != 0 {
		epoch = epoch%math.MaxUint16 + 1
	}
	binary.BigEndian.PutUint16(requested[epochOffset:], uint16(epoch))
	binary.BigEndian.PutUint16(requested[checkValueOffset:], i.computeCheckValue(requested))
	return requested
}

// reservedEpochCount counts a stored epoch and its successors, which a later state of a restored disk may have used.
const reservedEpochCount = 1024

// SelectNextEpoch derives a nonzero epoch from random whose keys differ from those of the reservedEpochCount epochs from storedEpoch on.
func SelectNextEpoch(storedEpoch, random uint64) uint64 {
	epoch := min(max(random, 1), math.MaxUint64-2*reservedEpochCount)
	if (epoch%math.MaxUint16+math.MaxUint16-storedEpoch%math.MaxUint16)%math.MaxUint16 < reservedEpochCount {
		epoch += reservedEpochCount
	}
	return epoch
}

// HasIssued is true for every result of IssueKey, and for any other key with probability 2^-16.
func (i Issuer) HasIssued(key EnvelopeKey) bool {
	return binary.BigEndian.Uint16(key[checkValueOffset:]) == i.computeCheckValue(key)
}

// computeCheckValue adds the origin and the generation to the hash, so that their pairs never collide within 2^15 generations.
// The id that differs from an issued one only in its origin is therefore never recognized.
func (i Issuer) computeCheckValue(key EnvelopeKey) uint16 {
	const oddMultiplier = 0x9e37
	pairIndex := uint16(i.Generation)*2 + uint16(key.GetOrigin())
	return uint16(xxh3.HashSeed(key[:checkValueOffset], xxh3.HashString(i.ClusterID))) + pairIndex*oddMultiplier
}

package ids

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIssuerRecognizesOnlyItsOwnKeys(t *testing.T) {
	issuer, tenant := Issuer{ClusterID: "one"}, NewTenant("tenant")
	requested := NewEnvelopeKey(tenant, NewEnvelopeID(SiteA, tenant, "key", 0))
	require.Equal(t, "ab8e23a17fb11f366760aea220000bd85", issuer.IssueKey(requested, 0).GetID().String(), "all replicas must derive the same id")
	isIssued := map[EnvelopeKey]bool{}
	for _, epoch := range []uint64{0, 1, 2, 65535} {
		key := issuer.IssueKey(requested, epoch)
		require.NotContains(t, isIssued, key)
		isIssued[key] = true
		require.Equal(t, requested.GetCreateKey(), key.GetCreateKey())
		require.True(t, issuer.HasIssued(key))
		require.False(t, Issuer{ClusterID: "two"}.HasIssued(key))
		require.False(t, Issuer{ClusterID: "one", Generation: 1}.HasIssued(key))
		for bitIndex := range 8 * len(key) {
			changed := key
			changed[bitIndex/8] ^= 1 << (bitIndex % 8)
			require.False(t, issuer.HasIssued(changed), "bit %d", bitIndex)
		}
	}
}

func TestIssuedKeyWithTheOtherOriginIsNeverRecognized(t *testing.T) {
	tenant := NewTenant("tenant")
	for rowIndex := range 200_000 {
		key := Issuer{Generation: 1}.IssueKey(NewEnvelopeKey(tenant, NewEnvelopeID(SiteA, tenant, "key", rowIndex)), 0)
		for generation := range uint32(3) {
			require.False(t, Issuer{Generation: generation}.HasIssued(key.WithOrigin(SiteB)), "row %d, generation %d", rowIndex, generation)
		}
	}
}

func TestNextEpochRepeatsNoKeyOfTheStoredEpochOrItsSuccessors(t *testing.T) {
	for _, storedEpoch := range []uint64{0, 1, 65_000, 1 << 63} {
		issuedKeys := map[EnvelopeKey]bool{}
		for offset := range uint64(reservedEpochCount) {
			issuedKeys[Issuer{}.IssueKey(EnvelopeKey{}, storedEpoch+offset)] = true
		}
		for offset := range uint64(1 << 16) {
			for _, random := range []uint64{offset, ^offset} {
				key := Issuer{}.IssueKey(EnvelopeKey{}, SelectNextEpoch(storedEpoch, random))
				require.False(t, issuedKeys[key], "storedEpoch %d, random %d", storedEpoch, random)
			}
		}
	}
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
)

// newEmptyMachine returns the machine of a group that has committed version and is not seeded.
func newEmptyMachine(t *testing.T, version clusterversion.Version) *pebbleMachine {
	p := newKeyedMachine(t, newSealKey("key"))
	p.machine.header = &Header{FormatVersion: formatVersion, ClusterVersion: uint32(version)}
	return p
}

func TestSeedingStartAtVersion4HasTheEffectsHashOfRelease02(t *testing.T) {
	p := newEmptyMachine(t, clusterversion.FinalRules)
	p.applyCommand(&Command{Seed: &Seed{SeedId: 1, IsStart: true}})
	require.Equal(t, uint64(12777733427144777327), p.machine.header.EffectsHash)
}

func TestSeedingStartDeletesAllRowsOfAnEarlierAttempt(t *testing.T) {
	p, page := newEmptyMachine(t, clusterversion.Current), &SeedPage{}
	for _, prefix := range []byte{prefixCustody, prefixCustodyChange, prefixEnvelopeCount, prefixFileRank, prefixList} {
		page.Rows = append(page.Rows, &KeyValue{Key: []byte{prefix, 1}, Value: []byte{1}})
	}
	p.applyCommand(&Command{Seed: &Seed{Page: page}})
	require.NotNil(t, p.Get(page.Rows[0].Key))
	p.applyCommand(&Command{Seed: &Seed{SeedId: 1, IsStart: true}})
	for _, row := range page.Rows {
		require.Nil(t, p.Get(row.Key), "row %q", row.Key)
	}
}

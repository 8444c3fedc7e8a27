package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

const testArchiveID = 7

// newArchivingMachine has adopted testArchiveID, and then completed one envelope at time 100.
func newArchivingMachine(t *testing.T) (*pebbleMachine, ids.EnvelopeKey) {
	p := newKeyedMachine(t, newSealKey("key"))
	p.applyCommand(&Command{
		ClusterVersion: uint32(clusterversion.ExtendedRules), Limits: envelope.NewLimits(clusterversion.ExtendedRules),
		ArchiveChange: &ArchiveChange{ArchiveId: testArchiveID, IsAdoption: true},
	})
	p.applyCommand(&Command{TimeUnixMicro: 100, Appends: []*Append{newLifecycleAppend(0, 0)}})
	key, isFound := FindNextEnvelope(p, nil)
	require.True(t, isFound)
	for stepIndex := 1; stepIndex < lifecycleLength; stepIndex++ {
		require.Empty(t, ListDueRows(p, nil, 1))
		next := newLifecycleAppend(0, stepIndex)
		next.EnvelopeKey = key[:]
		p.applyCommand(&Command{TimeUnixMicro: 100, Appends: []*Append{next}})
	}
	return p, key
}

func (p *pebbleMachine) changeLocator(key ids.EnvelopeKey, previous, next *Locator) {
	files := []*BundledFile{{Key: make([]byte, ids.FileKeyLength), Size: 1}}
	p.applyCommand(&Command{ArchiveChange: &ArchiveChange{
		ArchiveId: next.ArchiveId, SettledDueRows: ListDueRows(p, nil, 1), Locators: []*LocatorChange{{EnvelopeKey: key[:], Previous: previous, Next: next, Files: files}},
	}})
}

func TestLocatorChangesOnlyFromItsExpectedValue(t *testing.T) {
	p, key := newArchivingMachine(t)
	require.Len(t, ListDueRows(p, nil, 2), 1)
	first := &Locator{ArchiveId: testArchiveID, BundleName: "first", BundleSize: 10}
	p.changeLocator(key, nil, first)
	require.Empty(t, ListDueRows(p, nil, 1))
	require.Len(t, p.machine.readReleasedPage(0), 1)

	p.changeLocator(key, nil, &Locator{ArchiveId: testArchiveID, BundleName: "late"})
	require.Equal(t, "first", p.machine.findLocator(key).BundleName)
	require.Len(t, ListDueRows(p, nil, 2), 1)

	p.changeLocator(key, first, &Locator{ArchiveId: testArchiveID, BundleName: "first", BundleSize: 10, IsDamaged: true})
	state := ReadHeader(p).Archive
	require.Equal(t, []int64{1, 10, 1}, []int64{state.LocatorCount, state.BundleByteCount, state.DamagedLocatorCount})
	require.True(t, p.machine.owesFiles())
}

func TestNewArchiveVoidsLocators(t *testing.T) {
	p, key := newArchivingMachine(t)
	first := &Locator{ArchiveId: testArchiveID, BundleName: "first"}
	p.changeLocator(key, nil, first)
	p.applyCommand(&Command{ArchiveChange: &ArchiveChange{ArchiveId: testArchiveID, Backfill: &BackfillProgress{}}})
	require.Nil(t, ReadHeader(p).Archive.BackfillCursor)

	p.applyCommand(&Command{ArchiveChange: &ArchiveChange{ArchiveId: testArchiveID + 1, IsAdoption: true}})
	require.Nil(t, p.machine.findLocator(key))
	require.NotNil(t, ReadHeader(p).Archive.BackfillCursor)
	p.changeLocator(key, first, &Locator{ArchiveId: testArchiveID, BundleName: "late"})
	require.Equal(t, "first", readAnyLocator(p, key).BundleName)
}

func TestLossOfDamagedBundleRemovesNoStep(t *testing.T) {
	p, key := newArchivingMachine(t)
	p.changeLocator(key, nil, &Locator{ArchiveId: testArchiveID, IsDamaged: true})
	lostFile := ReadArchiveEnvelope(p, key).Files[0]
	p.applyCommand(&Command{CutBack: &Truncate{OwedSequences: []uint64{p.machine.header.Owed.LastSequence}, LostFileKeys: [][]byte{lostFile.Key[:]}}})
	require.False(t, p.machine.owesFiles())
	require.True(t, ReadArchiveEnvelope(p, key).IsTerminal)
}

func TestTombstoneAndLateLocatorQueueErasures(t *testing.T) {
	p, key := newArchivingMachine(t)
	locator := &Locator{ArchiveId: testArchiveID, BundleName: "first", BundleSize: 10}
	p.changeLocator(key, nil, locator)
	p.applyCommand(&Command{TimeUnixMicro: 500, Appends: []*Append{{EnvelopeKey: key[:], IsPurge: true}}})
	require.Empty(t, ListErasureRows(p, nil, 1), "a takeover may still void the purge")

	p.applyCommand(&Command{ConfirmedPosition: p.machine.header.Protocol.LogPosition})
	queued := ListErasureRows(p, nil, 2)
	require.Len(t, queued, 1)
	require.InDelta(t, 500, queued[0].TimeUnixMicro, 1)

	p.changeLocator(key, nil, locator)
	p.applyCommand(&Command{ArchiveChange: &ArchiveChange{ArchiveId: testArchiveID, SettledErasureRows: queued}})
	require.Len(t, ListErasureRows(p, nil, 2), 1)
	require.Nil(t, readAnyLocator(p, key))
	require.Zero(t, ReadHeader(p).Archive.LocatorCount)
}

func TestMissingBundleOfARemovedEnvelopeIsNotRepaired(t *testing.T) {
	p, key := newArchivingMachine(t)
	key[0] ^= 1
	locator := &Locator{ArchiveId: testArchiveID}
	p.changeLocator(key, nil, locator)
	p.changeLocator(key, locator, &Locator{ArchiveId: testArchiveID, IsDamaged: true})
	require.Nil(t, readAnyLocator(p, key))
	require.Zero(t, ReadHeader(p).Archive.LocatorCount)
	require.False(t, p.machine.owesFiles())
}

package shard

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
)

func newHoldAppend(key ids.EnvelopeKey, name string) *Append {
	return &Append{EnvelopeKey: key[:], Custody: &CustodyRequest{Action: CustodyAction_CUSTODY_ACTION_PLACE_HOLD, HoldName: name}}
}

func TestLogOrderDecidesBetweenHoldAndPurge(t *testing.T) {
	for _, isHoldFirst := range []bool{true, false} {
		m := newMemoryMachine(ids.SiteA)
		m.commitCommand(newLifecycleCommand(0, 0, 2, 4))
		key := m.getFirstEnvelope().key
		appends := []*Append{{EnvelopeKey: key[:], IsPurge: true}, newHoldAppend(key, "case")}
		if isHoldFirst {
			appends[0], appends[1] = appends[1], appends[0]
		}
		m.commitCommand(&Command{Appends: appends})
		require.Equal(t, !isHoldFirst, m.getFirstEnvelope().isPurgeOrdered())
		require.Equal(t, isHoldFirst, ReadCustody(m.rows, key).FindHold("case").IsActive())
	}
}

func TestChangeIndexHasTheLatestChangeUntilThePurge(t *testing.T) {
	m := newMemoryMachine(ids.SiteA)
	m.commitCommand(newLifecycleCommand(0, 0, 2, 4))
	key := m.getFirstEnvelope().key
	m.commitCommand(&Command{Appends: []*Append{newHoldAppend(key, "case"), newHoldAppend(key, "case")}})
	require.Equal(t, map[uint64]ids.EnvelopeKey{5: key}, maps.Collect(ScanCustodyChanges(m.rows, ids.SiteA, 0)))
	require.Empty(t, maps.Collect(ScanCustodyChanges(m.rows, ids.SiteA, 5)))

	release := &custody.Policy{Restrictions: []*custody.Restriction{ReadCustody(m.rows, key).FindHold("case").NewRelease()}}
	m.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_JOIN_CUSTODY, Custody: release})
	m.commitCommand(&Command{Appends: []*Append{{EnvelopeKey: key[:], IsPurge: true}}})
	m.commitCommand(&Command{ConfirmedPosition: m.header.Protocol.LogPosition})
	require.Nil(t, ReadCustody(m.rows, key))
	require.Empty(t, maps.Collect(ScanCustodyChanges(m.rows, ids.SiteA, 0)))
}

func TestMergedPurgeOfHeldEnvelopeOnlyForks(t *testing.T) {
	m := newMemoryMachine(ids.SiteA)
	m.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_JOIN_CUSTODY, Custody: new(custody.Policy).NewPlacement("case", 1)})
	m.commitCommand(newLifecycleCommand(0, 0, 2, 4))
	held := m.getFirstEnvelope()
	tombstone := mustEncode(newTombstone(held.steps[0].fingerprint[:], ids.SiteA, 0))
	m.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_PURGE, Steps: [][]byte{tombstone}, LastHash: held.getLastHash()})
	m.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_RESOLVE})
	require.True(t, m.isForked(held.key))
	m.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_RESOLVE, LastHash: held.getLastHash()})
	require.False(t, m.isForked(held.key))
	require.Equal(t, held.getLastHash(), m.getFirstEnvelope().getLastHash())
	require.Equal(t, []string{"case"}, ReadCustody(m.rows, held.key).ListHolds())
}

func TestUsageBackfillCountsEachEnvelopeOnceDespiteWrites(t *testing.T) {
	const oldCount, fileSize = 3 * maxBackfillRows, 400 << 10
	m := newMemoryMachine(ids.SiteA)
	m.header.ClusterVersion = uint32(clusterversion.FinalRules)
	for number := range oldCount {
		m.commitCommand(newLifecycleCommand(number, 0, 2, 4))
	}
	readTotal := func() custody.Total {
		return custody.SumUsage([]*custody.Usage{m.readUsage(ids.NewTenant("demo"), MaxSampleSize)})
	}
	require.Zero(t, readTotal())
	m.commitCommand(&Command{ClusterVersion: uint32(clusterversion.ExtendedRules)})
	expected := custody.Total{EnvelopeCount: oldCount, FileBytes: (oldCount*3 + 1) * fileSize}
	for round := 0; !m.header.IsBackfillComplete; round++ {
		m.commitCommand(&Command{AdvancesBackfill: true})
		for number := 10 * round; number < 10*round+10; number++ {
			create := newLifecycleAppend(oldCount+number, 0)
			create.Request.Files = newLifecycleAppend(oldCount, 0).Request.Files
			m.commitCommand(&Command{Appends: []*Append{create, {EnvelopeKey: newLifecycleAppend(number, 0).EnvelopeKey, IsPurge: true}}})
			expected.FileBytes -= 3 * fileSize
		}
		m.commitCommand(&Command{ConfirmedPosition: m.header.Protocol.LogPosition})
	}
	require.Equal(t, expected, readTotal())
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
)

func TestBackupCursorIsVoidOnceAfterRiseToCorrectedRules(t *testing.T) {
	m := newMemoryMachine(ids.SiteA)
	m.header.ClusterVersion = uint32(clusterversion.ExtendedRules)
	var cursor *backupapi.Cursor
	isCursorVoid := func() bool {
		var afterPositions []uint64
		cursor, afterPositions = m.advanceBackupCursor(0, &backupapi.ScanRequest{Cursor: cursor})
		return afterPositions == nil
	}
	require.True(t, isCursorVoid())
	m.commitMerge(NewRestoreRequest(&backupapi.Record{EnvelopeKey: newLifecycleAppend(0, 0).EnvelopeKey, Tombstone: &backupapi.Tombstone{}}))
	require.True(t, m.getFirstEnvelope().isPurged)
	require.Zero(t, m.header.MergedPurgePosition, "a replica of release 0.3 writes no such field")
	m.commitCommand(&Command{ClusterVersion: uint32(clusterversion.CorrectedRules)})
	require.True(t, isCursorVoid())
	require.False(t, isCursorVoid())
}

func TestPurgeOfForkHasTimeOfItsResolution(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.ExtendedRules, clusterversion.CorrectedRules} {
		m := newMemoryMachine(ids.SiteA)
		m.header.ClusterVersion = uint32(version)
		m.commitCommand(newLifecycleCommand(0, 0, 2, 4))
		forked := m.getFirstEnvelope()
		tombstone := mustEncode(newTombstone(nil, ids.SiteA, 0))
		m.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_FORK, Steps: [][]byte{tombstone}})
		require.True(t, m.isForked(forked.key))
		resolutionTime := forked.state.GetLastTime() + 1e12
		m.commitCommand(&Command{TimeUnixMicro: resolutionTime, Merge: &Merge{EnvelopeKey: forked.key[:], Request: &MergeRequest{Action: MergeAction_MERGE_ACTION_RESOLVE}}})

		purges, _ := scanChanges(m.rows, nil, [2]uint64{}, true)
		require.Len(t, purges, 1)
		require.Equal(t, resolutionTime, purges[0].Tombstone.PurgeTimeUnixMicro, "cluster version %d", version)
		events := scanFeedRows(m.rows, forked.key.GetTenant(), ids.SiteA, 0, 10)
		require.Equal(t, version == clusterversion.CorrectedRules, events[len(events)-1].Row.TimeUnixMicro == resolutionTime)
	}
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

func TestRecordBytesCountEachStepOnceDespiteWritesDuringTheBackfill(t *testing.T) {
	const oldCount = 2 * maxBackfillRows
	for _, oldVersion := range []clusterversion.Version{clusterversion.FinalRules, clusterversion.ExtendedRules} {
		m := newMemoryMachine(ids.SiteA)
		m.header.ClusterVersion = uint32(oldVersion)
		for number := range oldCount {
			m.commitCommand(newLifecycleCommand(number, 0, 2))
		}
		for oldVersion == clusterversion.ExtendedRules && m.needsBackfill() {
			m.commitCommand(&Command{AdvancesBackfill: true})
		}
		require.Zero(t, m.readUsage(ids.NewTenant("demo"), 1).RecordBytes)
		m.commitCommand(&Command{ClusterVersion: uint32(clusterversion.CorrectedRules)})
		number := 0
		for isLastRound := false; !isLastRound; {
			isLastRound = !m.needsBackfill()
			m.commitCommand(&Command{AdvancesBackfill: true})
			for range 5 {
				m.commitCommand(newLifecycleCommand(oldCount+number, 0))
				m.commitCommand(newLifecycleCommand(number, 4))
				m.commitCommand(newLifecycleCommand(number+1, 4))
				m.commitCommand(&Command{Appends: []*Append{{EnvelopeKey: newLifecycleAppend(number, 0).EnvelopeKey, IsPurge: true}}})
				m.commitCommand(&Command{ConfirmedPosition: m.header.Protocol.LogPosition})
				number += 2
			}
		}
		var expectedBytes int64
		for each := range oldCount + number {
			expectedBytes += readHistory(m.rows, getLongEnvelopeKey(each)).getRecordBytes()
		}
		usage := m.readUsage(ids.NewTenant("demo"), 1)
		require.EqualValues(t, oldCount, usage.EnvelopeCount)
		require.Equal(t, expectedBytes, usage.RecordBytes)
	}
}

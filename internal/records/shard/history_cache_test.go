package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestRestartedReplicaFindsEveryCreateWhileItsFilterLoads(t *testing.T) {
	const envelopeCount = 3000
	p := newKeyedMachine(t, newSealKey("key"))
	for number := range envelopeCount {
		p.applyCommand(&Command{Appends: []*Append{newLifecycleAppend(number, 0), newLifecycleAppend(number, 1)}})
	}
	for _, cacheSize := range []int{0, 1 << 20} {
		var err error
		p.machine, err = loadMachine(Options{Sealer: p.machine.options.Sealer, CacheSize: cacheSize}, p)
		require.NoError(t, err)
		for number := range envelopeCount {
			p.applyCommand(&Command{Appends: []*Append{newLifecycleAppend(number, 0)}})
		}
		require.EqualValues(t, 2*envelopeCount, p.machine.header.LogTotals.StepCount)
	}
	filter, positiveCount := &p.machine.histories.filter, 0
	for number := range envelopeCount {
		if filter.mayContainKey(ids.EnvelopeKey(newLifecycleAppend(envelopeCount+number, 0).EnvelopeKey).GetCreateKey()) {
			positiveCount++
		}
	}
	require.Less(t, positiveCount, envelopeCount/100)
}

func TestBulkRowsEvictNoActiveEnvelope(t *testing.T) {
	const rowCount = 20_000
	pair := newSitePair(t)
	pair.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(rowCount, 0)))
	for firstNumber := 0; firstNumber < rowCount; firstNumber += 100 {
		rows := make([]*Append, 100)
		for index := range rows {
			rows[index] = newLifecycleAppend(firstNumber+index, 0)
			rows[index].Request.IsBulk = true
		}
		pair.submitCall(ids.SiteA, encodeWriteCall(rows...))
	}
	// The pair stores no steps, so an evicted envelope does not exist.
	require.EqualValues(t, 2, pair.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(rowCount, 1)))[0].Receipt.GetVersion())
}

func TestStepsReadNoStorage(t *testing.T) {
	pair := newSitePair(t)
	for number := range 2 {
		// The first envelope loads the filters.
		pair.readCount = 0
		for stepIndex := range lifecycleLength {
			require.True(t, pair.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(number, stepIndex)))[0].Receipt.GetIsTwoSite())
		}
	}
	require.Zero(t, pair.readCount)
}

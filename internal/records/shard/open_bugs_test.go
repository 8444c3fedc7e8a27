package shard

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/test/knownbug"
)

// The event loop makes this call once per owed record, and an envelope has one record per step with files.
func TestStatusOfAnOwedEnvelopeIsReadWithoutItsHistory(t *testing.T) {
	knownbug.ExpectFailure(t, "GT1", "the scan visits the whole history")
	const stepCount = 400
	p := newKeyedMachine(t, newSealKey("key"))
	for stepIndex := range stepCount {
		p.applyCommand(&Command{Appends: []*Append{newLongEnvelopeAppend(0, stepIndex)}})
	}
	counter := &rowCounter{rowReader: p}
	restarted, err := loadMachine(p.machine.options, counter)
	require.NoError(t, err)
	counter.rowCount = 0
	require.True(t, restarted.isOpenEnvelope(newLifecycleAppend(0, 0).EnvelopeKey))
	require.Less(t, counter.rowCount, stepCount/10, "the scan visits the whole history")
}

// measureCachedBytes applies reassignments, to each of which addText adds 100 KB, and returns the size of the cached histories.
func measureCachedBytes(t *testing.T, cacheSize int, addText func(request *envelope.Request, text string)) (byteCount int) {
	const envelopeCount, stepCount = 4, 60
	p := newKeyedMachine(t, newSealKey("key"))
	var err error
	p.machine, err = loadMachine(Options{Sealer: p.machine.options.Sealer, CacheSize: cacheSize}, p)
	require.NoError(t, err)
	for number := range envelopeCount {
		p.applyCommand(&Command{Appends: []*Append{newLifecycleAppend(number, 0)}})
		for stepIndex := range stepCount {
			added := newLifecycleAppend(number, 2*stepIndex+1)
			added.Request.Type, added.Request.PartyId, added.Request.Email = envelope.StepType_STEP_TYPE_REASSIGN, "p1", "signer@example.com"
			addText(added.Request, strings.Repeat("n", 100_000))
			p.applyCommand(&Command{Appends: []*Append{added}})
		}
	}
	require.EqualValues(t, envelopeCount*(stepCount+1), p.machine.header.LogTotals.StepCount)
	cache := p.machine.histories
	for number := range envelopeCount {
		if cached := cache.findCached(ids.EnvelopeKey(newLifecycleAppend(number, 0).EnvelopeKey)); cached != nil {
			byteCount += cached.size
		}
	}
	return byteCount
}

func TestLongNamesDoNotExceedTheHistoryCache(t *testing.T) {
	knownbug.ExpectFailure(t, "GT4", "the cache retains the names")
	// The active and the compact histories may each take cacheSize.
	const cacheSize, maxByteCount = 1 << 20, 3 << 20
	require.Less(t, measureCachedBytes(t, cacheSize, func(request *envelope.Request, text string) {
		request.Metadata = []*envelope.MetadataEntry{{Key: "note", Value: text}}
	}), maxByteCount)
	require.Less(t, measureCachedBytes(t, cacheSize, func(request *envelope.Request, text string) { request.Name = text }), maxByteCount, "the cache retains the names")
}

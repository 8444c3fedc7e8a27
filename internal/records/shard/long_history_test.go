package shard

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

func encodeSummary(storage Reader, source *history) []byte {
	summary, _ := source.buildSummary(storage)
	return mustEncode(summary)
}

func getLongEnvelopeKey(number int) ids.EnvelopeKey {
	return ids.EnvelopeKey(newLifecycleAppend(number, 0).EnvelopeKey)
}

// applyLargeSteps creates an envelope, and adds the steps of newLongEnvelopeAppend with 100 KB in each name or else in the metadata.
func applyLargeSteps(p *pebbleMachine, number, stepCount int) {
	for stepIndex := range stepCount {
		added, text := newLongEnvelopeAppend(number, stepIndex), fmt.Sprint(strings.Repeat("n", 100_000), stepIndex)
		switch request := added.Request; {
		case stepIndex == 0:
		case request.Type == envelope.StepType_STEP_TYPE_REASSIGN:
			request.Name = text
		case len(request.Files) > 0:
			request.Files[0].Name = text
		default:
			request.Metadata[0].Value = text
		}
		p.applyCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{added}})
	}
}

// The event loop makes this call once per owed record, and an envelope has one record per step with files.
func TestStatusOfAnOwedEnvelopeIsReadWithoutItsHistory(t *testing.T) {
	p := newKeyedMachine(t, newSealKey("key"))
	for stepIndex := range 400 {
		added, counter := newLongEnvelopeAppend(0, stepIndex), &rowCounter{rowReader: p}
		p.applyCommand(&Command{Appends: []*Append{added}})
		require.EqualValues(t, stepIndex+1, readLastStep(counter, added.EnvelopeKey).Step.Version)
		require.Less(t, counter.rowCount, 20, "the scan visits the whole history")
	}
}

func TestPageOfOwedRecordsReadsABoundedSizeOfSteps(t *testing.T) {
	p, key := newKeyedMachine(t, newSealKey("key")), getLongEnvelopeKey(0)
	applyLargeSteps(p, 0, 100)
	p.batch = p.db.NewBatch()
	p.machine.batch = p
	for range owedPageSize {
		p.machine.addOwedRecord(&OwedRecord{EnvelopeKey: key[:], Files: []*FileReference{{Key: make([]byte, ids.FileKeyLength), Size: 60_000}}})
	}
	require.NoError(t, p.batch.Commit(nil))
	counter, sequences := &rowCounter{rowReader: p}, map[uint64]bool{}
	restarted, err := loadMachine(p.machine.options, counter)
	require.NoError(t, err)
	for fetcher := (owedFileFetcher{}); !fetcher.isPassFinished; {
		counter.rowCount = 0
		batch, _ := fetcher.extendBatch(restarted)
		restarted.findOwedBases(batch)
		require.Less(t, counter.rowCount, owedPageSize+25)
		for _, item := range batch {
			require.False(t, sequences[item.sequence])
			sequences[item.sequence] = true
		}
	}
	require.Len(t, sequences, owedPageSize)
}

func TestLongNamesDoNotExceedTheHistoryCache(t *testing.T) {
	const envelopeCount, stepCount, cacheSize = 12, 30, 512 << 10
	p := newKeyedMachine(t, newSealKey("key"))
	p.machine.histories = newHistoryCache(p, cacheSize)
	for number := range envelopeCount {
		applyLargeSteps(p, number, stepCount)
	}
	// A repeated request loads its step.
	applyLargeSteps(p, envelopeCount-1, stepCount)
	require.EqualValues(t, envelopeCount*stepCount, p.machine.header.LogTotals.StepCount)
	p.machine.histories.evictActiveEntries()
	cachedSize := 0
	for number := range envelopeCount {
		if cached := p.machine.histories.findCached(getLongEnvelopeKey(number)); cached != nil {
			for _, step := range cached.steps {
				cachedSize += step.estimateSize()
			}
		}
	}
	require.Positive(t, cachedSize)
	require.LessOrEqual(t, cachedSize, cacheSize, "the cache retains the names")
}

func TestCompactHistoriesOfAllShardsShareOneLimit(t *testing.T) {
	shared, key := NewCompactHistoryCache(250), getLongEnvelopeKey(0)
	views := []compactCacheView{shared.newView(), shared.newView(), shared.newView()}
	for _, view := range views {
		view.addHistory(&history{key: key, size: 100})
		view.addHistory(&history{key: key, size: 100})
	}
	require.Nil(t, views[0].findCached(key))
	require.NotSame(t, views[1].takeCached(key), views[2].takeCached(key))
	require.Zero(t, shared.size)
}

func TestCompactHistoryOfLargeStepsAnswersLikeTheCompleteOne(t *testing.T) {
	const stepCount = 80
	p, key := newKeyedMachine(t, newSealKey("key")), getLongEnvelopeKey(0)
	applyLargeSteps(p, 0, stepCount)
	loaded := readCompactHistory(p, key)
	require.Less(t, loaded.size, 2*maxActiveHistorySize)
	for version := uint32(stepCount); version > 0; version -= min(version, 7) {
		expected, actual := readHistory(p, key), loaded.newCompactCopy()
		expected.truncateSteps(version)
		actual.truncateCompactSteps(p, version)
		require.Less(t, actual.size, 150_000)
		require.Equal(t, expected.state, actual.state)
		require.Equal(t, expected.encodedSize, actual.encodedSize)
		require.Equal(t, encodeSummary(p, expected), encodeSummary(p, actual))
		require.Equal(t, expected.findPartyName(p, "p1"), actual.findPartyName(p, "p1"))
		require.Equal(t, getStepFiles(key, expected.steps), getStepFiles(key, actual.steps))
		require.Equal(t, getEncodedSteps(expected.steps), actual.loadEncodedSteps(p, 0))
	}
}

func TestPurgeOfACompactHistoryReadsNoStep(t *testing.T) {
	const stepCount = 60
	p, key := newKeyedMachine(t, newSealKey("key")), getLongEnvelopeKey(0)
	counter := &rowCounter{rowReader: p}
	var err error
	p.machine, err = loadMachine(Options{Sealer: p.machine.options.Sealer, CacheSize: 512 << 10}, counter)
	require.NoError(t, err)
	applyLargeSteps(p, 0, stepCount)
	void := newLongEnvelopeAppend(0, stepCount+1)
	void.Request.Type, void.Request.PartyId = envelope.StepType_STEP_TYPE_VOID, ""
	p.applyCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{void}})
	counter.rowCount = 0
	p.applyCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{{EnvelopeKey: key[:], IsPurge: true}}})
	p.applyCommand(&Command{ConfirmedPosition: p.machine.header.Protocol.LogPosition})
	require.True(t, readHistory(p, key).isPurged)
	require.Less(t, counter.rowCount, stepCount/10)
}

func TestBundleRecordHasTheEncodingOfItsMessage(t *testing.T) {
	p, key := newKeyedMachine(t, newSealKey("key")), getLongEnvelopeKey(0)
	applyLargeSteps(p, 0, 15)
	require.Equal(t, mustEncode(&BundleRecord{Steps: getEncodedSteps(readHistory(p, key).steps)}), ReadArchiveEnvelope(p, key).EncodeBundleRecord(p))
}

// requireCheapLoad compares the compact history of key with the complete one.
func requireCheapLoad(t *testing.T, p *pebbleMachine, key ids.EnvelopeKey, maxByteCount int) {
	t.Helper()
	storage := &meteredReader{Reader: p}
	expected, actual := readHistory(p, key), readCompactHistory(storage, key)
	require.Less(t, storage.byteCount, maxByteCount)
	require.Equal(t, expected.newCompactCopy(), actual.newCompactCopy())
}

func countOutlines(p *pebbleMachine) (count int) {
	start, end := getPrefixRange(prefixOutline)
	p.Scan(start, end, func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}

func TestLongEnvelopeIsLoadedWithoutItsSteps(t *testing.T) {
	const stepCount, maxByteCount = 130, 600_000
	key := getLongEnvelopeKey(0)
	for _, version := range []clusterversion.Version{clusterversion.ExtendedRules, clusterversion.CorrectedRules} {
		p := newKeyedMachine(t, newSealKey("key"))
		p.machine.header.ClusterVersion = uint32(version)
		applyLargeSteps(p, 0, stepCount/2)
		require.Equal(t, version == clusterversion.CorrectedRules, countOutlines(p) > 0)
		p.applyCommand(&Command{ClusterVersion: uint32(clusterversion.CorrectedRules)})
		applyLargeSteps(p, 0, stepCount)
		requireCheapLoad(t, p, key, stepCount*60_000)
		for p.machine.needsBackfill() {
			p.applyCommand(&Command{AdvancesBackfill: true})
		}
		requireCheapLoad(t, p, key, maxByteCount)

		for _, version := range []uint32{75, 0} {
			p.batch = p.db.NewBatch()
			p.machine.batch = p
			p.machine.removeSteps(p.machine.histories.getCompactHistory(key), version)
			require.NoError(t, p.batch.Commit(nil))
			if require.Equal(t, max(int(version)-1, 0), countOutlines(p)); version > 0 {
				requireCheapLoad(t, p, key, maxByteCount)
			}
		}
	}
}

func TestOutlinesOfDeletedStepsAreIgnored(t *testing.T) {
	p, key := newKeyedMachine(t, newSealKey("key")), getLongEnvelopeKey(0)
	p.machine.header.ClusterVersion = uint32(clusterversion.CorrectedRules)
	applyLargeSteps(p, 0, 30)
	require.NoError(t, p.db.DeleteRange(makeStepKey(key, 20), makeStepKey(key, 31), nil))
	requireCheapLoad(t, p, key, math.MaxInt)
}

func TestBackfillReadsALongEnvelopeInPages(t *testing.T) {
	for _, keptVersion := range []uint32{100, 5} {
		p, key := newKeyedMachine(t, newSealKey("key")), getLongEnvelopeKey(0)
		p.machine.header.ClusterVersion = uint32(clusterversion.ExtendedRules)
		applyLargeSteps(p, 0, 100)
		for p.machine.needsBackfill() {
			p.applyCommand(&Command{AdvancesBackfill: true})
		}
		p.applyCommand(&Command{ClusterVersion: uint32(clusterversion.CorrectedRules)})
		counter := &rowCounter{rowReader: p}
		p.machine.storage = counter
		for commandCount := 0; p.machine.needsBackfill(); commandCount++ {
			counter.rowCount = 0
			p.applyCommand(&Command{AdvancesBackfill: true})
			require.Less(t, counter.rowCount, 120, "the last command reads the outlines, and few steps")
			if commandCount == 10 { // The steps at the cursor may be removed.
				p.batch = p.db.NewBatch()
				p.machine.batch = p
				p.machine.removeSteps(p.machine.histories.getCompactHistory(key), keptVersion)
				require.NoError(t, p.batch.Commit(nil))
			}
		}
		require.Equal(t, readHistory(p, key).getRecordBytes(), p.machine.readUsage(key.GetTenant(), 1).RecordBytes)
	}
}

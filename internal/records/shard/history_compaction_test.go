package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// rowCounter counts the rows that scans visit.
type rowCounter struct {
	rowReader
	rowCount int
}

func (c *rowCounter) Scan(start, end []byte, visit func(key, value []byte) bool) {
	c.rowReader.Scan(start, end, func(key, value []byte) bool {
		c.rowCount++
		return visit(key, value)
	})
}

// newLongEnvelopeAppend returns mostly plain views, and some views with a file and reassignments.
func newLongEnvelopeAppend(envelopeNumber, stepIndex int) *Append {
	if stepIndex == 0 {
		return newLifecycleAppend(envelopeNumber, 0)
	}
	added := newLifecycleAppend(envelopeNumber, 2*stepIndex)
	request := added.Request
	request.Type, request.PartyId = envelope.StepType_STEP_TYPE_VIEW, "p1"
	request.Metadata = []*envelope.MetadataEntry{{Key: "agent", Value: strings.Repeat("x", 1000)}}
	if stepIndex%50 != 10 {
		request.Files = nil
	}
	if stepIndex%50 == 20 {
		request.Type, request.Email = envelope.StepType_STEP_TYPE_REASSIGN, fmt.Sprint(stepIndex, "@example.com")
	}
	return added
}

func TestLongEnvelopesAreNotReadAgainAfterEviction(t *testing.T) {
	const envelopeCount, stepCount = 12, 200
	p := newKeyedMachine(t, newSealKey("key"))
	counter := &rowCounter{rowReader: p}
	var err error
	p.machine, err = loadMachine(Options{Sealer: p.machine.options.Sealer, CacheSize: 512 << 10}, counter)
	require.NoError(t, err)
	applyToAll := func(stepIndex int) {
		for number := range envelopeCount {
			p.applyCommand(&Command{Appends: []*Append{newLongEnvelopeAppend(number, stepIndex)}})
		}
	}
	for stepIndex := range stepCount - 1 {
		applyToAll(stepIndex)
	}

	counter.rowCount = 0
	for _, stepIndex := range []int{stepCount - 1, 0, 5, 10, 20} { // All but the first are repeats.
		applyToAll(stepIndex)
	}
	require.EqualValues(t, envelopeCount*stepCount, p.machine.header.LogTotals.StepCount)
	reader := pageReader{histories: p.machine.histories}
	for number := range envelopeCount {
		key := ids.EnvelopeKey(newLifecycleAppend(number, 0).EnvelopeKey)
		expected, actual := readHistory(p, key), reader.getCompactHistory(key)
		require.Equal(t, encodeSummary(p, expected), encodeSummary(counter, actual))
		require.Equal(t, getStepFiles(key, expected.steps), getStepFiles(key, actual.steps))
		require.Equal(t, []ids.EnvelopeKey{key}, p.machine.histories.scanCreatedKeys(key.GetCreateKey()))
	}
	require.False(t, reader.isExhausted())
	require.Less(t, counter.rowCount, envelopeCount*stepCount/10)

	for number := range envelopeCount {
		key := ids.EnvelopeKey(newLifecycleAppend(number, 0).EnvelopeKey)
		require.Equal(t, readHistory(p, key), p.machine.histories.getHistory(key))
	}
}

func TestRetainedCompactStepsAreNotFoundAfterTheirRemoval(t *testing.T) {
	p := newKeyedMachine(t, newSealKey("key"))
	for stepIndex := range 6 {
		p.applyCommand(&Command{Appends: []*Append{newLongEnvelopeAppend(0, stepIndex)}})
	}
	key := ids.EnvelopeKey(newLifecycleAppend(0, 0).EnvelopeKey)
	compact := readHistory(p, key).newCompactCopy()
	require.Len(t, compact.mustLoadSteps(p, 1, 6, 1500), 2)
	require.NoError(t, p.db.Delete(makeStepKey(key, 3), nil))
	_, isFound := loadCompleteSteps(p, key, compact.steps, 0, RecordPageSize)
	require.False(t, isFound)
}

func TestMergeComparesEveryStepOfACompactEnvelope(t *testing.T) {
	const stepCount = 30
	p := newKeyedMachine(t, newSealKey("key"))
	for stepIndex := range stepCount {
		p.applyCommand(&Command{Appends: []*Append{newLongEnvelopeAppend(0, stepIndex)}})
	}
	key := ids.EnvelopeKey(newLifecycleAppend(0, 0).EnvelopeKey)
	p.machine.histories = newHistoryCache(p, 1<<20)
	stored := p.machine.histories.loadForPage(key)
	require.True(t, p.machine.histories.findCached(key).isCompact)

	merge := mergeOperation{&operationEvaluator{leadership: &leadership{machine: p.machine}}, &operation{key: key}}
	comparison := p.machine.compareEnvelope(merge.readTarget(), &MergeRequest{StepHashes: [][]byte{stored.steps[0].hash[:], stored.steps[1].hash[:]}})
	require.EqualValues(t, 2, comparison.CommonVersion)
	require.Len(t, comparison.LaterRequestIds, stepCount-2)
	require.Equal(t, p.machine.readForkSteps(stored), p.machine.readForkSteps(merge.readTarget()))
}

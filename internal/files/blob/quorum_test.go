package blob

import (
	"bytes"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
)

// TestAbsenceExcludesEveryWriteQuorum enumerates all negative answers. A node that acknowledged the
// file cannot answer answerAbsent, and answers answerMissing only if it lost its copy.
func TestAbsenceExcludesEveryWriteQuorum(t *testing.T) {
	negativeAnswers := []answer{answerAbsent, answerMissing, answerUnknown}
	for listLength, caseCount := 1, len(negativeAnswers); listLength <= maxListLength; listLength, caseCount = listLength+1, caseCount*len(negativeAnswers) {
		for caseIndex := range caseCount {
			result, answers := answerCounts{listLength: listLength}, map[answer]uint{}
			for index, digits := 0, caseIndex; index < listLength; index, digits = index+1, digits/len(negativeAnswers) {
				value := negativeAnswers[digits%len(negativeAnswers)]
				result.addAnswer(ids.NodeID(index+1), value)
				answers[value] |= 1 << index
			}
			mayHaveSurvivingCopy := false
			for quorum := range uint(1) << listLength {
				if bits.OnesCount(quorum) == placement.GetFileWriteQuorum(listLength) && quorum&answers[answerAbsent] == 0 && quorum&answers[answerUnknown] != 0 {
					mayHaveSurvivingCopy = true
				}
			}
			require.Equal(t, !mayHaveSurvivingCopy, result.isAbsent(), "list length %d, answers %v", listLength, answers)
		}
	}
	require.False(t, new(answerCounts).isAbsent())
	require.False(t, new(answerCounts).isDurable())
}

func TestQueryAsksFurtherNodesOnlyWhenNeeded(t *testing.T) {
	planNodes := func(q *query) (nodes []ids.NodeID) {
		batches, _ := q.planBatches()
		q.batches = batches
		for _, batch := range batches {
			require.Len(t, batch.keyIndexes, len(q.locations))
			nodes = append(nodes, batch.node)
		}
		return nodes
	}
	newQuery := func(options queryOptions) *query {
		// Node 4 is suspect and node 5 is down.
		state := location{answerCounts: answerCounts{listLength: 5}, order: nodeOrder{[placement.MaxFileMemberCount]ids.NodeID{1, 2, 3, 4, 5}, 3, 3, 4, 5}}
		return &query{queryOptions: options, locations: []location{state, state}}
	}
	require.Equal(t, []ids.NodeID{1}, planNodes(newQuery(queryOptions{mode: modeVerify})))
	require.Equal(t, []ids.NodeID{2, 3}, planNodes(newQuery(queryOptions{mode: modeStat, excludedNodes: []ids.NodeID{1}})))
	q := newQuery(queryOptions{mode: modePin})
	require.Equal(t, []ids.NodeID{1, 2}, planNodes(q))
	q.recordAnswers(q.batches[0], []answer{1, 1})
	q.recordAnswers(q.batches[1], []answer{answerAbsent, answerAbsent})
	require.Equal(t, []ids.NodeID{3}, planNodes(q))
	q.recordAnswers(q.batches[0], nil)
	require.Equal(t, []ids.NodeID{4}, planNodes(q))
	q.recordAnswers(q.batches[0], nil)
	require.Empty(t, planNodes(q))
}

func TestOnlyDifferingBucketsAreListed(t *testing.T) {
	const group = 7
	local, remote := make([]*SetSummary, pack.BucketCount), make([]*SetSummary, pack.BucketCount)
	for index := range local {
		local[index], remote[index] = &SetSummary{FileCount: 1}, &SetSummary{FileCount: 1}
	}
	require.Empty(t, findDifferingRanges(group, local, remote))
	remote[2].DigestLow, remote[3].FileCount, remote[4].FileCount, remote[9].DigestHigh, remote[20].FileCount = 1, 0, 2, 1, 0
	require.Equal(t, []keyRange{getBucketRange(group, 2, 4), getBucketRange(group, 9, 9)}, findDifferingRanges(group, local, remote))
}

func TestRevocationVoidsRunningComparison(t *testing.T) {
	files := &placement.Files{Groups: []placement.FileGroup{{Nodes: []ids.NodeID{1, 2, 3}}}}
	table := newGroupTable(1, func() *placement.Files { return files }, func(ids.NodeID) bool { return true })
	before := table.getState(0)
	require.Equal(t, answerMissing, table.getNegativeAnswer(0))
	table.revokeAuthority(0)
	table.recordComparison(0, &before, before.unverified)
	require.Equal(t, answerMissing, table.getNegativeAnswer(0))
	before = table.getState(0)
	table.recordComparison(0, &before, before.unverified)
	require.Equal(t, answerAbsent, table.getNegativeAnswer(0))
	table.beginRead(0)
	require.Equal(t, answerMissing, table.getNegativeAnswer(0))
	table.endRead(0)
	files = &placement.Files{Groups: []placement.FileGroup{{Version: 1, Nodes: []ids.NodeID{2, 3, 4}}}}
	require.Equal(t, answerUnknown, table.getNegativeAnswer(0))
}

// FuzzDecoders checks that whatever a decoder accepts is encoded to the same bytes.
func FuzzDecoders(f *testing.F) {
	file := newTestFile(1, 10)
	f.Add(append(writeHeader{key: file.Key, stamp: stamp{1, 2}}.encodeHeader(), file.data...))
	f.Add(writeHeader{key: file.Key}.encodeHeader())
	f.Add(encodeLookup(lookup{mode: modePin, stamp: stamp{2, 3}, waitMilliseconds: 3, keys: []ids.FileKey{file.Key}}))
	f.Add(encodeReads(transport.ChannelBulk, []*chunkRead{newChunkRead(file.Key, 4)}))
	f.Add(append(encodeAnswers(answerAbsent, answer(file.Size)), file.data...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if header, data, err := cutWriteHeader(payload); err == nil {
			require.Equal(t, payload, append(header.encodeHeader(), data...))
		}
		if request, err := decodeLookup(payload); err == nil {
			require.Equal(t, payload, encodeLookup(request))
		}
		if channel, reads, err := decodeReads(payload); err == nil {
			require.Equal(t, payload, encodeReads(channel, reads))
		}
		if reads := []*chunkRead{newChunkRead(file.Key, 1), newChunkRead(file.Key, 0)}; decodeChunks(payload, reads) == nil {
			require.True(t, bytes.HasPrefix(payload, bytes.Join(encodeChunks(reads), nil)))
		}
	})
}

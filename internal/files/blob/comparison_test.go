package blob

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
)

// testRecords has envelopes that list the referenced files, and an owed list that nothing drains.
type testRecords struct {
	catchUp    CatchUpState
	referenced []ids.FileKey
	owed       sync.Map
}

func (r *testRecords) GetCatchUpState() CatchUpState { return r.catchUp }

func (r *testRecords) FindReferenced(_ context.Context, keys []ids.FileKey) (isReferenced []bool, _ error) {
	for _, key := range keys {
		isReferenced = append(isReferenced, slices.Contains(r.referenced, key))
	}
	return isReferenced, nil
}

func (r *testRecords) OweFiles(_ context.Context, files []ids.FileInfo) error {
	for _, file := range files {
		r.owed.Store(file, true)
	}
	return nil
}

func (r *testRecords) listOwed() (files []ids.FileInfo) {
	for file := range r.owed.Range {
		files = append(files, file.(ids.FileInfo))
	}
	return files
}

func (c *testCluster) startComparisons(records Records, gracePeriod time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	for _, id := range c.siteNodes[ids.SiteB] {
		node := c.nodes[id]
		running.Go(func() { node.Coverage.RunComparisons(ctx, records, gracePeriod) })
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	c.tb.Cleanup(stop)
	return stop
}

// waitForCheckpoints waits until every replica of site b has compared under the current tokens.
func (c *testCluster) waitForCheckpoints() {
	const site = ids.SiteB
	c.tb.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		tokens := tokenMap{}
		for _, id := range c.siteNodes[site] {
			tokens[uint32(id)] = c.nodes[id].Coverage.token.Load()
		}
		for group, state := range c.placement[site].Load().Groups {
			for _, id := range placement.GetReplicas(state.Nodes) {
				checkpoint := c.nodes[id].Coverage.getCheckpoint(ids.FileGroup(group))
				require.True(t, checkpoint != nil && countChangedTokens(checkpoint.tokens, tokens, state.Nodes) == 0)
			}
		}
	})
}

func TestCoverageSurvivesOneRestartButNotTwo(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	stop := c.startComparisons(&testRecords{}, time.Hour)
	c.waitForCheckpoints()
	stop()
	observer := c.getNode(ids.SiteB, 3)
	for index, expectedCount := range []int{0, ids.FileGroupCount} {
		c.wipeNode(c.siteNodes[ids.SiteB][index])
		require.Equal(t, expectedCount, observer.Coverage.CountUncovered(c.ctx))
	}
}

func TestComparisonFetchesButOwesNoFileDuringAStalledCatchUp(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	file := c.newFile(smallSize)
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), file)
	records := &testRecords{catchUp: CatchUpStalled, referenced: []ids.FileKey{file.Key}}
	c.startComparisons(records, time.Hour)
	c.waitUntil(func(t *assert.CollectT) { require.NotEmpty(t, c.getHolders(ids.SiteB, file)) })
	require.Empty(t, records.listOwed())
}

func TestComparisonOwesOnlyNeededFiles(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	referenced, collected := c.newFile(smallSize), c.newFile(smallSize)
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), referenced, collected)
	records, node := &testRecords{referenced: []ids.FileKey{referenced.Key}}, c.getNode(ids.SiteB, 1)
	c.startComparisons(records, 0)
	c.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, getInfos(referenced), records.listOwed())
		require.Equal(t, 1, node.Coverage.CountUncovered(c.ctx))
		require.False(t, node.SuspectFiles.IsDoubtful(collected.FileInfo))
	})
	require.True(t, node.SuspectFiles.IsDoubtful(referenced.FileInfo))

	require.Empty(t, node.Backlog.Drain(c.ctx, records.listOwed()))
	c.waitForCheckpoints()
	require.Empty(t, c.getHolders(ids.SiteB, collected))
}

func TestCollectedFileCausesNoListing(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	file, node := c.newFile(smallSize), c.getNode(ids.SiteB, 1)
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), file)
	_, err := node.Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
	require.NoError(t, err)
	c.waitForAuthority()
	for _, sender := range []*testNode{node, c.getNode(ids.SiteA, 1)} {
		comparison := &groupComparison{group: file.Key.GetGroup(), buckets: math.MaxUint64}
		comparison.excludeKeys(sender.cleanup.collected.listKeys(comparison.group))
		worker := &comparer{Service: sender.Service, view: &coverageView{}}
		require.Empty(t, worker.sampleSummaries(c.ctx, []*groupComparison{comparison}, false, true))
		require.NotNil(t, sender.Coverage.getCheckpoint(comparison.group))
	}
}

func TestMisplacedCopyIsServedAndOutlastsDamagedReplicas(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteA, file)
	holder, reader := c.getOtherNode(ids.SiteA, list...), c.nodes[list[1]]
	c.downNodes.Store(list[0], true) // stops the handoff
	c.putCopies(file, holder.self)
	holder.Coverage.refreshView(c.ctx, nil)
	reader.Coverage.refreshView(c.ctx, nil)
	_, err := reader.Resolver.FindAbsent(c.ctx, getInfos(file))
	require.Error(t, err)
	require.NoError(t, reader.Resolver.Check(c.ctx, getInfos(file)))

	c.putCopies(file, placement.GetReplicas(list)...)
	for _, replica := range placement.GetReplicas(list) {
		c.corruptCopy(replica, file, 0)
	}
	c.downNodes.Delete(list[0])
	c.waitForReplicas(ids.SiteA, file)
	c.requireDownloads(reader, file)
}

func TestComparisonIncludesMisplacedCopies(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file, records := c.newFile(smallSize), &testRecords{}
	list := c.getList(ids.SiteA, file)
	holder := c.getOtherNode(ids.SiteA, list...)
	c.downNodes.Store(list[0], true) // stops the handoff
	c.putCopies(file, holder.self)
	for _, id := range append([]ids.NodeID{holder.self}, c.siteNodes[ids.SiteA]...) {
		c.nodes[id].Coverage.refreshView(c.ctx, nil)
	}
	c.startComparisons(records, time.Hour)
	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, getInfos(file), records.listOwed()) })
}

func TestRemedyForAMissingFile(t *testing.T) {
	const gracePeriod = time.Hour
	for file, expected := range map[missingFile]remedy{
		{age: gracePeriod}:                                           remedyCollect,
		{age: gracePeriod, isReferenced: true}:                       remedyOwe,
		{age: time.Second}:                                           remedyOwe,
		{age: time.Minute, isGroupCovered: true}:                     remedyFetch,
		{age: time.Second, isGroupCovered: true, isReferenced: true}: remedyFetch,
		{age: time.Minute, isGroupCovered: true, isReferenced: true}: remedyOwe,
	} {
		require.Equal(t, expected, file.chooseRemedy(gracePeriod), "%+v", file)
	}
}

func FuzzDecodeComparisonRequest(f *testing.F) {
	seed, err := (&ComparisonRequest{Queries: []*GroupQuery{{Group: 7, Summaries: []*SetSummary{{}}}}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		request, _ := decodeComparisonRequest(payload)
		for _, query := range request.GetQueries() {
			require.Less(t, int(query.Group), ids.FileGroupCount)
			require.Contains(t, []int{1, pack.BucketCount}, len(query.Summaries))
			require.Contains(t, []int{0, ids.FileKeyLength}, len(query.ListStart))
		}
	})
}

func TestFileThatThePeerSiteHasCollectedIsACandidateOfTheNextRound(t *testing.T) {
	t.Parallel()
	const gracePeriod = time.Hour
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	expired, recent, node := c.newFile(smallSize), c.newFile(smallSize), c.getNode(ids.SiteB, 1)
	for _, peer := range c.siteNodes[ids.SiteA] {
		_, err := c.nodes[peer].Local.DeleteFiles([]ids.FileKey{expired.Key, recent.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
		require.NoError(t, err)
	}
	listCandidates := func(queuedBefore time.Time) []ids.FileKey {
		page, err := node.Local.ListCandidates(queuedBefore, maxBatchFiles)
		require.NoError(t, err)
		require.NoError(t, node.packs.AdvanceCandidates(page.Cursor))
		return page.Keys
	}
	c.putAgedCopies(expired, oldUploadAge, node.self)
	c.putAgedCopies(recent, 0, node.self)
	firstCutoff := node.packs.GetTime().Add(-gracePeriod)
	require.Equal(t, []ids.FileKey{expired.Key}, listCandidates(firstCutoff), "the pack log names the file once")

	c.startComparisons(&testRecords{}, gracePeriod)
	c.waitForCheckpoints()
	require.Empty(t, listCandidates(firstCutoff), "the round began before the comparison")
	require.Equal(t, []ids.FileKey{expired.Key}, listCandidates(node.packs.GetTime().Add(-gracePeriod)))
}

func (*testRecords) FindEvictable(_ context.Context, keys []ids.FileKey) ([]bool, error) {
	return make([]bool, len(keys)), nil
}

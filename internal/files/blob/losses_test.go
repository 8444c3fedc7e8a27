package blob

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/files/pack"
)

func waitForLosses(c *testCluster, node ids.NodeID, isReferenceExpected bool, expected ...testFile) {
	c.tb.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		keys, isReferenced := c.nodes[node].Losses.ListLostFiles()
		assert.ElementsMatch(t, getKeys(getInfos(expected...)), keys)
		assert.Equal(t, isReferenceExpected, isReferenced)
	})
}

func TestLossIsReportedUntilUploadOrCollection(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	id, uploaded, collected := ids.NewNodeID(ids.SiteA, 1), c.newFile(smallSize), c.newFile(smallSize)
	c.uploadToOneSite(c.nodes[id], uploaded)
	for _, replica := range c.siteNodes[ids.SiteA] {
		c.corruptCopy(replica, uploaded, 0)
	}
	_, err := c.downloadFile(c.nodes[id], uploaded.Key)
	require.Error(t, err)
	waitForLosses(c, id, false, uploaded)

	requireCode(t, problem.Unavailable, c.nodes[id].Resolver.Check(c.ctx, getInfos(uploaded, collected)))
	waitForLosses(c, id, true, uploaded, collected)
	c.stopNode(id)
	c.startNode(id)
	waitForLosses(c, id, true, uploaded, collected)

	c.uploadToBothSites(c.getNode(ids.SiteB, 2), uploaded)
	waitForLosses(c, id, true, collected)
	_, err = c.getNode(ids.SiteA, 2).Local.DeleteFiles([]ids.FileKey{collected.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
	require.NoError(t, err)
	waitForLosses(c, id, false)
}

func TestAcceptedLossIsSettledOnlyWhileAtNeitherSite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	id, owed := ids.NewNodeID(ids.SiteB, 1), c.newFiles(1)
	require.ElementsMatch(t, getDrainFailures(true, owed...), c.nodes[id].Backlog.Drain(c.ctx, getInfos(owed...)))
	waitForLosses(c, id, false, owed...)

	require.NoError(t, c.nodes[id].Losses.AcceptLostFiles(getKeys(getInfos(owed...))))
	c.stopNode(id)
	c.startNode(id)
	require.Empty(t, c.nodes[id].Backlog.Drain(c.ctx, getInfos(owed...)))
	requireCode(t, problem.Unavailable, c.nodes[id].Resolver.Check(c.ctx, getInfos(owed...)))
	waitForLosses(c, id, false)

	// The peer site may have received the files again.
	c.isPeerGone.Store(true)
	require.ElementsMatch(t, getDrainFailures(false, owed...), c.nodes[id].Backlog.Drain(c.ctx, getInfos(owed...)))
}

func TestAcceptedLossesMakeRoomAndStayUntilTheirOwnLimit(t *testing.T) {
	table := lossTable{losses: map[ids.FileKey]loss{}}
	for index := range maxLossCount + 1 {
		table.addLoss(ids.FileKey{byte(index), byte(index >> 8)}, lossReferenced)
	}
	require.Len(t, table.losses, maxLossCount)

	accepted, added := ids.FileKey{1}, ids.FileKey{2: 1}
	table.addLoss(accepted, lossAccepted)
	table.addLoss(added, lossDamaged)
	require.Equal(t, lossDamaged, table.getKind(added))
	require.Equal(t, lossAccepted, table.getKind(accepted))

	for index := range maxAcceptedCount {
		table.addLoss(ids.FileKey{byte(index), byte(index >> 8), 2}, lossAccepted)
	}
	require.Len(t, table.losses, maxLossCount+maxAcceptedCount)
	require.Equal(t, lossDamaged, table.getKind(added))
}

func TestRepeatedAcceptanceSettlesMoreLossesThanATableLists(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	node, owed := c.getNode(ids.SiteB, 1), getInfos(c.newFiles(maxLossCount+100)...)
	for len(node.Backlog.Drain(c.ctx, owed)) > 0 {
		require.NoError(t, c.ctx.Err())
		keys, _ := node.Losses.ListLostFiles()
		require.NoError(t, node.Losses.AcceptLostFiles(keys))
	}
}

// referencingRecords lists every file in an envelope.
type referencingRecords struct{ Records }

func (referencingRecords) FindReferenced(_ context.Context, keys []ids.FileKey) ([]bool, error) {
	return slices.Repeat([]bool{true}, len(keys)), nil
}

func TestLossThatNoRequestFoundIsReferencedFromItsFirstReport(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	node, file := c.getNode(ids.SiteA, 1), c.newFile(smallSize)
	node.SuspectFiles.records.Store(new(Records(referencingRecords{})))
	node.cleanup.lostFiles.addKey(file.Key)
	waitForLosses(c, node.self, true, file)
}

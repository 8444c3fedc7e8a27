package blob

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/nodehealth/nodehealthtest"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

func TestMisplacedFileIsUncopiedUntilItsHandoff(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteB, file)
	holder := c.getOtherNode(ids.SiteB, list...)
	c.downNodes.Store(list[0], true) // stops the handoff
	c.putCopies(file, holder.self)
	require.True(t, holder.Coverage.HasUncopiedMisplacedFiles())

	c.downNodes.Delete(list[0])
	c.waitForReplicas(ids.SiteB, file)
	c.waitUntil(func(t *assert.CollectT) { require.False(t, holder.Coverage.HasUncopiedMisplacedFiles()) })
}

func TestMisplacedFileIsFoundBeforeItsHolderHasReported(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteB, file)
	reader, holder := c.nodes[list[1]], c.getOtherNode(ids.SiteB, list...)
	c.downNodes.Store(list[0], true) // stops the handoff
	c.putCopies(file, holder.self)

	// No report of holder is recent enough, as just after its start.
	gate := &reader.Coverage.gate
	gate.mutex.Lock()
	gate.changeTimes[holder.self] = time.Now().Add(testTimeout)
	gate.updateViewLocked()
	gate.mutex.Unlock()

	require.True(t, reader.Coverage.mayHaveMisplacedCopy(c.ctx, file.Key))
	c.requireDownloads(reader, file)
}

func TestMisplacedHolderIsKnownToANodeThatStartsAfterItsFailure(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteB, file)
	holder := c.getOtherNode(ids.SiteB, list...).self
	c.downNodes.Store(list[0], true) // stops the handoff
	c.putCopies(file, holder)
	require.NoError(t, c.nodes[holder].Coverage.recordMisplacedGroups(c.ctx))
	c.killNode(holder)
	c.wipeNode(list[1])
	require.True(t, c.nodes[list[1]].Coverage.HasUnreachableMisplacedHolder(file.Key))

	c.downNodes.Delete(list[0])
	c.startNode(holder)
	c.epoch.Add(1)
	c.waitForReplicas(ids.SiteB, file)
	require.NoError(t, c.nodes[holder].Coverage.recordMisplacedGroups(c.ctx))
	c.killNode(holder)
	require.False(t, c.nodes[list[1]].Coverage.HasUnreachableMisplacedHolder(file.Key))
}

func TestLastReportOfAMisplacedHolderOutlastsItsFailure(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteB, file)
	reader, holder := c.nodes[list[1]], c.getOtherNode(ids.SiteB, list...)
	c.downNodes.Store(list[0], true) // stops the handoff
	c.putCopies(file, holder.self)
	holder.Coverage.refreshView(c.ctx, nil)
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, reader.Coverage.refreshView(c.ctx, nil), holder.self) })
	require.False(t, reader.Coverage.HasUnreachableMisplacedHolder(file.Key), "only a member is down")

	c.downNodes.Store(holder.self, true)
	require.NotContains(t, reader.Coverage.refreshView(c.ctx, nil), holder.self)
	for _, other := range append(c.newFiles(8), file) {
		require.Equal(t, other.Key.GetGroup() == file.Key.GetGroup(), reader.Coverage.HasUnreachableMisplacedHolder(other.Key))
	}

	c.downNodes.Delete(holder.self)
	require.True(t, reader.Coverage.HasUnreachableMisplacedHolder(file.Key), "holder has not reported since its return")
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, reader.Coverage.refreshView(c.ctx, nil), holder.self) })
	require.False(t, reader.Coverage.HasUnreachableMisplacedHolder(file.Key))
}

func TestUnknownFileIsNotFoundWhileANodeJoins(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, replicaCount+1)
	members, joining := c.siteNodes[ids.SiteA][:replicaCount], c.siteNodes[ids.SiteA][replicaCount]
	for _, node := range c.siteNodes[ids.SiteA] {
		c.stopNode(node)
	}
	c.setPlacement(members)
	// The joining node is up and has not reported its misplaced groups. It fails failureCount reads.
	var failureCount atomic.Int32
	network := c.network.StartTransport(joining)
	transfer.NewLinks(transfer.Options{Health: nodehealth.New(0, nodehealthtest.Liveness{}), Transport: network})
	network.Handle(methodRead, transport.ScopeCluster, func(request *transport.Request) {
		if failureCount.Add(-1) >= 0 {
			request.Fail(transport.ErrNoHandler)
		} else {
			request.Reply(encodeChunks([]*chunkRead{{answer: answerUnknown}})...)
		}
	})
	for _, node := range members {
		c.startNode(node)
	}
	c.waitForAuthority()
	reader, key := c.nodes[members[0]], c.newFile(smallSize).Key

	failureCount.Store(2)
	_, err := c.downloadFile(reader, key)
	requireCode(t, problem.NotFound, err)

	failureCount.Store(1)
	sizes, err := reader.Resolver.Resolve(c.ctx, []ids.FileKey{key})
	require.NoError(t, err)
	require.Equal(t, []int64{UnknownSize}, sizes)

	failureCount.Store(math.MaxInt32)
	_, err = c.downloadFile(reader, key)
	requireCode(t, problem.Unavailable, err)
}

func TestHandoffEndsIfCleanupDeletesEachNewCopy(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteB, file)
	holder := c.getOtherNode(ids.SiteB, list...)
	c.putCopies(file, holder.self)
	c.waitUntil(func(t *assert.CollectT) {
		for _, replica := range list[:replicaCount] {
			node := c.nodes[replica]
			condition := pack.DeleteCondition{Epoch: math.MaxUint64, UploadedBefore: node.packs.GetTime().Add(-evictionDelay / 5)}
			if canDelete, _ := node.packs.CanDelete(file.Key, condition); !canDelete { // The error is pack.ErrNotFound.
				require.False(t, holder.Coverage.HasUncopiedMisplacedFiles())
				return
			}
		}
		for _, replica := range list[:replicaCount] {
			node := c.nodes[replica]
			_, err := node.Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64, UploadedBefore: node.packs.GetTime()})
			require.NoError(t, err)
		}
		require.False(t, holder.Coverage.HasUncopiedMisplacedFiles())
	})
}

func TestOnlyAMisplacedFileThatAllReplicasHaveCollectedIsEvictable(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteB, file)
	replicas, holder := list[:replicaCount], c.getOtherNode(ids.SiteB, list...)
	for _, replica := range replicas {
		require.Empty(t, holder.Repairer.selectCollectedMisplacedFiles(c.ctx, replicas, getInfos(file)), "replica %s may have lost its copy", replica)
		_, err := c.nodes[replica].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
		require.NoError(t, err)
	}
	c.waitUntil(func(t *assert.CollectT) {
		require.Len(t, holder.Repairer.selectCollectedMisplacedFiles(c.ctx, replicas, getInfos(file)), 1)
	})
	require.Empty(t, c.nodes[list[replicaCount]].Repairer.selectCollectedMisplacedFiles(c.ctx, replicas, getInfos(file)), "the node is a substitute")
}

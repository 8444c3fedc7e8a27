package blob

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/clusterversion"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/iobuffer"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/placement"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

func (c *testCluster) raiseClusterVersion() {
	for _, node := range c.nodes {
		require.NoError(c.tb, node.transport.GetClusterVersion().RaiseVersion(clusterversion.Current))
	}
}

func newClusterForDerivedCopies(t *testing.T) *testCluster {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.raiseClusterVersion()
	c.waitForAuthority()
	return c
}

func (c *testCluster) getReplicas(site ids.Site, file testFile) []ids.NodeID {
	return placement.GetReplicas(c.getList(site, file))
}

// putDerivedCopies is putCopies for the bytes after base.
func (c *testCluster) putDerivedCopies(base, file testFile, nodes ...ids.NodeID) {
	for _, node := range nodes {
		_, err := c.nodes[node].packs.PutDerived(file.Key, getFormAfter(base), file.data[base.Size:], time.Now())
		require.NoError(c.tb, err)
	}
}

// waitForForm waits until exactly the replicas hold file, each as the bytes after base.
func (c *testCluster) waitForForm(site ids.Site, base, file testFile) {
	c.tb.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		require.ElementsMatch(t, c.getReplicas(site, file), c.getHolders(site, file))
		for _, node := range c.getReplicas(site, file) {
			info, _ := c.nodes[node].packs.Stat(file.Key)
			require.Equal(t, getFormAfter(base), info.Form)
		}
	})
}

func TestDerivedCopyIsReadAcrossChunkBoundaries(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	for _, sizes := range [][]int{
		{pack.MinBaseSize, pack.MinBaseSize + 1}, {pack.ChunkSize - 1, pack.ChunkSize}, {pack.ChunkSize - 1, pack.ChunkSize + 1},
		{pack.ChunkSize, 2 * pack.ChunkSize}, {2*pack.ChunkSize + 5, 3*pack.ChunkSize + 5},
	} {
		versions := c.newVersions(sizes...)
		c.uploadVersionsToSiteA(versions...)
		c.isPeerGone.Store(true)
		c.waitForForm(ids.SiteA, versions[0], versions[1])
		for _, node := range c.siteNodes[ids.SiteA] {
			c.requireDownloads(c.nodes[node], versions[1])
		}
	}
}

func TestDerivedCopyCountsOnlyWithItsBase(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	versions, node := c.newVersions(originalSize, originalSize+signatureSize), c.getNode(ids.SiteA, 1)
	base, file := versions[0], versions[1]
	c.putDerivedCopies(base, file, c.getReplicas(ids.SiteA, file)...)

	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		_, err := c.downloadFile(c.getNode(site, 1), file.Key)
		requireCode(t, problem.NotFound, err)
	}
	require.ErrorAs(t, <-startEnsure(node, false, file), new(*service.LostFilesError))
	require.ErrorAs(t, node.Resolver.Check(c.ctx, getInfos(file)), new(*service.LostFilesError))
	require.Equal(t, []service.DrainFailure{{Key: file.Key, IsAbsentAtPeer: true}}, c.getNode(ids.SiteB, 1).Backlog.Drain(c.ctx, getInfos(file)))
	absent, err := node.Resolver.FindAbsent(c.ctx, getInfos(file))
	require.NoError(t, err)
	require.Equal(t, getInfos(file), absent)

	c.uploadToOneSite(node, base)
	c.epoch.Store(5)
	require.NoError(t, <-startEnsure(node, false, file))
	c.requireDownloads(node, file)
	require.GreaterOrEqual(t, c.countPinnedCopies(base, 5), writeQuorum)
}

func (c *testCluster) countPinnedCopies(file testFile, epoch uint64) (count int) {
	for _, holder := range c.getHolders(ids.SiteA, file) {
		canDelete, err := c.nodes[holder].packs.CanDelete(file.Key, pack.DeleteCondition{Epoch: epoch, UploadedBefore: time.Now().Add(time.Hour)})
		if require.NoError(c.tb, err); !canDelete {
			count++
		}
	}
	return count
}

func TestUnreachableBaseMakesDerivedFileUnknown(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	versions := c.newVersions(pack.MinBaseSize, pack.MinBaseSize+100)
	for c.getList(ids.SiteA, versions[0])[replicaCount] != c.getList(ids.SiteA, versions[1])[0] {
		versions = c.newVersions(pack.MinBaseSize, pack.MinBaseSize+100)
	}
	c.uploadVersionsToSiteA(versions...)
	c.waitForReplicas(ids.SiteA, versions...)
	for _, holder := range c.getReplicas(ids.SiteA, versions[0]) {
		c.killNode(holder)
	}
	node := c.getOtherNode(ids.SiteA)
	_, err := c.downloadFile(node, versions[1].Key)
	requireCode(t, problem.Unavailable, err)
	_, err = node.Resolver.FindAbsent(c.ctx, getInfos(versions[1]))
	requireCode(t, problem.Unavailable, err)
}

func TestDerivedWritePinsItsBaseAtTheEpochAfterTheWrite(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	versions := c.newVersions(originalSize, originalSize+signatureSize)
	base, file, local := versions[0], versions[1], c.getNode(ids.SiteA, 1).Local
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), base)
	_, err := local.putDerived(c.ctx, file.Key, getFormAfter(base), file.data[base.Size:], stamp{placementVersion: math.MaxUint64}, func(epoch uint64) error {
		defer c.epoch.Store(5)
		return local.bases.secureBase(c.ctx, base.FileInfo, epoch)
	})
	require.NoError(t, err)
	require.GreaterOrEqual(t, c.countPinnedCopies(base, 5), writeQuorum)
}

func TestDerivedWriteFailsOnABaseWhoseDamageWasUnknown(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	versions, node := c.newVersions(originalSize, originalSize+signatureSize), c.getNode(ids.SiteA, 1)
	// An upload may hedge, and so leave an intact copy on a substitute. The cached hash state keeps the base unread.
	c.putCopies(versions[0], c.getReplicas(ids.SiteA, versions[0])...)
	digest := newFileDigest()
	require.NoError(t, digest.addChunk(versions[0].data))
	node.Quorum.derived.describer.cache.Add(versions[0].Key, digest.getDescription())
	for _, holder := range c.getReplicas(ids.SiteA, versions[0]) {
		c.corruptCopy(holder, versions[0], 0)
	}
	c.isPeerGone.Store(true) // Its fetch of the base would find the damage.
	_, err := c.tryUploadAfter(node, versions[0], versions[1])
	require.Error(t, err)
	c.uploadToOneSite(node, versions[1])
	c.waitForForm(ids.SiteA, testFile{}, versions[1])
}

// The copies at site b are those of a write whose check of the base has not ended.
func TestGateDoesNotPassANewDerivedCopyOnADamagedBase(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	versions, node := c.newVersions(originalSize, originalSize+signatureSize), c.getNode(ids.SiteB, 1)
	base, file := versions[0], versions[1]
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		c.putCopies(base, c.getReplicas(site, base)...)
		c.putDerivedCopies(base, file, c.getReplicas(site, file)...)
	}
	for _, holder := range c.getReplicas(ids.SiteB, base) {
		c.corruptCopy(holder, base, 0)
	}
	require.NoError(t, <-startEnsure(node, true, file))
	for _, lost := range c.siteNodes[ids.SiteA] {
		c.killNode(lost)
	}
	c.isPeerGone.Store(true)
	c.requireDownloads(node, file)
}

func TestDerivedWritePinsItsBaseAtTheEpochsOfWriterAndReplica(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	versions, node := c.newVersions(originalSize, originalSize+signatureSize), c.getNode(ids.SiteA, 1)
	base, file := versions[0], versions[1]
	c.putCopies(base, c.getReplicas(ids.SiteA, base)...)
	c.epoch.Store(5)
	write := node.Quorum.openSiteWrite(transport.ChannelBulk, file.Key, getFormAfter(base))
	// The second sink is that of a replica which has a later epoch than the writer.
	for index, sink := range []transfer.Sink{write, &localSink{local: node.Local, writeHeader: write.writeHeader}} {
		epoch := c.epoch.Add(uint64(index))
		_, err := commitSink(c.ctx, sink, iobuffer.Shared{Data: file.data[base.Size:]})
		require.NoError(t, err)
		require.GreaterOrEqual(t, c.countPinnedCopies(base, epoch), writeQuorum, "epoch %d", epoch)
	}
}

func TestRepairAndHandoffEndWithOneForm(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	const noCopy, whole, firstBase, secondBase = 0, 1, 2, 3
	var checks []func()
	for _, test := range []struct {
		// forms is parallel to the list of the file's group.
		forms           []int
		expected        int
		isFirstBaseLost bool
	}{
		{forms: []int{firstBase}, expected: firstBase},
		{forms: []int{firstBase, whole, firstBase}, expected: whole},
		{forms: []int{firstBase, secondBase}, expected: whole},
		{forms: []int{noCopy, noCopy, noCopy, firstBase}, expected: firstBase},
		{forms: []int{firstBase, firstBase, firstBase, whole}, expected: whole},
		{forms: []int{firstBase, firstBase, firstBase, secondBase}, expected: whole},
		{forms: []int{whole, whole, whole, firstBase}, expected: whole},
		{forms: []int{noCopy, noCopy, noCopy, firstBase}, expected: firstBase, isFirstBaseLost: true},
		{forms: []int{secondBase, secondBase, secondBase, firstBase}, expected: whole, isFirstBaseLost: true},
	} {
		versions := c.newVersions(pack.MinBaseSize, pack.MinBaseSize+100, pack.MinBaseSize+200)
		file, bases := versions[2], map[int]testFile{firstBase: versions[0], secondBase: versions[1]}
		if c.uploadToOneSite(c.getNode(ids.SiteA, 1), versions[1]); !test.isFirstBaseLost {
			c.uploadToOneSite(c.getNode(ids.SiteA, 1), versions[0])
		}
		for index, form := range test.forms {
			if node := c.getList(ids.SiteA, file)[index]; form == whole {
				c.putCopies(file, node)
			} else if form != noCopy {
				c.putDerivedCopies(bases[form], file, node)
			}
		}
		checks = append(checks, func() { c.waitForForm(ids.SiteA, bases[test.expected], file) })
	}
	for _, check := range checks {
		check()
	}
}

func TestMoveKeepsTheDerivedForm(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.raiseClusterVersion()
	versions := c.newVersions(largeSize, largeSize+signatureSize)
	c.uploadVersionsToSiteA(versions...)
	c.isPeerGone.Store(true)
	c.announceMove(newNodes)
	c.advanceMove()
	c.advanceMove()
	c.waitForForm(ids.SiteA, versions[0], versions[1])
	for _, node := range oldNodes {
		c.killNode(node)
	}
	c.requireDownloads(c.nodes[newNodes[0]], versions...)
}

func TestCopyWithoutItsBaseIsNotListedForThePeerSite(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	versions := c.newVersions(originalSize, originalSize+signatureSize)
	c.putDerivedCopies(versions[0], versions[1], c.getReplicas(ids.SiteA, versions[1])...)
	listed, err := c.getNode(ids.SiteA, 1).Quorum.ListGroup(c.ctx, versions[1].Key.GetGroup(), nil, 1)
	require.NoError(t, err)
	require.Empty(t, listed)

	records := new(testRecords)
	c.startComparisons(records, time.Hour)
	c.waitForCertificates()
	require.Empty(t, records.listOwed())
}

// Site b has lost the bases, and gets no request.
func TestAuditRestoresFilesWhoseBaseIsMissing(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	records := new(testRecords)
	newOrphan := func() []testFile {
		versions := c.newVersions(originalSize, originalSize+signatureSize)
		c.putDerivedCopies(versions[0], versions[1], c.getReplicas(ids.SiteB, versions[1])...)
		return versions
	}
	derivedAtPeer, wholeAtPeer, lost := newOrphan(), newOrphan(), newOrphan()
	newOrphan() // unreferenced
	records.referenced = []ids.FileKey{derivedAtPeer[1].Key, wholeAtPeer[1].Key, lost[1].Key}
	c.uploadVersionsToSiteA(derivedAtPeer...)
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), wholeAtPeer[1])

	c.startComparisons(records, time.Hour)
	c.waitForReplicas(ids.SiteB, derivedAtPeer[0])
	c.waitForForm(ids.SiteB, testFile{}, wholeAtPeer[1])
	c.waitUntil(func(t *assert.CollectT) {
		keys, _ := c.nodes[c.getList(ids.SiteB, lost[1])[0]].Losses.ListLostFiles()
		require.Equal(t, []ids.FileKey{lost[1].Key}, keys)
	})
}

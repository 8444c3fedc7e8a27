package blob

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestPeerReplicasCheckTheOriginalBeforeASignatureArrives(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	versions := c.newVersions(originalSize, originalSize+100, originalSize+200)
	original, base, file := versions[0], versions[1], versions[2]
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		c.putCopies(original, c.getReplicas(site, original)...)
		c.putDerivedCopies(original, base, c.getReplicas(site, base)...)
	}
	for _, replica := range c.getReplicas(ids.SiteB, file) {
		c.waitUntil(func(t *assert.CollectT) {
			request := UploadRequest{Tenant: file.Key.GetTenant(), ExpectedHash: new(file.Key.GetHash()), OnSent: func(ids.FileInfo) {}}
			require.True(t, c.getNode(ids.SiteA, 1).Uploader.SetLocalBase(c.ctx, &request, base.Key))
			_, isVerified := c.nodes[replica].Local.bases.verified.getSize(original.Key, 0)
			_, isPinned := c.nodes[replica].Quorum.sitePins.getSize(original.Key, 0)
			require.True(t, isVerified && isPinned)
		})
	}
}

func TestPrefetchDoesNotConfirmADamagedBase(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	versions, bases := c.newVersions(originalSize, originalSize+signatureSize), c.getNode(ids.SiteB, 1).Local.bases
	base, file := versions[0], versions[1]
	c.putCopies(base, c.getReplicas(ids.SiteB, base)...)
	for _, holder := range c.getReplicas(ids.SiteB, base) {
		c.corruptCopy(holder, base, 0)
	}
	bases.startPrefetch(file.Key, getFormAfter(base))
	c.waitUntil(func(t *assert.CollectT) { require.Less(t, len(c.getHolders(ids.SiteB, base)), replicaCount) })
	finished := make(chan struct{})
	bases.runAfterPrefetches([]ids.FileKey{file.Key}, func() { close(finished) })
	<-finished
	_, isVerified := bases.verified.getSize(base.Key, 0)
	require.False(t, isVerified)
}

func TestWholeBaseIsCachedOnlyWhileItsPinIsCurrent(t *testing.T) {
	c := newClusterForDerivedCopies(t)
	base := c.newFile(originalSize)
	c.putCopies(base, c.getReplicas(ids.SiteA, base)...)
	node := c.getOtherNode(ids.SiteA, c.getList(ids.SiteA, base)...)
	c.waitUntil(func(t *assert.CollectT) {
		require.NoError(t, <-startEnsure(node, false, base))
		for range 2 {
			prepared, err := node.Quorum.derived.inspectBase(c.ctx, base.Key)
			require.NoError(t, err)
			require.Equal(t, getFormAfter(base), prepared.root)
			_, isFound := node.Quorum.derived.findRecentWholeBase(base.Key)
			require.True(t, isFound)
		}
	})
	c.epoch.Add(1)
	_, isFound := node.Quorum.derived.findRecentWholeBase(base.Key)
	require.False(t, isFound, "a cleanup round of a later epoch may have deleted the base")
}

package blob

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
)

const (
	originalSize  = 400 << 10
	signatureSize = 70 << 10
)

// newVersions returns files of which the shorter are prefixes of the longer.
func (c *testCluster) newVersions(sizes ...int) (versions []testFile) {
	seed := c.lastSeed.Add(1)
	for _, size := range sizes {
		versions = append(versions, newTestFile(seed, size))
	}
	return versions
}

// getFormAfter returns the whole form for the zero testFile.
func getFormAfter(base testFile) ids.FileForm {
	return ids.FileForm{BaseHash: base.Key.GetHash(), BaseSize: base.Size}
}

func (c *testCluster) tryUploadAfter(node *testNode, base, file testFile) (*Upload, error) {
	return node.Uploader.Upload(c.ctx, UploadRequest{
		Tenant: testTenant, ExpectedHash: new(file.Key.GetHash()), Form: getFormAfter(base), Body: bytes.NewReader(file.data[base.Size:]),
	})
}

// uploadVersionsToSiteA uploads each version but the first as the bytes after its predecessor.
func (c *testCluster) uploadVersionsToSiteA(versions ...testFile) {
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), versions[0])
	c.isPeerGone.Store(true)
	defer c.isPeerGone.Store(false)
	for index, file := range versions[1:] {
		_, err := c.tryUploadAfter(c.getNode(ids.SiteA, 2), versions[index], file)
		require.NoError(c.tb, err)
	}
}

// requireStoredAfter checks the form of the copies. A site stores a derived form only if it has received one.
// A whole form fails only the attempt, because a transfer falls back to it when a node is short of CPU time.
func (c *testCluster) requireStoredAfter(attempt *assert.CollectT, site ids.Site, base testFile, files ...testFile) {
	c.tb.Helper()
	c.requireDurable(site, files...)
	for _, file := range files {
		for _, holder := range c.getHolders(site, file) {
			info, err := c.nodes[holder].packs.Stat(file.Key)
			require.NoError(c.tb, err)
			require.Equal(attempt, getFormAfter(base), info.Form, "file of size %d on node %s", file.Size, holder)
		}
	}
	c.requireDownloads(c.getNode(site, 3), files...)
}

func TestAppendedBytesAreJoinedUpToHalfOfTheFile(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		for _, scenario := range []struct{ sizes, expectedBaseSizes []int }{
			{[]int{originalSize, originalSize + 1, 2 * originalSize, 2*originalSize + 1, 3 * originalSize}, []int{0, originalSize, originalSize, 0, 2*originalSize + 1}},
			{[]int{pack.ChunkSize + 9, 2*pack.ChunkSize + 9, 2*pack.ChunkSize + 10, largeSize}, []int{0, pack.ChunkSize + 9, 0, 0}},
			{[]int{pack.MinBaseSize - 1, pack.MinBaseSize, pack.MinBaseSize + 1}, []int{0, 0, pack.MinBaseSize}},
		} {
			c.waitUntil(func(attempt *assert.CollectT) {
				versions := append([]testFile{{}}, c.newVersions(scenario.sizes...)...)
				for index, file := range versions[1:] {
					upload, err := c.tryUploadAfter(c.getNode(ids.Site(index%2), 1), versions[index], file)
					require.NoError(t, err)
					require.NoError(t, upload.WaitForPeer(c.ctx))
					expectedBase := versions[slices.Index(scenario.sizes, scenario.expectedBaseSizes[index])+1]
					c.requireStoredAfter(attempt, ids.SiteA, expectedBase, file)
					c.requireStoredAfter(attempt, ids.SiteB, expectedBase, file)
				}
			})
		}
	})
}

func TestWrongAppendedBytesReachNeitherSite(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		versions, node := c.newVersions(originalSize, originalSize+signatureSize), c.getNode(ids.SiteA, 1)
		c.uploadToBothSites(node, versions[0])
		versions[1].data[originalSize] ^= 1
		_, err := c.tryUploadAfter(node, versions[0], versions[1])
		requireCode(t, problem.HashMismatch, err)
		read := &chunkRead{key: versions[1].Key, form: getFormAfter(versions[0]), data: versions[1].data[originalSize:]}
		require.Error(t, node.Peer.pushAppendedBytes(c.ctx, ids.NewNodeID(ids.SiteB, 1), read))
		require.Empty(t, slices.Concat(c.getHolders(ids.SiteA, versions[1]), c.getHolders(ids.SiteB, versions[1])))
	})
}

func TestOnlyAppendedBytesAndMissingBasesCrossTheLink(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		sender, receiver := c.getNode(ids.SiteA, 3), c.getNode(ids.SiteB, 2)
		for name, transferFiles := range map[string]func(files []testFile) error{
			"push":  func(files []testFile) error { return sender.Peer.Push(c.ctx, getInfos(files...)) },
			"fetch": func(files []testFile) error { return receiver.Resolver.Check(c.ctx, getInfos(files...)) },
			"backlog": func(files []testFile) error {
				c.waitUntil(func(t *assert.CollectT) { assert.Empty(t, receiver.Backlog.Drain(c.ctx, getInfos(files...))) })
				return nil
			},
		} {
			for _, size := range []int{originalSize, pack.ChunkSize + 1} {
				c.waitUntil(func(attempt *assert.CollectT) {
					versions := c.newVersions(size, size+signatureSize, size+2*signatureSize)
					c.uploadVersionsToSiteA(versions...)
					require.NoError(t, transferFiles(versions[1:]), name)
					c.requireStoredAfter(attempt, ids.SiteB, testFile{}, versions[0])
					c.requireStoredAfter(attempt, ids.SiteB, versions[0], versions[1:]...)
				})
			}
		}
	})
}

func TestHashStateIsRecomputedAfterItsEviction(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		versions := c.newVersions(largeSize, largeSize+signatureSize)
		c.uploadToBothSites(c.getNode(ids.SiteA, 1), versions[0])
		for _, node := range c.nodes {
			node.Quorum.derived.describer.cache.Purge()
		}
		upload, err := c.tryUploadAfter(c.getNode(ids.SiteB, 2), versions[0], versions[1])
		require.NoError(t, err)
		require.NoError(t, upload.WaitForPeer(c.ctx))
		c.requireDownloads(c.getNode(ids.SiteA, 2), versions[1])
	})
}

func TestPrefixDetection(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		node := c.getNode(ids.SiteA, 3)
		requireBase := func(file, expectedBase testFile, candidates ...testFile) {
			t.Helper()
			upload, err := node.Uploader.Upload(c.ctx, UploadRequest{
				Tenant: testTenant, ExpectedHash: new(file.Key.GetHash()), Body: bytes.NewReader(file.data), PrefixCandidates: getInfos(candidates...),
			})
			require.NoError(t, err)
			require.Equal(t, getFormAfter(expectedBase), upload.Form)
			c.requireDownloads(node, file)
		}
		for _, size := range []int{originalSize, pack.ChunkSize - 1} {
			versions, unrelated := c.newVersions(size, size+1, size+signatureSize, size+2*signatureSize, size+2*pack.ChunkSize), c.newFile(size+2)
			c.uploadVersionsToSiteA(versions[0], versions[1], versions[3])
			c.uploadVersionsToSiteA(unrelated)
			keys := getKeys(getInfos(versions[3], unrelated, versions[2], versions[0]))
			require.Equal(t, getInfos(versions[0], versions[3]), node.Uploader.SelectPrefixCandidates(c.ctx, keys, ComputeFingerprint(versions[0].data)))

			requireBase(versions[4], testFile{}, versions[2]) // The site lacks this candidate.
			requireBase(versions[2], versions[1], versions[0], versions[1], unrelated, versions[3])
			requireBase(versions[4], versions[3], versions[3])
			requireBase(c.newFile(size+5), testFile{}, versions[0], versions[3])
		}

		versions := c.newVersions(originalSize, originalSize+signatureSize)
		c.uploadVersionsToSiteA(versions[0])
		for _, holder := range c.getHolders(ids.SiteA, versions[0]) {
			c.corruptCopy(holder, versions[0], 0)
		}
		requireBase(versions[1], testFile{}, versions[0])
	})
}

func FuzzDecodeDescription(f *testing.F) {
	digest := newFileDigest()
	require.NoError(f, digest.addChunk(make([]byte, fingerprintedSize+1)))
	f.Add(digest.getDescription().encodeDescription())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if description, err := decodeDescription(payload); err == nil {
			require.Equal(t, payload, description.encodeDescription())
			_, err = description.resumeDigest(ids.Hash{})
			require.Error(t, err)
		}
	})
}

package blob

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/transport"
)

// newVersions returns files of the given sizes, each a prefix of the longer ones.
func (c *testCluster) newVersions(sizes ...int) (files []testFile) {
	seed := c.lastSeed.Add(1)
	for _, size := range sizes {
		files = append(files, newTestFile(seed, size))
	}
	return files
}

// uploadWithBases requires that file reaches site b. It returns the number of bytes that the first crossing omitted.
func (c *testCluster) uploadWithBases(file testFile, bases ...testFile) (upload *Upload, omittedSize int64) {
	upload, err := c.getNode(ids.SiteA, 1).Uploader.Upload(c.ctx, UploadRequest{
		Tenant: file.Key.GetTenant(), ExpectedHash: new(file.Key.GetHash()), Body: bytes.NewReader(file.data),
		ListBases: func(done func([]ids.FileInfo)) { done(getInfos(bases...)) },
	})
	require.NoError(c.tb, err)
	require.NoError(c.tb, upload.WaitForPeer(c.ctx))
	c.requireDurable(ids.SiteB, file)
	c.requireDownloads(c.getNode(ids.SiteB, 1), file)
	if upload.peerStream == nil {
		return upload, 0
	}
	return upload, upload.peerStream.PrefixSize
}

func TestUploadOmitsItsLongestBase(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		for _, sizes := range [][]int{
			{minBaseSize, minBaseSize + 1}, {100_000, 100_000}, {128 << 10, 256 << 10}, {400_000, 450_000, 500_000},
			{1_000_000, 1_100_000}, {1 << 20, 2 << 20}, {2_100_001, 2_150_000, 2_200_000}, {50_000, 1_500_000},
		} {
			versions := c.newVersions(sizes...)
			bases, file := versions[:len(sizes)-1], versions[len(sizes)-1]
			c.uploadToBothSites(c.getNode(ids.SiteB, 2), bases...)
			unrelated := []testFile{c.newFile(int(file.Size) - 1), c.newFile(int(file.Size) + 1)}
			_, omittedSize := c.uploadWithBases(file, slices.Concat(bases, unrelated)...)
			require.Equal(t, bases[len(bases)-1].Size, omittedSize, "sizes %v", sizes)
		}
	})
}

func TestUploadWithoutAMatchCrossesWhole(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	bases := []testFile{c.newFile(200_000), c.newFile(2_000_000)}
	c.uploadToBothSites(c.getNode(ids.SiteA, 1), bases...)
	for _, size := range []int{0, 100, 300_000, 1 << 20, 1_500_000, 2_500_000} {
		for _, base := range bases {
			_, omittedSize := c.uploadWithBases(c.newFile(size), base)
			require.Zero(t, omittedSize)
		}
	}
}

func TestUploadCrossesWholeIfThePeerSiteCannotReadItsBase(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	for _, size := range []int{100_000, 1_200_000} {
		missing, damaged, foreign := c.newVersions(size, size+50_000), c.newVersions(size, size+50_000), c.newVersions(size, size+50_000)
		c.uploadToOneSite(c.getNode(ids.SiteB, 1), damaged[0], foreign[0])
		for _, node := range c.siteNodes[ids.SiteB] {
			c.corruptCopy(node, damaged[0], size-100)
		}
		foreign[1].Key = ids.NewFileKey(ids.NewTenant("other"), foreign[1].Key.GetHash())
		for name, versions := range map[string][]testFile{"missing": missing, "damaged": damaged, "of another tenant": foreign} {
			upload, omittedSize := c.uploadWithBases(versions[1], versions[0])
			require.EqualValues(t, size, omittedSize)
			require.Error(t, upload.waitForFirstWrite(c.ctx), "base is %s", name)
		}
	}
}

func TestUploadCrossesWholeBeforeClusterVersion5(t *testing.T) {
	t.Parallel()
	c := newTestClusterAtVersion(t, 3, clusterversion.ExtendedRules-1)
	versions := c.newVersions(100_000, 150_000)
	c.uploadToBothSites(c.getNode(ids.SiteA, 1), versions[0])
	_, omittedSize := c.uploadWithBases(versions[1], versions[0])
	require.Zero(t, omittedSize)
}

func TestSearchesBecomeRareUntilOneMatches(t *testing.T) {
	var counter baseMissCounter
	countSearches := func(fileCount int) (searchCount int) {
		for range fileCount {
			if counter.admitSearch() {
				counter.recordSearch(false)
				searchCount++
			}
		}
		return searchCount
	}
	require.Equal(t, maxBaseMisses, countSearches(maxBaseMisses))
	require.Equal(t, 10, countSearches(10*baseProbeInterval))
	counter.recordSearch(true)
	require.Equal(t, maxBaseMisses, countSearches(maxBaseMisses))
}

func FuzzDecodeBase(f *testing.F) {
	file := newTestFile(1, 100)
	f.Add(encodePeerWriteHeader(file.Key, file.FileInfo)[writeHeaderSize:])
	f.Fuzz(func(t *testing.T, description []byte) {
		if base, err := decodeBase(testTenant, description); err == nil {
			require.Equal(t, description[:baseDescriptionSize], encodePeerWriteHeader(file.Key, base)[writeHeaderSize:])
		}
	})
}

// newChecksumCollision returns a different file with the same CRC-32C, by adding the generator polynomial.
func newChecksumCollision(file testFile) testFile {
	data := bytes.Clone(file.data)
	subtle.XORBytes(data, data, binary.LittleEndian.AppendUint64(nil, crc32.Castagnoli<<1|1))
	return testFile{ids.FileInfo{Key: ids.NewFileKey(testTenant, sha256.Sum256(data)), Size: file.Size}, data}
}

// With more than three nodes, the partner reads most files from another node of its site.
func TestDrainStoresTheRightBytesWhateverTheBase(t *testing.T) {
	t.Parallel()
	t.Run("three nodes", func(t *testing.T) { requireDrainWithBases(t, 3) })
	t.Run("twelve nodes", func(t *testing.T) { requireDrainWithBases(t, 12) })
}

func requireDrainWithBases(t *testing.T, nodeCount int) {
	c := newTestCluster(t, nodeCount)
	c.waitForAuthority()
	source, destination := c.getNode(ids.SiteA, 1), c.getNode(ids.SiteB, 1)
	for _, size := range []int{100_000, 1_200_000} {
		chain, colliding, lost := c.newVersions(size, size+1, size+50_000), c.newVersions(size, size+1), c.newVersions(size, size+1)
		collision, unrelated := newChecksumCollision(colliding[0]), c.newFile(size+1)
		require.Equal(t, crc32.Checksum(colliding[0].data, castagnoliTable), crc32.Checksum(collision.data, castagnoliTable))
		owed := []testFile{chain[2], colliding[1], lost[1], unrelated}
		c.uploadToOneSite(source, append(slices.Clone(owed), chain[0], chain[1], collision)...)
		failures := destination.Backlog.DrainWithBases(c.ctx, getInfos(owed...), storeapi.Bases{
			chain[2].Key: chain[1].FileInfo, chain[1].Key: chain[0].FileInfo, unrelated.Key: chain[0].FileInfo,
			colliding[1].Key: collision.FileInfo, lost[1].Key: lost[0].FileInfo,
		})
		require.Len(t, failures, 1)
		require.Equal(t, lost[0].Key, failures[0].Key)
		c.requireDurable(ids.SiteB, slices.Concat(owed, chain)...)
		c.requireDownloads(destination, owed...)
	}
}

func FuzzChunksWithKnownPrefix(f *testing.F) {
	f.Add([]byte("signed"), []byte("sign"), []byte{0, 0, 0, 0, 0, 0, 0, 2, 1})
	f.Add([]byte("sign"), []byte("signed"), []byte{knownPrefixFlag})
	f.Fuzz(func(t *testing.T, chunk, prefix, malformed []byte) {
		newReads := func() []*chunkRead {
			return []*chunkRead{{prefix: newKnownPrefix(iobuffer.Shared{Data: prefix})}, {}}
		}
		_, _, _ = decodeReads(malformed)
		_ = decodeChunks(malformed, newReads())

		reads := newReads()
		_, served, err := decodeReads(encodeReads(transport.ChannelBulkBacklog, reads))
		require.NoError(t, err)
		for _, read := range served {
			read.answer, read.data = answer(len(chunk)), chunk
		}
		require.NoError(t, decodeChunks(bytes.Join(encodeChunks(served), nil), reads))
		require.Equal(t, string(chunk), string(reads[1].data))
		if hasPrefix := len(prefix) > 0 && bytes.HasPrefix(chunk, prefix); hasPrefix || !reads[0].prefix.isOmitted {
			require.Equal(t, hasPrefix, reads[0].prefix.isOmitted)
			require.Equal(t, string(chunk), string(reads[0].data))
		}
	})
}

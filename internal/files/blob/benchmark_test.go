package blob

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// startReadBenchmark returns a replica of three small files.
func startReadBenchmark(b *testing.B) (*testCluster, *testNode, []ids.FileInfo) {
	c := newTestCluster(b, 3)
	c.waitForAuthority()
	node, files := c.getNode(ids.SiteA, 1), c.newFiles(3)[:3]
	c.uploadToOneSite(node, files...)
	b.ReportAllocs()
	return c, node, getInfos(files...)
}

func BenchmarkCheckOfThreeFiles(b *testing.B) {
	c, node, files := startReadBenchmark(b)
	for b.Loop() {
		require.NoError(b, node.Resolver.Check(c.ctx, files))
	}
}

func BenchmarkDownload(b *testing.B) {
	c, node, files := startReadBenchmark(b)
	buffer := make([]byte, smallSize)
	for b.Loop() {
		reader, _, err := node.Downloader.Open(c.ctx, files[0].Key)
		require.NoError(b, err)
		_, err = io.ReadFull(reader, buffer)
		require.NoError(b, err)
		require.NoError(b, reader.Close())
	}
}

// BenchmarkChecksBeforeASeal compares the pin of a document with the pin and a parallel check of its bytes.
func BenchmarkChecksBeforeASeal(b *testing.B) {
	c := newTestCluster(b, 3)
	c.waitForAuthority()
	for _, size := range []int{smallSize, 400 << 10} {
		node, file := c.getNode(ids.SiteA, 1), c.newFile(size)
		c.uploadToOneSite(node, file)
		for _, verifiesBytes := range []bool{false, true} {
			b.Run(fmt.Sprintf("size=%d/verifies=%t", size, verifiesBytes), func(b *testing.B) {
				for b.Loop() {
					c.epoch.Add(1) // bypasses the recent pins
					pinned := startEnsure(node, false, file)
					if verifiesBytes {
						require.NoError(b, node.Resolver.Check(c.ctx, getInfos(file)))
					}
					require.NoError(b, <-pinned)
				}
			})
		}
	}
}

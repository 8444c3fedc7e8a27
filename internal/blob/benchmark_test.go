package blob

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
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
		require.NoError(b, node.Check(c.ctx, files))
	}
}

func BenchmarkDownload(b *testing.B) {
	c, node, files := startReadBenchmark(b)
	buffer := make([]byte, smallSize)
	for b.Loop() {
		reader, _, err := node.Open(c.ctx, files[0].Key)
		require.NoError(b, err)
		_, err = io.ReadFull(reader, buffer)
		require.NoError(b, err)
		require.NoError(b, reader.Close())
	}
}

package backup

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/archive/objectstore"
)

var (
	benchmarkLocation        = flag.String("location", "", "directory or bucket of BenchmarkObjectStore (default: a temporary directory)")
	benchmarkCredentialsPath = flag.String("credentials-file", "", "credentials of that bucket")
	benchmarkObjectSize      = flag.Int("object-size", 100<<10, "bytes per object of BenchmarkObjectStore")
)

// BenchmarkObjectStore measures the store's own rate for scripts/measure-backup, at the default concurrency of a run.
func BenchmarkObjectStore(b *testing.B) {
	const concurrency, directoryCount = 32, 12
	store, err := objectstore.Open(cmp.Or(*benchmarkLocation, b.TempDir()), *benchmarkCredentialsPath)
	require.NoError(b, err)
	content := make([]byte, *benchmarkObjectSize)
	rand.Read(content)
	measureRate := func(unit string, transfer func(key string) error) {
		var transfers errgroup.Group
		transfers.SetLimit(concurrency)
		startTime := time.Now()
		for index := range b.N {
			transfers.Go(func() error { return transfer(fmt.Sprintf("%d/%d", index%directoryCount, index)) })
		}
		require.NoError(b, transfers.Wait())
		b.ReportMetric(float64(b.N*len(content))/1e6/time.Since(startTime).Seconds(), unit)
	}
	measureRate("put_MB/s", func(key string) error {
		return store.Put(b.Context(), key, int64(len(content)), bytes.NewReader(content))
	})
	measureRate("get_MB/s", func(key string) error {
		body, err := store.Get(b.Context(), key, 0, objectstore.ToEnd)
		if err != nil {
			return err
		}
		defer body.Close()
		_, err = io.Copy(io.Discard, body)
		return err
	})
}

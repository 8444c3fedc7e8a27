package wal

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOverwriteRecordsLeavesNoEarlierByte(t *testing.T) {
	for _, test := range []struct{ markerCount, concurrentAppendCount int }{{0, 0}, {1, 0}, {40, 0}, {40, 200}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			fs, marker := vfs.NewMem(), []byte("a signer's address")
			log, stores := openLog(t, fs, "/log")
			for range test.markerCount {
				results := make(chan error, 1)
				log.Append(StreamRaft, bytes.Repeat(marker, 5000), func(err error) { results <- err })
				require.NoError(t, <-results)
			}
			file, err := ReadFile(fs, "/log")
			require.NoError(t, err)
			require.Equal(t, test.markerCount > 0, bytes.Contains(file.data, marker))

			appenders := startAppends(t, log, stores, test.concurrentAppendCount)
			require.NoError(t, log.OverwriteRecords(t.Context()))
			file, err = ReadFile(fs, "/log")
			require.NoError(t, err)
			require.False(t, bytes.Contains(file.data, marker))

			appenders.Wait()
			require.NoError(t, log.Close())
			file, err = ReadFile(fs, "/log")
			require.NoError(t, err)
			require.NoError(t, file.CheckProgress(log.progress), "a start would take the file for damaged")
			require.False(t, file.MayBeAheadOf(log.progress))
		})
	}
}

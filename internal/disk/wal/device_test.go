package wal

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A direct write without a flush survives SIGKILL and reads back correctly, although it may be only in
// the device's cache. So these tests examine what is submitted to the kernel.

func TestEveryAcknowledgedDirectWriteIsFlushed(t *testing.T) {
	var blockingWriteCount, directorySyncCount atomic.Int64
	var hasUnsyncedWrite atomic.Bool
	directory := t.TempDir()
	log, stores := openLog(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData; {
		case isSync && operation.Path == directory:
			directorySyncCount.Add(1)
		case isSync:
			hasUnsyncedWrite.Store(false)
		case operation.Kind == errorfs.OpFileWriteAt:
			blockingWriteCount.Add(1)
			hasUnsyncedWrite.Store(true)
		}
		return nil
	})), filepath.Join(directory, "log"))
	defer func() { require.NoError(t, log.Close()) }()
	queue := log.device.queue
	if queue == nil {
		t.Skip("the file system or the kernel refuses asynchronous direct I/O")
	}
	require.False(t, hasUnsyncedWrite.Load(), "the header was not synced")
	require.Positive(t, directorySyncCount.Load(), "the directory entry was not synced")

	var asynchronousWriteCount int
	for index := range 20 {
		previousCount := blockingWriteCount.Load()
		require.NoError(t, stores[StreamRaft].appendNext(log, StreamRaft, MaxPayloadSize))
		require.False(t, hasUnsyncedWrite.Load(), "append %d was acknowledged without fdatasync", index)
		if blockingWriteCount.Load() == previousCount {
			asynchronousWriteCount++
			require.NotZero(t, queue.block.writeFlags&unix.RWF_DSYNC, "append %d was submitted without RWF_DSYNC", index)
		}
	}
	require.Positive(t, asynchronousWriteCount)
}

// Only aio_rw_flags makes the kernel obey RWF_APPEND, which unlike RWF_DSYNC has a visible effect.
func TestKernelReadsWriteFlagsOfControlBlock(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(blockSize))
	results := make(chan error, 1)
	queue, err := newKernelQueue(int(file.Fd()), func(err error) { results <- err })
	if err != nil {
		t.Skipf("the kernel refuses AIO: %v", err)
	}
	defer queue.close()
	buffer, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(buffer)) }()

	require.EqualValues(t, unix.RWF_DSYNC, queue.block.writeFlags)
	queue.block.writeFlags |= unix.RWF_APPEND
	require.True(t, queue.submitWrite(buffer, 0))
	require.NoError(t, <-results)
	info, err := file.Stat()
	require.NoError(t, err)
	require.EqualValues(t, 2*blockSize, info.Size())
}

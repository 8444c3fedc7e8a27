package wal

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// io_getevents fails with EINTR if it finds no event while a signal is pending, even with a zero timeout.
func TestSignalWithoutCompletionFailsNoWrite(t *testing.T) {
	var result error
	queue, err := newKernelQueue(-1, func(err error) { result = err })
	if err != nil {
		t.Skipf("the kernel refuses AIO: %v", err)
	}
	defer queue.close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var isFinished atomic.Bool
	var sender sync.WaitGroup
	thread := unix.Gettid()
	sender.Go(func() {
		for range 20_000 {
			_ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG) // The runtime uses it for preemption.
		}
		isFinished.Store(true)
	})
	for !isFinished.Load() {
		queue.receiveCompletion()
	}
	sender.Wait()
	require.NoError(t, result)
}

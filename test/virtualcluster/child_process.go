package virtualcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// childVariable holds the name of the test that a child process runs.
	childVariable = "SERAFIN_TEST_VIRTUAL_CHILD"
	// logDirectoryVariable names a directory that receives the temporary files of each failed child process.
	logDirectoryVariable = "SERAFIN_TEST_LOG_DIR"
	successLine          = "the virtual-time test has passed\n"
)

// RunTest runs test in a synctest bubble, in a child process that runs only t. Call it at most once per test or
// subtest. The code that precedes the call also runs in the child, and the code that follows it only in the parent.
//
// The default logger and the sync.Pools of libraries are global, and a bubble's channels must not reach another bubble.
// A process of its own also confines a panic or a hang to one test.
func RunTest(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	output, err := runChild(t, test)
	t.Log(output)
	require.NoError(t, err, "the child process has failed")
	require.True(t, strings.Contains(output, successLine), "the child process has not run the test")
}

func runChild(t *testing.T, test func(t *testing.T)) (string, error) {
	if os.Getenv(childVariable) == t.Name() {
		runBubble(t, test)
	}
	require.Empty(t, os.Getenv(childVariable), "the child process of another test has reached RunTest")
	executable, err := os.Executable()
	require.NoError(t, err)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	directory := t.TempDir()
	// The child has no real timeout, so it yields to the tests that do.
	child := exec.CommandContext(t.Context(), "nice", executable, "-test.v", "-test.run="+pattern)
	// Few goroutines are runnable at one virtual instant, so further threads would only spin. Most of the heap is disk content.
	child.Env = append(os.Environ(), childVariable+"="+t.Name(), "TMPDIR="+directory,
		logDirectoryVariable+"=", "GOMAXPROCS=1", "GOGC=50", "GODEBUG=tracebacklabels=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	// The kernel sends Pdeathsig when the forking thread exits. Unlocked, this thread could end with a process of a local cluster.
	runtime.LockOSThread()
	output, err := child.CombinedOutput()
	runtime.UnlockOSThread()
	if destination := os.Getenv(logDirectoryVariable); err != nil && destination != "" {
		destination = filepath.Join(destination, fmt.Sprint(t.Name(), "-", child.ProcessState.Pid()))
		t.Logf("copy the log and any saved history to %s: error %v", destination, os.CopyFS(destination, os.DirFS(directory)))
	}
	return string(output), err
}

// runBubble exits the process, because a bubble can end only after all its goroutines.
func runBubble(t *testing.T, test func(t *testing.T)) {
	detector, realTime := startHangDetector(), time.Now()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() {
			if t.Failed() {
				os.Exit(1)
			}
			fmt.Print(successLine)
			os.Exit(0)
		})
		defer func() {
			// Package testing runs the cleanups before it marks a test that panics as failed.
			if value := recover(); value != nil {
				t.Errorf("panic: %v\n%s", value, debug.Stack())
			}
		}()
		// A bubble starts in the year 2000, before the clock origins that packages have read at their initialization.
		time.Sleep(time.Until(realTime.Add(time.Second)))
		go detector.reportProgress()
		test(t)
	})
}

//go:build linux

package anchor

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/test/knownbug"
)

// runProcess opens the anchor at path, writes one record, and returns the result of MayBeRestored.
func runProcess(path string, isChecked bool) bool {
	file := Open(path, "owner")
	defer file.Close()
	stamped := NewStampedFile(file, 1, true, false)
	if isChecked {
		stamped.StartStamping()
	}
	stamped.WriteRecord(0, Record{1, 2, 3})
	return stamped.MayBeRestored()
}

func TestStampDetectsARestore(t *testing.T) {
	for name, restoreFile := range map[string]func(path string, content []byte) error{
		"removed": func(path string, _ []byte) error { return os.Remove(path) },
		"replaced": func(path string, content []byte) error {
			return errors.Join(os.WriteFile(path+".copy", content, 0o600), os.Rename(path+".copy", path))
		},
		"overwritten": func(path string, content []byte) error {
			time.Sleep(2 * maxStampAge)
			return os.WriteFile(path, content, 0o600)
		},
		"overwritten with its times": func(path string, content []byte) error {
			original, err := os.Stat(path)
			if err != nil {
				return err
			}
			time.Sleep(2 * maxStampAge)
			return errors.Join(os.WriteFile(path, content, 0o600), os.Chtimes(path, time.Time{}, original.ModTime()))
		},
		"damaged stamp": func(path string, content []byte) error {
			content[slotSize] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
		"zeroed stamp": func(path string, content []byte) error {
			clear(content[slotSize:])
			return os.WriteFile(path, content, 0o600)
		},
		"truncated stamp": func(path string, _ []byte) error { return os.Truncate(path, slotSize) },
		"other boot id": func(path string, _ []byte) error {
			file := Open(path, "owner")
			defer file.Close()
			stamp := file.ReadRecord(1)
			stamp[0]++
			file.WriteRecord(1, stamp)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "anchor")
			require.True(t, runProcess(path, true), "new file")
			require.False(t, runProcess(path, false), "first restart")
			require.False(t, runProcess(path, false), "second restart")
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, restoreFile(path, content))
			require.True(t, runProcess(path, false), "first start after the restore")
			require.True(t, runProcess(path, true), "second start after the restore")
			require.False(t, runProcess(path, false), "restart after the check")
		})
	}
}

func TestAnchorOfAnOlderReleaseIsTrusted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "anchor")
	file := Open(path, "owner")
	file.WriteRecord(0, Record{1, 2, 3})
	require.False(t, NewStampedFile(file, 1, false, false).MayBeRestored())
	file.Close()
	require.False(t, runProcess(path, false))
}

func TestChangeOfPermissionsIsNoRestore(t *testing.T) {
	knownbug.AllowFailure(t, "TK1", "chmod counts as a restore")
	path := filepath.Join(t.TempDir(), "anchor")
	runProcess(path, true)
	time.Sleep(2 * maxStampAge)
	require.NoError(t, os.Chmod(path, 0o600))
	require.False(t, runProcess(path, false), "chmod counts as a restore")
}

func TestTrustedAnchorNeedsItsFirstRecordButNoStamp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "anchor")
	file := Open(path, "owner")
	defer file.Close()
	require.True(t, NewStampedFile(file, 1, true, true).MayBeRestored(), "new file")
	file.WriteRecord(0, Record{1, 2, 3})
	require.False(t, NewStampedFile(file, 1, true, true).MayBeRestored())
}

func TestFailedAnchorIsNotTrustedUntilItIsChecked(t *testing.T) {
	for name, isFailing := range map[string]func(errorfs.Op) bool{
		"write": func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileWriteAt && operation.Offset == 0
		},
		"sync": func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileSync },
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "anchor")
			runProcess(path, true)
			var isFaultActive atomic.Bool
			file := OpenOn(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFaultActive.Load() && isFailing(operation) {
					return syscall.EIO
				}
				return nil
			})), ReadSystemIdentity, path, "owner")
			stamped := NewStampedFile(file, 1, true, true)
			isFaultActive.Store(name == "write")
			stamped.WriteRecord(0, Record{4, 5, 6})
			isFaultActive.Store(true)
			file.Close()

			for startCount := range 4 {
				file = Open(path, "owner")
				stamped = NewStampedFile(file, 1, true, true)
				if startCount == 2 {
					stamped.StartStamping()
				}
				file.Close()
				require.Equal(t, startCount <= 2, stamped.MayBeRestored(), "start %d", startCount)
			}
		})
	}
}

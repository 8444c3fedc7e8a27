package monitor

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func createWatchedFile(t *testing.T, watcher *FileWatcher, path string) (vfs.File, *FileWatch) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("first"))
	require.NoError(t, err)
	watch := watcher.Watch(path, file)
	t.Cleanup(func() { watch.Stop(); file.Close() })
	return file, watch
}

func TestLostFileIsReportedAndRestoredWithLaterWrites(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"deleted":           os.Remove,
		"directory deleted": func(path string) error { return os.RemoveAll(filepath.Dir(filepath.Dir(path))) },
		"replaced": func(path string) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, []byte("other"), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			var loss error
			watcher, path := NewFileWatcher(func(err error) { loss = err }), filepath.Join(t.TempDir(), "outer", "inner", "file")
			file, watch := createWatchedFile(t, watcher, path)
			watch.SetLength(5)
			watcher.PollFiles()
			require.NoError(t, errors.Join(loss, damage(path)))
			require.NoError(t, watcher.RestoreFiles())
			require.ErrorContains(t, loss, path)
			_, err := file.Write([]byte(" second"))
			require.NoError(t, errors.Join(err, watcher.RestoreFiles()))
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, "first second", string(content))
			if content, _ = os.ReadFile(filepath.Join(filepath.Dir(path), "replaced-file")); name == "replaced" {
				require.Equal(t, "other", string(content))
			}
		})
	}
}

func TestPollsReachEveryImmutableFileButNoStoppedOne(t *testing.T) {
	var loss error
	watcher, directory := NewFileWatcher(func(err error) { loss = err }), t.TempDir()
	var path string
	for index := range 3 * maxImmutableChecks {
		path = filepath.Join(directory, strconv.Itoa(index))
		if _, watch := createWatchedFile(t, watcher, path); index == 0 {
			watch.Stop()
			require.NoError(t, os.Remove(path))
		}
	}
	require.NoError(t, os.Truncate(path, 4))
	for range 3 {
		watcher.PollFiles()
	}
	require.EqualError(t, loss, path+" was truncated from 5 to 4 bytes")
}

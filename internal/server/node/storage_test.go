package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cluster/config"
)

func TestFileStoreWithoutItsIndexCountsAsLost(t *testing.T) {
	for name, test := range map[string]struct {
		removedPath, newDirectory, newFile string
		expectsMarker                      bool
	}{
		"restart":               {},
		"no directory":          {removedPath: "files", expectsMarker: true},
		"empty directory":       {removedPath: "files", newDirectory: "files", expectsMarker: true},
		"new file system":       {removedPath: "files", newDirectory: "files/lost+found", expectsMarker: true},
		"empty index directory": {removedPath: "files", newDirectory: "files/index", expectsMarker: true},
		"requested rebuild":     {newFile: "files/REBUILD", expectsMarker: true},
		"damaged index":         {newFile: "files/index/marker.manifest.999999.MANIFEST-999999", expectsMarker: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := &node{environment: NewSystemEnvironment(), dataDirectory: t.TempDir(), process: &config.Process{Directory: t.TempDir()}}
			markerPath := filepath.Join(n.dataDirectory, storeLossMarkerName)
			store, err := n.openFileStore()
			require.NoError(t, err)
			require.NoError(t, store.Close())
			require.NoError(t, os.Remove(markerPath))

			if test.removedPath != "" {
				require.NoError(t, os.RemoveAll(filepath.Join(n.dataDirectory, test.removedPath)))
			}
			require.NoError(t, os.MkdirAll(filepath.Join(n.dataDirectory, test.newDirectory), 0o700))
			if test.newFile != "" {
				require.NoError(t, os.WriteFile(filepath.Join(n.dataDirectory, test.newFile), nil, 0o600))
			}
			store, err = n.openFileStore()
			require.NoError(t, err)
			require.NoError(t, store.Close())
			_, err = os.Stat(markerPath)
			require.Equal(t, test.expectsMarker, err == nil)
		})
	}
}

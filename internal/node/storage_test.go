package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/config"
)

func TestFileStoreWithoutItsIndexCountsAsLost(t *testing.T) {
	for entry, expectsMarker := range map[string]bool{"": true, "lost+found": true, "index": false} {
		n, packDirectory := &node{dataDirectory: t.TempDir(), process: &config.Process{Directory: t.TempDir()}}, t.TempDir()
		require.NoError(t, os.MkdirAll(filepath.Join(packDirectory, entry), 0o700))
		require.NoError(t, n.recordStoreLoss(packDirectory))
		_, err := os.Stat(filepath.Join(n.dataDirectory, storeLossMarkerName))
		require.Equal(t, expectsMarker, err == nil, "entry %q", entry)
	}
}

package atomicfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteSyncsFileBeforeRenameAndDirectoryAfter(t *testing.T) {
	type syncEvent struct {
		isDirectory    bool
		visibleContent string
	}
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	var events []syncEvent
	syncFile = func(file *os.File) error {
		content, err := os.ReadFile(path)
		events = append(events, syncEvent{file.Name() == directory, string(content)})
		return err
	}
	t.Cleanup(func() { syncFile = (*os.File).Sync })

	require.NoError(t, Write(path, []byte("old"), NoSync))
	require.NoError(t, Write(path, []byte("new"), Sync))
	require.Equal(t, []syncEvent{{false, "old"}, {true, "new"}}, events)
}

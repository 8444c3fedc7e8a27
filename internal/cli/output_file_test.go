package cli

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireOnlyFile(t *testing.T, path, expectedContent string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expectedContent, string(content))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestFileThatAppearsMeanwhileIsKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export.zip")
	require.ErrorContains(t, createFile(path, func(io.Writer) error { return os.WriteFile(path, []byte("other"), 0o600) }), "exists")
	requireOnlyFile(t, path, "other")
}

func TestHiddenFileNeverReplaces(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export.zip")
	require.NoError(t, createThroughHiddenFile(path, func(file *os.File) error {
		_, err := file.WriteString("first")
		return err
	}))
	require.ErrorIs(t, createThroughHiddenFile(path, (*os.File).Sync), fs.ErrExist)
	requireOnlyFile(t, path, "first")
}

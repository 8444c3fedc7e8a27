package objectstore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryStoreIgnoresDirectoriesOfFileSystem(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"lost+found", ".snapshot", ".zfs"} {
		// The file shows a listing of the directory also for the superuser, who can read it.
		require.NoError(t, os.Mkdir(filepath.Join(root, name), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name, "12345"), nil, 0o600))
	}
	store := openStore(t, root, "")
	require.NoError(t, putText(t.Context(), store, "bundles/first", "content"))
	var keys []string
	for object, err := range store.List(t.Context(), "", "") {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	require.Equal(t, []string{"bundles/first"}, keys)
}

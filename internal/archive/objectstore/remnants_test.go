package objectstore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
)

func requireRemnantUntilErased(t *testing.T, store objectstore.Store, expectedKey string) {
	listRemnants := func() (keys []string) {
		for key, err := range store.ListRemnants(t.Context(), "a/") {
			require.NoError(t, err)
			keys = append(keys, key)
		}
		return keys
	}
	require.NoError(t, putText(t.Context(), store, "a/intact/1", "text"))
	require.Equal(t, []string{expectedKey}, listRemnants())
	require.NoError(t, store.Erase(t.Context(), expectedKey))
	require.Empty(t, listRemnants())
}

func TestListRemnants(t *testing.T) {
	t.Run("unfinished upload in a directory", func(t *testing.T) {
		root := t.TempDir()
		require.NoError(t, os.MkdirAll(filepath.Join(root, "a/b"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, "a/b/1~123"), []byte("unfinished"), 0o600))
		requireRemnantUntilErased(t, openStore(t, root, ""), "a/b/1")
	})
	t.Run("version behind a delete marker", func(t *testing.T) {
		server := objectstoretest.StartS3(t)
		store := openStore(t, server.Location, server.CredentialsFile)
		require.NoError(t, server.Client.EnableVersioning(t.Context(), server.Bucket))
		require.NoError(t, putText(t.Context(), store, "a/b/1", "text"))
		require.NoError(t, server.Client.RemoveObject(t.Context(), server.Bucket, "test/a/b/1", minio.RemoveObjectOptions{}))
		requireRemnantUntilErased(t, store, "a/b/1")
	})
}

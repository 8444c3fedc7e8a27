package objectstore_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
)

func openStore(t *testing.T, location, credentialsFile string) objectstore.Store {
	store, err := objectstore.Open(location, credentialsFile)
	require.NoError(t, err)
	return store
}

func putText(ctx context.Context, store objectstore.Store, key, text string) error {
	return store.Put(ctx, key, int64(len(text)), strings.NewReader(text))
}

func listKeys(ctx context.Context, store objectstore.Store, prefix, startAfter string) (keys []string, err error) {
	for object, err := range store.List(ctx, prefix, startAfter) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
	}
	return keys, nil
}

func checkContract(t *testing.T, store objectstore.Store) {
	ctx := t.Context()
	requireKeys := func(prefix, startAfter string, expected ...string) {
		t.Helper()
		keys, err := listKeys(ctx, store, prefix, startAfter)
		require.NoError(t, err)
		require.Equal(t, expected, keys)
	}
	keys := []string{"a-b", "a/b/1", "a/b/10", "a/c/1", "a0"}
	for _, key := range keys {
		require.NoError(t, putText(ctx, store, key, "0123456789"))
	}
	require.Error(t, store.Put(ctx, "short", 10, bytes.NewBufferString("123")))
	requireKeys("", "", keys...)
	requireKeys("", "a/b/1", keys[2:]...)
	requireKeys("a/", "a-", keys[1:4]...)
	requireKeys("a/b/1", "", keys[1:3]...)
	requireKeys("a/b/", "a/c")
	requireKeys("missing/", "")

	for bounds, expected := range map[[2]int64]string{{0, objectstore.ToEnd}: "0123456789", {7, objectstore.ToEnd}: "789", {0, 1}: "0", {2, 3}: "234", {8, 5}: "89", {4, 0}: "", {20, 5}: ""} {
		body, err := store.Get(ctx, "a0", bounds[0], bounds[1])
		require.NoError(t, err, bounds)
		actual, err := io.ReadAll(body)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		require.Equal(t, expected, string(actual), bounds)
	}
	_, err := store.GetUncached(ctx, "a/b/2")
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	_, err = objectstore.ReadAll(ctx, store, "a0", 9)
	require.ErrorContains(t, err, "exceeds 9 bytes")

	canceled, cancel := context.WithCancel(ctx)
	cancel()
	_, err = listKeys(canceled, store, "", "")
	require.ErrorIs(t, err, context.Canceled, "a canceled listing looks complete")

	for range 2 {
		require.NoError(t, store.Erase(ctx, "a/b/"))
	}
	requireKeys("a/", "", "a/c/1")
}

func requireFailuresWithoutAbsence(t *testing.T, store objectstore.Store) {
	_, getErr := store.Get(t.Context(), "a/b", 0, objectstore.ToEnd)
	_, listErr := listKeys(t.Context(), store, "a/", "")
	for _, err := range []error{getErr, listErr, putText(t.Context(), store, "a/b", "text"), store.Erase(t.Context(), "a/")} {
		require.Error(t, err)
		require.NotErrorIs(t, err, objectstore.ErrNotFound)
	}
}

func TestMemory(t *testing.T) { checkContract(t, objectstoretest.NewMemory()) }

func TestDirectory(t *testing.T) {
	root := t.TempDir()
	store := openStore(t, root, "")
	checkContract(t, store)
	requireFailuresWithoutAbsence(t, openStore(t, filepath.Join(root, "unmounted"), ""))
	require.NoDirExists(t, filepath.Join(root, "unmounted"))

	require.NoError(t, os.WriteFile(filepath.Join(root, "a/c/2~123"), []byte("unfinished"), 0o600))
	keys, err := listKeys(t.Context(), store, "a/c/", "")
	require.NoError(t, err)
	require.Equal(t, []string{"a/c/1"}, keys)
	require.NoError(t, store.Erase(t.Context(), "a/c/2"))
	require.NoFileExists(t, filepath.Join(root, "a/c/2~123"))

	for _, key := range []string{"", ".", "/", "../x", "a/../../x", "/x", "a//b", "a~"} {
		require.ErrorContains(t, putText(t.Context(), store, key, "text"), "not a relative path", key)
		require.ErrorContains(t, store.Erase(t.Context(), key), "not a relative path", key)
	}
}

func TestErasureOfASiblingDoesNotFailAWrite(t *testing.T) {
	store := openStore(t, t.TempDir(), "")
	var writers errgroup.Group
	for index := range 2 {
		writers.Go(func() (err error) {
			for count, key := 0, fmt.Sprint("a/b/", index); count < 20 && err == nil; count++ {
				if err = putText(t.Context(), store, key, "text"); err == nil {
					err = store.Erase(t.Context(), key)
				}
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
}

func TestS3(t *testing.T) {
	ctx, server := t.Context(), objectstoretest.StartS3(t)
	store := openStore(t, server.Location, server.CredentialsFile)
	neighbor := openStore(t, server.Location+"2", server.CredentialsFile)
	require.NoError(t, putText(ctx, neighbor, "a/b/1", "text"))
	checkContract(t, store)
	_, err := objectstore.ReadAll(ctx, neighbor, "a/b/1", 4)
	require.NoError(t, err)
	requireFailuresWithoutAbsence(t, openStore(t, "s3://missing", server.CredentialsFile))

	t.Run("erasure of versions", func(t *testing.T) {
		require.NoError(t, server.Client.EnableVersioning(ctx, server.Bucket))
		for range 2 {
			require.NoError(t, putText(ctx, store, "v/1", "text"))
		}
		require.NoError(t, store.Erase(ctx, "v/"))
		for version := range server.Client.ListObjectsIter(ctx, server.Bucket, minio.ListObjectsOptions{Prefix: "test/v/", Recursive: true, WithVersions: true}) {
			t.Errorf("a version remains: %+v", version)
		}
	})
	t.Run("erasure of unfinished uploads", func(t *testing.T) {
		core := minio.Core{Client: server.Client}
		uploadID, err := core.NewMultipartUpload(ctx, server.Bucket, "test/u/1", minio.PutObjectOptions{})
		require.NoError(t, err)
		require.NoError(t, store.Erase(ctx, "u/1")) // MinIO lists uploads only by their whole key.
		_, err = core.ListObjectParts(ctx, server.Bucket, "test/u/1", uploadID, 0, 1)
		require.Equal(t, minio.NoSuchUpload, minio.ToErrorResponse(err).Code)
	})
	t.Run("Object Lock", func(t *testing.T) {
		require.NoError(t, server.Client.MakeBucket(ctx, "locked", minio.MakeBucketOptions{ObjectLocking: true}))
		require.NoError(t, server.Client.SetObjectLockConfig(ctx, "locked", new(minio.Compliance), new(uint(40)), new(minio.Days)))
		for location, expected := range map[string]time.Duration{server.Location: 0, "s3://locked": 40 * 24 * time.Hour} {
			period, err := openStore(t, location, server.CredentialsFile).GetLockPeriod(ctx)
			require.NoError(t, err)
			require.Equal(t, expected, period)
		}
	})
}

func TestOpenNamesTheInvalidParameter(t *testing.T) {
	for parameters, expected := range map[[2]string]string{
		{"", ""}: "neither a directory", {"gs://bucket", ""}: "neither a directory", {"directory", "s3.json"}: "takes no credentials",
		{"s3://", "s3.json"}: "Bucket name", {"s3://bucket/../x", "s3.json"}: "not a relative path",
		{"s3://bucket", ""}: "needs --credentials-file", {"s3://bucket", "missing.json"}: "no such file",
	} {
		_, err := objectstore.Open(parameters[0], parameters[1])
		require.ErrorContains(t, err, expected, parameters)
	}
}

package repository

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
)

// createBehindProxy returns a new repository in S3. intercept returns true if it has answered the request.
func createBehindProxy(t *testing.T, intercept func(_ http.ResponseWriter, _ *http.Request, server http.Handler) bool) (objectstore.Store, *Key) {
	server := objectstoretest.StartS3(t)
	var credentials objectstore.Credentials
	encoded, err := os.ReadFile(server.CredentialsFile)
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &credentials)))
	endpoint, err := url.Parse(credentials.Endpoint)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(endpoint)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request, forwarder) {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	credentials.Endpoint = proxy.URL
	require.NoError(t, atomicfile.WriteJSON(server.CredentialsFile, credentials, atomicfile.NoSync))
	store, storeErr := objectstore.Open(server.Location, server.CredentialsFile)
	key, keyErr := GenerateKey()
	require.NoError(t, errors.Join(storeErr, keyErr))
	require.NoError(t, Create(t.Context(), store, key))
	return store, key
}

func TestClosedConnectionsAreRetried(t *testing.T) {
	var remainingCount atomic.Int64
	store, key := createBehindProxy(t, func(http.ResponseWriter, *http.Request, http.Handler) bool {
		if remainingCount.Add(-1) >= 0 {
			panic(http.ErrAbortHandler)
		}
		return false
	})
	// This exceeds the attempts of the library, times those of an objectReader.
	remainingCount.Store(20)
	r, err := OpenWithRetries(t.Context(), store, key, time.Minute)
	require.NoError(t, err)
	remainingCount.Store(5)
	require.NoError(t, r.putBytes(t.Context(), unfinishedRunKey, nil))
	remainingCount.Store(5)
	exists, err := r.hasObject(t.Context(), unfinishedRunKey)
	require.NoError(t, err)
	require.True(t, exists)
}

func TestTransientFailureOfOneObjectIsNoDamageBeforeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Minute
		key, err := GenerateKey()
		require.NoError(t, err)
		store, ctx := objectstoretest.NewMemory(), t.Context()
		r := &Repository{store: store, key: key, retryTimeout: timeout}
		require.NoError(t, errors.Join(r.putDescriptor(ctx), r.putBytes(ctx, "a/1", nil)))
		readWithFault := func(failure error, duration time.Duration) error {
			startTime := time.Now()
			store.SetFault(func(_ context.Context, _, objectKey string) error {
				if objectKey == "a/1" && time.Since(startTime) < duration {
					return failure
				}
				return nil
			})
			return r.verifyName(ctx, "a/1")
		}
		lostQuorum := minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDownRead"}
		require.NoError(t, readWithFault(errSlowDown, timeout))
		require.NoError(t, readWithFault(lostQuorum, timeout))
		require.ErrorIs(t, readWithFault(errSlowDown, time.Hour), ErrStore)
		require.ErrorIs(t, readWithFault(lostQuorum, time.Hour), ErrDamaged)
	})
}

func TestLateCheckpointWriteFindsItsSegments(t *testing.T) {
	var delaysWrite atomic.Bool
	lateWrites := make(chan func() int, 1)
	store, key := createBehindProxy(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) bool {
		if request.Method != http.MethodPut || !strings.HasSuffix(request.URL.Path, "/"+checkpointKey) || !delaysWrite.Swap(false) {
			return false
		}
		body, _ := io.ReadAll(request.Body)
		delayed := request.Clone(context.Background())
		delayed.Body = io.NopCloser(bytes.NewReader(body))
		lateWrites <- func() int {
			response := httptest.NewRecorder()
			server.ServeHTTP(response, delayed)
			return response.Code
		}
		writer.WriteHeader(http.StatusGatewayTimeout)
		return true
	})
	ctx, source := t.Context(), Source{ClusterID: "cluster", ShardCount: 1}
	r, err := Open(ctx, store, key)
	require.NoError(t, err)
	require.NoError(t, r.PutSource(ctx, source))
	runRecorder := func() {
		lock, err := r.LockShared(ctx, 0)
		require.NoError(t, err)
		recorder, err := r.StartRun(ctx, source, lock)
		require.NoError(t, err)
		recorder.RecordRootReference(ids.FileKey{}, ids.EnvelopeKey{})
		require.NoError(t, errors.Join(recorder.Commit(ctx, func(*Checkpoint, bool) {}), recorder.FinishRun(ctx, lock, true, false), lock.Release(ctx)))
	}
	delaysWrite.Store(true)
	runRecorder()
	runRecorder()
	require.Equal(t, http.StatusOK, (<-lateWrites)())

	inventory, err := r.OpenInventory(ctx, source, func(damage error) { t.Error(damage) })
	require.NoError(t, err)
	require.NoError(t, inventory.VerifyReferenceSegments(ctx))
	mayLackObjects, err := inventory.mayLackObjects(ctx)
	require.NoError(t, err)
	require.True(t, mayLackObjects)
	runRecorder()

	pinKey := checkpointPinsPrefix + inventory.GetCheckpoint().ID
	require.NoError(t, r.putJSON(ctx, pinKey, checkpointPin{time.Now().Add(-time.Second), inventory.GetCheckpoint().listSegments()}))
	runRecorder()
	for _, objectKey := range []string{pinKey, inventory.GetCheckpoint().listSegments()[0].ObjectKey} {
		require.True(t, IsMissingObject(r.verifyName(ctx, objectKey)), objectKey)
	}
}

// The library repeats the request, so the deletion succeeds, although the store may still apply the first one.
func TestRepeatedDeletionOfRootIsRecordedUntilItExpires(t *testing.T) {
	var failsDeletion atomic.Bool
	store, key := createBehindProxy(t, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method != http.MethodDelete || !failsDeletion.Swap(false) {
			return false
		}
		writer.WriteHeader(http.StatusGatewayTimeout)
		return true
	})
	ctx := t.Context()
	r, err := Open(ctx, store, key)
	require.NoError(t, err)
	mayLoseRoot := func(root ids.FileKey) bool {
		mayBeLost, err := (&Lock{repository: r}).MayLoseRoot(ctx, root)
		require.NoError(t, err)
		return mayBeLost
	}
	for root, isRepeated := range map[ids.FileKey]bool{{1}: false, {2}: true} {
		require.NoError(t, r.PutRootReference(ctx, root, ids.EnvelopeKey{}))
		failsDeletion.Store(isRepeated)
		require.NoError(t, r.RunRootDeletions(ctx, []ids.FileKey{root}, func(ctx context.Context) error { return r.DeleteRoot(ctx, root) }))
		require.NoError(t, r.DeleteExpiredRootDeletions(ctx))
		require.Equal(t, isRepeated, mayLoseRoot(root))
	}
	objectKey, err := r.findFirstKey(ctx, rootDeletionsPrefix, "")
	require.NoError(t, err)
	require.NoError(t, r.putJSON(ctx, objectKey, rootDeletion{time.Now().Add(-time.Second), ids.JoinFileKeys([]ids.FileKey{{2}})}))
	require.False(t, mayLoseRoot(ids.FileKey{2}))
	require.NoError(t, r.DeleteExpiredRootDeletions(ctx))
	require.True(t, IsMissingObject(r.verifyName(ctx, objectKey)))
}

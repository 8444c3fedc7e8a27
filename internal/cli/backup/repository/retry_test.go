package repository

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
)

var errSlowDown = minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}

// throttledListingStore fails each listing after its first object, if there is a second.
type throttledListingStore struct{ objectstore.Store }

func (s throttledListingStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.Object, error] {
	return func(yield func(objectstore.Object, error) bool) {
		var failure error
		for object, err := range s.Store.List(ctx, prefix, startAfter) {
			if err = errors.Join(err, failure); !yield(object, err) || err != nil {
				return
			}
			failure = errSlowDown
		}
	}
}

func TestTransientFailuresAreRetriedUntilTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 30 * time.Second
		key, err := GenerateKey()
		require.NoError(t, err)
		store, ctx := objectstoretest.NewMemory(), t.Context()
		r := &Repository{store: throttledListingStore{store}, key: key, retryTimeout: timeout}
		require.NoError(t, errors.Join(r.putDescriptor(ctx), r.putBytes(ctx, "a/1", nil), r.putBytes(ctx, "a/2", nil), r.putBytes(ctx, "a/3", nil)))
		requests := map[string]func() error{
			"put":   func() error { return r.putBytes(ctx, "b", []byte("content")) },
			"get":   func() error { return r.verifyName(ctx, "a/1") },
			"erase": func() error { return r.eraseObjects(ctx, "b") },
			"list": func() error {
				var keys []string
				for objectKey, err := range r.listKeys(ctx, "a/", "") {
					if keys = append(keys, objectKey); err != nil {
						return err
					}
				}
				require.Equal(t, []string{"a/1", "a/2", "a/3"}, keys)
				return nil
			},
		}
		runWithFault := func(request func() error, failure error, duration time.Duration) (time.Duration, error) {
			startTime := time.Now()
			store.SetFault(func(context.Context, string, string) error {
				if time.Since(startTime) < duration {
					return failure
				}
				return nil
			})
			err := request()
			return time.Since(startTime), err
		}
		for name, request := range requests {
			_, err := runWithFault(request, errSlowDown, timeout-time.Second)
			require.NoError(t, err, name)
			elapsed, err := runWithFault(request, errSlowDown, time.Hour)
			require.ErrorIs(t, err, ErrStore, name)
			require.Less(t, elapsed, timeout+15*time.Second, name)
			elapsed, err = runWithFault(request, minio.ErrorResponse{StatusCode: http.StatusForbidden, Code: "AccessDenied"}, time.Hour)
			require.ErrorIs(t, err, ErrStore, name)
			require.Less(t, elapsed, 5*time.Second, name)
		}
	})
}

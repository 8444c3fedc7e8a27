package repository

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore/objectstoretest"
)

func TestOnlyUnlockEndsLockOfKilledProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, err := GenerateKey()
		require.NoError(t, err)
		r, ctx := &Repository{store: objectstoretest.NewMemory(), key: key}, t.Context()
		for range 2 {
			_, err = r.LockShared(ctx, 0)
			require.NoError(t, err)
		}
		time.Sleep(1000 * time.Hour)
		_, err = r.LockExclusive(ctx, time.Minute)
		require.ErrorContains(t, err, "on host")
		deleted, err := r.DeleteLocks(ctx)
		require.NoError(t, err)
		require.Len(t, deleted, 2)

		exclusive, err := r.LockExclusive(ctx, 0)
		require.NoError(t, err)
		_, err = r.LockExclusive(ctx, time.Minute)
		require.ErrorContains(t, err, exclusive.objectKey)
		_, err = r.LockShared(ctx, time.Minute)
		require.ErrorContains(t, err, exclusive.objectKey)
		require.NoError(t, exclusive.Release(ctx))
		deleted, err = r.DeleteLocks(ctx)
		require.NoError(t, err)
		require.Empty(t, deleted)
	})
}

func TestOutageOfStoreLeavesNoLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, err := GenerateKey()
		require.NoError(t, err)
		store := objectstoretest.NewMemory()
		r := &Repository{store: store, key: key}
		for _, fault := range []objectstoretest.Fault{func(context.Context, string, string) error { return errors.New("connection refused") }, nil} {
			store.SetFault(nil)
			lock, err := r.LockShared(t.Context(), 0)
			require.NoError(t, err)
			store.SetFault(fault)
			require.Equal(t, fault == nil, lock.Release(t.Context()) == nil)
		}
		require.Empty(t, store.CopyObjects())
	})
}

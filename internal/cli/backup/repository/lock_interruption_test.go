package repository

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore/objectstoretest"
)

func TestInterruptionEndsRetriesOfLockRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interruptionDelay = 10 * time.Minute
		key, err := GenerateKey()
		require.NoError(t, err)
		store, startTime := objectstoretest.NewMemory(), time.Now()
		store.SetFault(func(context.Context, string, string) error { return errSlowDown })
		ctx, cancel := context.WithTimeout(t.Context(), interruptionDelay)
		defer cancel()
		_, err = (&Repository{store: store, key: key, retryTimeout: time.Hour}).LockShared(ctx, 0)
		require.Error(t, err)
		require.WithinRange(t, time.Now(), startTime.Add(interruptionDelay), startTime.Add(interruptionDelay+2*lockRequestTimeout))
	})
}

package injector

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedMutexExcludesLockUntilTheLastSharedUnlock(t *testing.T) {
	var mutex sharedMutex
	mutex.lockShared()
	mutex.lockShared()
	mutex.unlockShared()
	require.False(t, mutex.TryLock(), "TryLock with sharedCount 1")
	mutex.unlockShared()
	require.True(t, mutex.TryLock(), "TryLock with sharedCount 0")
}

package quarantine

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/multiraft"
)

// injectReadErrors fails the reads of all files but the descriptions, until isRepaired is set.
func injectReadErrors(fileSystem vfs.FS) (_ vfs.FS, isRepaired *atomic.Bool) {
	isRepaired = new(atomic.Bool)
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		if isRead && !isRepaired.Load() && !strings.HasSuffix(operation.Path, descriptionFileName) {
			return syscall.EIO
		}
		return nil
	})), isRepaired
}

func TestDiskIsDescribedAgainAfterReadErrors(t *testing.T) {
	memory := vfs.NewMem()
	db, err := multiraft.OpenDB(memory, "/data/records", multiraft.DefaultCacheBytes)
	require.NoError(t, err)
	writeReplica(t, db, 0)
	require.NoError(t, db.Flush())
	writeReplica(t, db, 1)
	require.NoError(t, db.Close())
	failing, isRepaired := injectReadErrors(memory)
	store := openStore(t, failing)
	require.NoError(t, store.PrepareDisk(DamagedDisk{DBDirectory: "/data/records", LogPath: "/data/commit.log"}))
	require.NoError(t, store.MoveDisk("/data/records", func(uint64) error { return nil }))
	require.NoError(t, store.RetryFailedReads())
	require.Empty(t, store.ListReplicas())
	require.True(t, store.HasFailedReads())

	isRepaired.Store(true)
	restarted := openStore(t, memory)
	require.NoError(t, store.RetryFailedReads())
	for _, repaired := range []*Store{restarted, store} {
		require.False(t, repaired.HasFailedReads())
		require.NoError(t, repaired.ReleaseUnreadableDisks())
		require.Len(t, repaired.ListReplicas(), 2)
		for _, replica := range repaired.ListReplicas() {
			requireContent(t, repaired, replica)
		}
	}
}

func TestReadThatFailedCannotReleaseARepairedReplica(t *testing.T) {
	_, memory := newFilledStore(t)
	failing, isRepaired := injectReadErrors(memory)
	store := openStore(t, failing)
	unread := store.ListReplicas()[0]
	reader, err := store.OpenReplica(unread)
	require.NoError(t, err)
	_, err = reader.Get([]byte("key"))
	require.Error(t, err)
	require.NoError(t, reader.Close())
	require.True(t, store.HasFailedReads())

	isRepaired.Store(true)
	require.NoError(t, store.RetryFailedReads())
	require.NoError(t, store.ReleaseReplica(unread))
	require.Len(t, store.ListReplicas(), 2)
	require.NotContains(t, store.ListReplicas(), unread)
	requireContent(t, store, store.ListReplicas()[0])
}

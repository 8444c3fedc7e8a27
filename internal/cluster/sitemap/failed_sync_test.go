package sitemap

import (
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/multiraft"
)

// A follower has no caller to which it could return the error of installMap.
func TestFailedSyncOfTheMapEndsTheProcess(t *testing.T) {
	const childVariable = "SITEMAP_TEST_FAILS_FSYNC"
	if os.Getenv(childVariable) != "" {
		var isFailing atomic.Bool
		db, err := multiraft.OpenDB(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
				return errorfs.ErrInjected
			}
			return nil
		})), "records", multiraft.DefaultCacheBytes)
		require.NoError(t, err)
		opened, err := openCache(db, &Identity{Node: 1, ShardCount: testShardCount}, func() {})
		require.NoError(t, err)
		isFailing.Store(true)
		t.Fatalf("installMap returned %v", opened.installMap(newTestMap()))
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$") //nolint:gosec // This test binary.
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.ErrorContains(t, err, "exit status 1")
	require.Regexp(t, "the node stops.*injected error", string(output))
	require.NotContains(t, string(output), "installMap returned")
}

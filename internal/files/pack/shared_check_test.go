package pack

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each parallel signer of an envelope verifies all of its documents.
func TestConcurrentChecksOfASmallFileShareOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkCount = 100
		var isCounting atomic.Bool
		var readCount atomic.Int64
		s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isCounting.Load() && operation.Kind == errorfs.OpFileReadAt {
				readCount.Add(1)
				time.Sleep(time.Millisecond) // All checks overlap.
			}
			return nil
		})), testDirectory, defaultLimits)
		file := storeNewFiles(t, s, 1, 400_000)[0]
		requireFiles(t, s, file)
		isCounting.Store(true)
		var checks sync.WaitGroup
		for range checkCount {
			checks.Go(func() {
				_, err := s.Verify(file.key)
				assert.NoError(t, err)
			})
		}
		checks.Wait()
		isCounting.Store(false)
		require.Less(t, readCount.Load(), int64(checkCount/10), "each check reads the file")
	})
}

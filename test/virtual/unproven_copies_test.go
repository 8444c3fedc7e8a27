package virtual

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

// Each site repairs the files from one copy, so only a reference proves them. The purges sweep the duration of a create at a delayed node.
func TestCreateThatPinsUnprovenCopiesDoesNotFollowA404(t *testing.T) {
	const fileCount, purgeInterval = 100, 50 * time.Millisecond
	runArchiverTest(t, func(t *testing.T, archiver *archiverFixture) {
		f := evictionFixture{archiver}
		for range fileCount {
			file := history.NewFile(scenario.SmallFileSize)
			f.files, f.envelopeIDs = append(f.files, file), append(f.envelopeIDs, f.finishEnvelope(file))
		}
		f.WaitUntilHealthy()
		time.Sleep(time.Second) // The grace period ends.
		f.InjectFaults("stop a", "stop b")
		for _, node := range []string{"a1", "a3", "b1", "b3"} {
			require.NoError(t, f.Virtual.AccessDisks(node, func(disk vfs.FS) error { return disk.RemoveAll(virtualcluster.DataDirectory + "/files") }))
		}
		f.InjectFaults("start a", "start b")
		f.WaitUntilHealthy()
		// Node a3, which purges and downloads, is not delayed.
		f.InjectFaults("delay a1 a2 250ms")
		time.Sleep(3 * time.Second)

		var creates, downloads [fileCount]*history.Operation
		var running sync.WaitGroup
		for index, file := range f.files {
			running.Go(func() { creates[index] = f.SendOnce("a2", f.newReference(file)) })
			running.Go(func() {
				time.Sleep(time.Duration(index) * purgeInterval)
				f.SendOnce("a3", f.NewPurge(f.envelopeIDs[index]))
				downloads[index] = f.SendOnce("a3", f.NewDownload(file))
			})
		}
		running.Wait()
		for index, create := range creates {
			require.False(t, create.IsSuccess() && downloads[index].Status == http.StatusNotFound, "a create has named the file after its 404: %s", create)
		}
		require.Equal(t, http.StatusUnprocessableEntity, creates[0].Status, "the first purge must precede its create")
		require.Equal(t, http.StatusCreated, creates[fileCount-1].Status, "the last purge must follow its create")
		f.InjectFaults("heal")
	}, withOneShard, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = time.Second, time.Hour
	})
}

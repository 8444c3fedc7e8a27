package cleanup

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) flipFirstByte(node string, file testFile) {
	f.t.Helper()
	for path, offset := range f.findOnDisk(node, file) {
		pack, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(f.t, err)
		_, err = pack.WriteAt([]byte{^file.data[0]}, int64(offset))
		require.NoError(f.t, err)
		require.NoError(f.t, pack.Close())
	}
}

// TestScrubRepairsDamage sends no request for the damaged files, so only the scrub can find them.
func TestScrubRepairsDamage(t *testing.T) {
	f := startFixture(t, time.Hour)
	onOneNode, onAllNodes, large := newTestFile(4<<10), newTestFile(4<<10), newTestFile(1<<20+1)
	files := []testFile{onOneNode, onAllNodes, large}
	f.mustCreateEnvelope("a", files...)
	f.waitForCopies(true, files...)

	f.flipFirstByte("a1", onOneNode)
	for _, node := range []string{"a1", "a2", "a3"} {
		f.flipFirstByte(node, onAllNodes)
		f.flipFirstByte(node, large)
	}
	startTime := time.Now()
	f.waitForCopies(true, files...)
	t.Logf("bit rot was repaired after %s", time.Since(startTime))

	for path := range f.findOnDisk("b1", onOneNode) {
		require.NoError(t, os.Remove(path))
	}
	for path, offset := range f.findOnDisk("b2", onOneNode) {
		require.NoError(t, os.Truncate(path, int64(offset)))
	}
	startTime = time.Now()
	f.waitForCopies(true, files...)
	t.Logf("a missing and a truncated pack were repaired after %s", time.Since(startTime))
	f.WaitUntilHealthy()
	f.requireServedAlone(files...)
}

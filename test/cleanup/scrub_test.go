package cleanup

import (
	"errors"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// damageCopies searches again if a compaction has removed a pack since the search.
func (f *fixture) damageCopies(node string, file testFile, damage func(path string, offset int64) error) {
	f.t.Helper()
	for path, offset := range f.findOnDisk(node, file) {
		err := damage(path, int64(offset))
		if errors.Is(err, fs.ErrNotExist) {
			f.damageCopies(node, file, damage)
			return
		}
		require.NoError(f.t, err)
	}
}

func (f *fixture) flipFirstByte(node string, file testFile) {
	f.t.Helper()
	f.damageCopies(node, file, func(path string, offset int64) error {
		pack, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = pack.WriteAt([]byte{^file.data[0]}, offset)
		return errors.Join(err, pack.Close())
	})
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

	f.damageCopies("b1", onOneNode, func(path string, _ int64) error { return os.Remove(path) })
	f.damageCopies("b2", onOneNode, os.Truncate)
	startTime = time.Now()
	f.waitForCopies(true, files...)
	t.Logf("a missing and a truncated pack were repaired after %s", time.Since(startTime))
	f.WaitUntilHealthy()
	f.requireServedAlone(files...)
}

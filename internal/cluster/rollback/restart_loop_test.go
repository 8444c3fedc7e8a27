package rollback

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// failStarts publishes 2 * maxAncestorCount runs on disk that each make writeCount writes, and returns the disk.
func (w *world) failStarts(disk diskImage, writeCount uint64) diskImage {
	for range 2 * maxAncestorCount {
		stored := &History{}
		require.NoError(w.t, stored.UnmarshalVT(disk.history))
		w.clock += 1000
		w.history, w.counter = startRun(stored, disk.storeID, disk.counter, w.clock), disk.counter
		w.writeDisk(writeCount)
		disk = w.killNode()
	}
	return disk
}

func TestVerdictAfterARestartLoop(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*world) diskImage
		expected Verdict
	}{
		"starts without writes": {func(w *world) diskImage { return w.failStarts(w.killNode(), 0) }, Compared},
		"starts with writes":    {func(w *world) diskImage { return w.failStarts(w.killNode(), 1) }, Behind},
		"lost run among the dropped ones": {func(w *world) diskImage {
			copied := w.killNode()
			w.startOn(copied)
			w.cutAll()
			defer clear(w.isCut)
			return w.failStarts(copied, 0)
		}, Behind},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.startOn(test.prepare(w))
			verdict, _ := w.writeDisk(1)
			require.Equal(t, test.expected.String(), verdict.String())
			require.Len(t, w.history.Ancestors, maxAncestorCount)
		})
	}
}

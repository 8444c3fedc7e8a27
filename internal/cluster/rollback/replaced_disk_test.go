package rollback

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// judgeReplacedDisk publishes to all observers that are not cut.
func (w *world) judgeReplacedDisk() Verdict {
	observerReports := map[ids.NodeID]observerReport{}
	for node, observer := range w.observers {
		given := observerReport{isFollower: true}
		if !w.isCut[node] {
			given.answer = observer.recordPublication(&Publication{Own: w.history.newObservation(self, w.counter), ReplacedStoreId: w.history.Replaced.StoreId})
			w.history.compareAnswer(given.answer)
		}
		observerReports[node] = given
	}
	return decideReplacedVerdict(w.history, ids.SiteA, maps.All(observerReports))
}

func TestReplacedDiskIsJudgedAfterItsReset(t *testing.T) {
	const resetStoreID = 3
	for expected, prepareDisk := range map[Verdict]func(*world) diskImage{
		Compared: (*world).killNode,
		Behind:   (*world).rollBack,
		Unknown: func(w *world) diskImage {
			w.wipeObservers(peerNodes...)
			w.wipeObservers(ids.Witness)
			return w.killNode()
		},
	} {
		w := newWorld(t)
		returned := prepareDisk(w)
		w.startOn(diskImage{storeID: emptyStoreID})
		w.cutAll()
		w.startOn(returned)
		w.startOn(diskImage{history: w.copyDisk().history, storeID: resetStoreID})
		require.Equal(t, Unknown, w.judgeReplacedDisk())
		w.startOn(w.killNode())
		clear(w.isCut)
		require.Equal(t, expected, w.judgeReplacedDisk())
	}
}

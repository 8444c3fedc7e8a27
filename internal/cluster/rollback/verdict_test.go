package rollback

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

const realStoreID, emptyStoreID = 1, 2

var (
	siteNodes = listNodes(ids.SiteA, 5)
	peerNodes = listNodes(ids.SiteB, 3)
	self      = siteNodes[0]
)

func listNodes(site ids.Site, count uint16) (nodes []ids.NodeID) {
	for index := range count {
		nodes = append(nodes, ids.NewNodeID(site, index+1))
	}
	return nodes
}

type diskImage struct {
	history          []byte
	storeID, counter uint64
}

// world runs the rules of node a1 against real Observers, without I/O.
type world struct {
	t                    *testing.T
	history              *History
	counter, clock       uint64
	observers            map[ids.NodeID]*Observer
	isCut                map[ids.NodeID]bool
	isWitnessUnconfirmed bool
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, observers: map[ids.NodeID]*Observer{}, isCut: map[ids.NodeID]bool{}}
	w.wipeObservers(siteNodes[1:]...)
	w.wipeObservers(peerNodes...)
	w.wipeObservers(ids.Witness)
	w.startOn(diskImage{storeID: realStoreID})
	w.markChecked()
	return w
}

func (w *world) startObserver(node ids.NodeID, snapshot []byte) {
	var err error
	w.observers[node], err = NewObserver(snapshot)
	require.NoError(w.t, err)
}

func (w *world) wipeObservers(nodes ...ids.NodeID) {
	for _, node := range nodes {
		w.startObserver(node, nil)
	}
}

func (w *world) cutAll() {
	for node := range w.observers {
		w.isCut[node] = true
	}
}

func (w *world) copyDisk() diskImage {
	return diskImage{encodeMessage(w.history), w.history.StoreId, w.counter}
}

// killNode returns the disk.
func (w *world) killNode() diskImage {
	for node, observer := range w.observers {
		if !w.isCut[node] {
			observer.handleEvent(self, transport.EventExited)
		}
	}
	return w.copyDisk()
}

func (w *world) startOn(disk diskImage) {
	stored := &History{}
	require.NoError(w.t, stored.UnmarshalVT(disk.history))
	w.clock += 1000
	w.history, w.counter = startRun(stored, disk.storeID, disk.counter, w.clock), disk.counter
	w.writeDisk(1)
}

func (w *world) markChecked() {
	w.history.markChecked()
	w.history.IsKnownToPeer, w.history.IsKnownToWitness = true, true
	w.writeDisk(1)
}

// writeDisk raises the counter, publishes it, and returns the result of decideVerdict.
func (w *world) writeDisk(writeCount uint64) (Verdict, bool) {
	w.counter += writeCount
	observerReports := map[ids.NodeID]observerReport{}
	for node, observer := range w.observers {
		given := observerReport{isFollower: true}
		if !w.isCut[node] {
			given.answer = observer.recordPublication(&Publication{Own: w.history.newObservation(self, w.counter)})
			given.answer.IsUnconfirmed = node == ids.Witness && w.isWitnessUnconfirmed
			w.history.compareAnswer(given.answer)
		}
		observerReports[node] = given
	}
	return decideVerdict(w.history, ids.SiteA, maps.All(observerReports))
}

// rollBack returns a copy that lacks one write, after the node was killed.
func (w *world) rollBack() diskImage {
	copied := w.copyDisk()
	w.writeDisk(1)
	w.killNode()
	return copied
}

func TestVerdicts(t *testing.T) {
	tests := map[string]struct {
		// prepare returns the disk of the last start.
		prepare        func(*world) diskImage
		expected       Verdict
		isProvenBySite bool
	}{
		"restart": {(*world).killNode, Current, true},
		"restart beside one dead node": {func(w *world) diskImage {
			w.isCut[siteNodes[1]] = true
			return w.killNode()
		}, Current, true},
		"restart beside two dead nodes": {func(w *world) diskImage {
			w.isCut[siteNodes[1]], w.isCut[siteNodes[2]] = true, true
			return w.killNode()
		}, Current, false},
		"power loss": {(*world).copyDisk, Compared, false},
		"old copy":   {(*world).rollBack, Behind, false},
		"copy taken just after a cut": {func(w *world) diskImage {
			w.cutAll()
			defer clear(w.isCut)
			return w.rollBack()
		}, Compared, false},
		"power loss without the witness": {func(w *world) diskImage {
			w.history.IsWitnessSilent = true
			return w.copyDisk()
		}, Compared, false},
		"power loss without the peer": {func(w *world) diskImage {
			w.wipeObservers(peerNodes...)
			return w.copyDisk()
		}, ComparedByWitness, false},
		"power loss without the witness and the peer, and a restart": {func(w *world) diskImage {
			w.history.IsWitnessSilent = true
			w.wipeObservers(peerNodes...)
			w.startOn(w.copyDisk())
			return w.killNode()
		}, Stale, false},
		"observers have restarted": {func(w *world) diskImage {
			disk := w.killNode()
			for node, observer := range w.observers {
				w.startObserver(node, observer.TakeSnapshot())
			}
			return disk
		}, Compared, false},
		"old copy overtakes the evidence while cut off": {func(w *world) diskImage {
			disk := w.rollBack()
			w.cutAll()
			defer clear(w.isCut)
			w.startOn(disk)
			w.writeDisk(100)
			return w.killNode()
		}, Behind, false},
		"old copy after a run on an empty directory": {func(w *world) diskImage {
			disk := w.rollBack()
			w.startOn(diskImage{storeID: emptyStoreID})
			w.markChecked()
			return disk
		}, Behind, false},
		"intact disk after writes to another": {func(w *world) diskImage {
			disk := w.killNode()
			w.startOn(diskImage{storeID: emptyStoreID})
			require.False(w.t, w.history.IsBehind)
			return disk
		}, Behind, false},
		"intact disk after a run without writes on another": {func(w *world) diskImage {
			disk := w.killNode()
			w.history, w.counter = startRun(nil, emptyStoreID, 0, w.clock+1), 0
			w.writeDisk(0)
			return disk
		}, Current, true},
		"conviction outlives its evidence": {func(w *world) diskImage {
			w.startOn(w.rollBack())
			w.cutAll()
			return w.killNode()
		}, Behind, false},
		"restart after a recovery with the clock set back": {func(w *world) diskImage {
			copied := w.killNode()
			w.clock = 1 << 40
			w.startOn(copied)
			w.clock = 0
			w.startOn(copied)
			require.True(w.t, w.history.IsBehind)
			w.markChecked()
			return w.killNode()
		}, Current, true},
		"abandoned disk with a higher counter returns": {func(w *world) diskImage {
			copied := w.copyDisk()
			w.writeDisk(100)
			abandoned := w.killNode()
			w.startOn(copied)
			w.markChecked()
			return abandoned
		}, Behind, false},
		"wiped peer and unconfirmed witness": {func(w *world) diskImage {
			w.wipeObservers(peerNodes...)
			w.isWitnessUnconfirmed = true
			return w.copyDisk()
		}, Unknown, false},
		"unconfirmed witness convicts": {func(w *world) diskImage {
			disk := w.rollBack()
			w.cutAll()
			w.isCut[ids.Witness], w.isWitnessUnconfirmed = false, true
			return disk
		}, Behind, false},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.startOn(test.prepare(w))
			verdict, isProvenBySite := w.writeDisk(1)
			require.Equal(t, test.expected.String(), verdict.String())
			require.Equal(t, test.isProvenBySite, isProvenBySite)
		})
	}
}

func TestUnmountedDiskIsNoOldCopy(t *testing.T) {
	w := newWorld(t)
	unmounted := w.killNode()
	w.startOn(diskImage{storeID: emptyStoreID})
	w.startOn(unmounted)
	require.True(t, w.history.IsBehind)
	require.False(t, w.history.IsOldCopy)
	w.startOn(w.rollBack())
	require.True(t, w.history.IsOldCopy)
}

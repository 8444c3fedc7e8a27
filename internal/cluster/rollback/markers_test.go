package rollback

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

const markerProcessID = 1

// sendMarker returns the echo of a publication with marker.
func sendMarker(observer *Observer, marker *Marker) *Marker {
	return observer.recordPublication(&Publication{Own: &Observation{Node: uint32(self), StoreId: realStoreID, Run: 1, Counter: 1}, Marker: marker}).EchoedMarker
}

func loadTestObserver(t *testing.T, snapshot []byte) *Observer {
	observer, err := NewObserver(snapshot)
	require.NoError(t, err)
	return observer
}

func TestMarkerDetectsARestoreDespiteLostRepliesAndAnObserverRestart(t *testing.T) {
	for _, lostPublicationCount := range []int{1, 2, 10} {
		observer, markers := loadTestObserver(t, nil), sentMarkers{}
		exchangeMarker := func() bool {
			return markers.compareEcho(ids.Witness, sendMarker(observer, markers.getMarker(ids.Witness, self, markerProcessID)), markerProcessID)
		}
		require.False(t, exchangeMarker())
		snapshot := maps.Clone(markers)
		for range lostPublicationCount {
			require.False(t, exchangeMarker())
		}
		observer, markers = loadTestObserver(t, observer.TakeSnapshot()), snapshot
		for range 20 {
			sendMarker(observer, markers.getMarker(ids.Witness, self, markerProcessID))
		}
		require.True(t, exchangeMarker(), "lostPublicationCount %d", lostPublicationCount)
	}
}

func TestMarkerReportsNoRestoreUnderReorderingRestartsAndObserverRollbacks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	observer, markers, processID := loadTestObserver(t, nil), sentMarkers{}, uint64(markerProcessID)
	var requests, replies []*Marker
	var snapshot []byte
	var maxSequenceNumber uint64
	// A message stays in its queue, so it can be lost, late or repeated.
	selectRecent := func(queue []*Marker) *Marker { return queue[len(queue)-1-random.IntN(min(len(queue), 8))] }
	for range 20000 {
		switch choice := random.IntN(300); {
		case choice == 0:
			markers, processID = sentMarkers{}, processID+1
		case choice == 1:
			snapshot = observer.TakeSnapshot()
		case choice == 2:
			observer = loadTestObserver(t, slices.Clone(snapshot))
		case choice < 100 || len(requests) == 0:
			requests = append(requests, markers.getMarker(ids.Witness, self, processID))
		case choice < 200 || len(replies) == 0:
			replies = append(replies, sendMarker(observer, selectRecent(requests)))
		default:
			require.False(t, markers.compareEcho(ids.Witness, selectRecent(replies), processID))
			maxSequenceNumber = max(maxSequenceNumber, markers[ids.Witness].GetSequenceNumber())
		}
	}
	require.Greater(t, maxSequenceNumber, uint64(10))
}

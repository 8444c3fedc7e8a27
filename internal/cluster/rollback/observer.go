package rollback

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// methodPublish takes a Publication and returns an Answer.
const methodPublish = transport.MethodRollbackPublish

// SaveInterval is the least time between two saves of an Observer.
const SaveInterval = 500 * time.Millisecond

type diskKey struct {
	node    ids.NodeID
	storeID uint64
}

func (o *Observation) getDiskKey() diskKey { return diskKey{ids.NodeID(o.Node), o.StoreId} }

// copyCounters returns the part of o that is stored and relayed.
func (o *Observation) copyCounters() *Observation {
	return &Observation{Node: o.Node, StoreId: o.StoreId, Run: o.Run, Counter: o.Counter, CheckedRun: o.CheckedRun, IsFinal: o.IsFinal}
}

// observedDisk holds the runs of a disk in ascending order, from the last checked one.
type observedDisk struct {
	runs []*Observation
	// version is the Observer's version after the last change of runs.
	version uint64
}

// Observer holds what one process has seen of the disks of others. It is safe for concurrent use.
type Observer struct {
	mutex sync.Mutex
	disks map[diskKey]*observedDisk
	// lastHeard holds the run in which each node last called this process.
	lastHeard map[ids.NodeID]*Observation
	// markers is saved with the next change of disks.
	markers receivedMarkers
	// version counts the changes of the stored fields.
	version, savedVersion uint64
}

// NewObserver starts from a result of TakeSnapshot, or from nil.
func NewObserver(snapshot []byte) (*Observer, error) {
	var stored StoredObservations
	if err := stored.UnmarshalVT(snapshot); err != nil {
		return nil, fmt.Errorf("decode the observed disk counters: %w", err)
	}
	o := &Observer{disks: map[diskKey]*observedDisk{}, lastHeard: map[ids.NodeID]*Observation{}, markers: receivedMarkers{}}
	for _, seen := range stored.Observations {
		o.mergeObservation(seen)
	}
	for _, marker := range stored.Markers {
		o.markers.recordMarker(marker)
	}
	o.savedVersion = o.version
	return o, nil
}

// ServeAsWitness answers the nodes' publications. While isConfirmed is false, the answers can only convict.
func (o *Observer) ServeAsWitness(network *transport.Transport, isConfirmed func() bool) {
	network.SetEventObserver(o.handleEvent)
	o.servePublications(network, func(_ ids.NodeID, _ *Publication, answer *Answer) { answer.IsUnconfirmed = !isConfirmed() })
}

func (o *Observer) servePublications(network *transport.Transport, completeAnswer func(ids.NodeID, *Publication, *Answer)) {
	network.Handle(methodPublish, transport.ScopeCluster, func(request *transport.Request) {
		publication := &Publication{}
		if err := publication.UnmarshalVT(request.Payload); err != nil || publication.Own.GetNode() != uint32(request.From) {
			request.Fail(fmt.Errorf("%d bytes are not a publication of node %s", len(request.Payload), request.From))
			return
		}
		answer := o.recordPublication(publication)
		completeAnswer(request.From, publication, answer)
		request.Answer(answer.MarshalVT())
	})
}

func (o *Observer) recordPublication(publication *Publication) *Answer {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, seen := range publication.Relayed {
		o.mergeObservation(seen)
	}
	key, answer := publication.Own.getDiskKey(), &Answer{EchoedMarker: o.markers.recordMarker(publication.Marker)}
	if replaced := o.disks[diskKey{key.node, publication.ReplacedStoreId}]; replaced != nil {
		for _, seen := range replaced.runs {
			answer.ReplacedObservations = append(answer.ReplacedObservations, seen.copyCounters())
		}
	}
	if publication.Own.Counter == 0 && o.disks[key] == nil {
		// A node that restarts in a loop may have a new store id each time.
		delete(o.lastHeard, key.node)
		answer.PreviousRun = o.findLastRun(key.node)
		return answer
	}
	publication.Own.IsFinal = publication.IsFinal
	heard := o.mergeObservation(publication.Own)
	heard.IsFirstHand, heard.HasEnded, o.lastHeard[key.node] = true, publication.IsFinal, heard
	for _, seen := range o.disks[key].runs {
		copied := seen.copyCounters()
		copied.IsFirstHand, copied.HasEnded = seen.IsFirstHand, seen.HasEnded
		answer.Observations = append(answer.Observations, copied)
	}
	for otherKey, other := range o.disks {
		if otherKey.node == key.node && otherKey != key {
			answer.OtherDiskRun = max(answer.OtherDiskRun, other.runs[len(other.runs)-1].Run)
		}
	}
	return answer
}

// findLastRun returns a copy of the latest run of node on any disk, or nil.
func (o *Observer) findLastRun(node ids.NodeID) (last *Observation) {
	for key, disk := range o.disks {
		if seen := disk.runs[len(disk.runs)-1]; key.node == node && seen.Run > last.GetRun() {
			last = seen.copyCounters()
		}
	}
	return last
}

// mergeObservation returns the entry of the run.
func (o *Observer) mergeObservation(seen *Observation) *Observation {
	disk := o.disks[seen.getDiskKey()]
	if disk == nil {
		disk = &observedDisk{}
		o.disks[seen.getDiskKey()] = disk
	}
	index, isFound := slices.BinarySearchFunc(disk.runs, seen.Run, func(entry *Observation, run uint64) int { return cmp.Compare(entry.Run, run) })
	if !isFound {
		disk.runs = slices.Insert(disk.runs, index, seen.copyCounters())
	}
	entry := disk.runs[index]
	if !isFound || seen.Counter > entry.Counter || seen.CheckedRun > entry.CheckedRun || seen.IsFinal && !entry.IsFinal {
		entry.IsFinal = entry.IsFinal || seen.IsFinal
		entry.Counter, entry.CheckedRun = max(entry.Counter, seen.Counter), max(entry.CheckedRun, seen.CheckedRun)
		o.version++
		disk.version = o.version
	}
	for len(disk.runs) > 1 && disk.runs[1].Run <= entry.CheckedRun {
		disk.runs = disk.runs[1:]
	}
	return entry
}

func (o *Observer) handleEvent(node ids.NodeID, event transport.Event) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if heard := o.lastHeard[node]; heard != nil && event == transport.EventExited {
		heard.HasEnded = true
	}
}

// listChanges returns the runs of the disks of site that have changed since an earlier result's version.
func (o *Observer) listChanges(site ids.Site, sinceVersion uint64) (changed []*Observation, version uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.listChangesLocked(site, sinceVersion), o.version
}

func (o *Observer) listChangesLocked(site ids.Site, sinceVersion uint64) (changed []*Observation) {
	for key, disk := range o.disks {
		if key.node.GetSite() == site && disk.version > sinceVersion {
			for _, seen := range disk.runs {
				changed = append(changed, seen.copyCounters())
			}
		}
	}
	return changed
}

// HasUnsavedChanges reports whether anything has changed since the last TakeSnapshot.
func (o *Observer) HasUnsavedChanges() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.version != o.savedVersion
}

// TakeSnapshot encodes the state, which the caller must make durable.
func (o *Observer) TakeSnapshot() []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.savedVersion = o.version
	return encodeMessage(&StoredObservations{
		Observations: append(o.listChangesLocked(ids.SiteA, 0), o.listChangesLocked(ids.SiteB, 0)...), Markers: slices.Collect(maps.Values(o.markers)),
	})
}

// encodeMessage ignores the error of MarshalVT, which cannot fail for the messages of this package.
func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := message.MarshalVT()
	return encoded
}

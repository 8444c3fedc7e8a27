package rollback

import (
	"context"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/freshness"
)

// GetFreshnessSource keeps a node that was restored with its memory from completing a round. The query is a Marker, and the
// version is an Answer with its echo and with the observations of the sender's disks. It requires Start.
func (t *Tracker) GetFreshnessSource() freshness.Source {
	return freshness.Source{
		NewQuery: func(target ids.NodeID) []byte {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			return encodeMessage(t.markers.getMarker(target, t.self, t.processID))
		},
		GetVersion: t.observer.answerMarker,
		IsCurrent:  t.checkMemoryCurrent,
		CatchUp:    func(context.Context, ids.NodeID, []byte) error { return errMemoryRestored },
	}
}

// GetFreshnessSource is that of Tracker for a process that only answers rounds.
func (o *Observer) GetFreshnessSource() freshness.Source {
	return freshness.Source{GetVersion: o.answerMarker}
}

// ListPeerFollowers returns the nodes of the peer site that receive this node's counter, the most current first.
func (t *Tracker) ListPeerFollowers() (nodes []ids.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, l := range t.links[t.self.GetSite().GetPeer()] {
		nodes = append(nodes, l.node)
	}
	return nodes
}

// answerMarker returns an encoded Answer.
func (o *Observer) answerMarker(sender ids.NodeID, encodedMarker []byte) []byte {
	marker, answer := &Marker{}, &Answer{}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if marker.UnmarshalVT(encodedMarker) == nil && marker.Node == uint32(sender) {
		answer.EchoedMarker = o.markers.recordMarker(marker)
	}
	if heard := o.lastHeard[sender]; heard != nil {
		answer.Observations = []*Observation{heard.copyCounters()}
	}
	return encodeMessage(answer)
}

func (t *Tracker) checkMemoryCurrent(node ids.NodeID, encodedAnswer []byte) bool {
	answer := &Answer{}
	if answer.UnmarshalVT(encodedAnswer) != nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	answer.Observations = slices.DeleteFunc(answer.Observations, func(seen *Observation) bool { return seen.StoreId != t.history.StoreId })
	if t.isFollowedLocked(node, answer) && t.markMemoryRestoredLocked() {
		t.markHistoryChangedLocked()
	}
	return !t.isMemoryRestored
}

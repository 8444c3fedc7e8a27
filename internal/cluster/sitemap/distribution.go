package sitemap

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
)

// distributor sends each version of the map from the leader of the site map's group to all live nodes.
type distributor struct {
	*Manager
	deliveryMutex sync.Mutex
	deliveries    map[ids.NodeID]delivery
}

type delivery struct {
	installedVersion uint64
	isInFlight       bool
}

// distributeMap is the step of a loop. It does not wait for replies, so a slow node delays no other.
func (d *distributor) distributeMap(context.Context) time.Duration {
	if !d.isMapLeader.Load() {
		return noTimeout
	}
	current, timeout := d.cache.getMap(), noTimeout
	getPayload := sync.OnceValue(func() []byte { return encodeMessage(current.record) })
	for _, node := range current.GetNodes() {
		d.deliveryMutex.Lock()
		state := d.deliveries[node]
		isOutdated := node != d.self && d.isUp(node) && state.installedVersion < current.record.Version
		if isOutdated {
			timeout = d.getRetryDelay()
			d.deliveries[node] = delivery{isInFlight: true}
		}
		d.deliveryMutex.Unlock()
		if isOutdated && !state.isInFlight {
			d.pushMap(node, getPayload(), func(err error) { d.finishDelivery(node, current.record.Version, err) })
		}
	}
	return timeout
}

func (d *distributor) finishDelivery(node ids.NodeID, version uint64, err error) {
	d.deliveryMutex.Lock()
	defer d.deliveryMutex.Unlock()
	if err != nil {
		version = 0
	}
	d.deliveries[node] = delivery{installedVersion: version}
}

const mapPollInterval = time.Second

// newMapPoller returns the step of a loop that asks the live nodes in turn for a newer map. It serves a node that
// the leader of the site map's group cannot reach.
func (m *Manager) newMapPoller() func(context.Context) time.Duration {
	nodeIndex, nextPollTime := int(m.self.GetNumber()), time.Now().Add(mapPollInterval)
	return func(ctx context.Context) time.Duration {
		if delay := time.Until(nextPollTime); delay > 0 {
			return delay
		}
		nodeIndex, nextPollTime = nodeIndex+1, time.Now().Add(mapPollInterval)
		nodes := slices.DeleteFunc(slices.Clone(m.cache.getMap().GetNodes()), func(node ids.NodeID) bool { return node == m.self || !m.isUp(node) })
		if len(nodes) > 0 {
			replies, err := m.surveyNodes(ctx, []ids.NodeID{nodes[nodeIndex%len(nodes)]}, 0)
			if err = errors.Join(err, m.installNewestMap(ctx, replies)); err != nil {
				m.logger.Debug("the poll for a newer site map failed", "error", err)
			}
		}
		return mapPollInterval
	}
}

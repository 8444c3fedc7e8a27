package blob

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// methodListReplicas returns the receiver's replicaTable. It needs cluster version 5.
const methodListReplicas = transport.MethodBlobListReplicas

const replicaTableLifetime = 20 * time.Second

// replicaTable is indexed by ids.FileGroup.
type replicaTable [ids.FileGroupCount][replicaCount]ids.NodeID

// peerReplicaCache holds the placement of the peer site. It only selects routes, so it may be outdated.
type peerReplicaCache struct {
	*environment
	fetches rate.Sometimes
	table   atomic.Pointer[replicaTable]
}

func newPeerReplicaCache(shared *environment) *peerReplicaCache {
	return &peerReplicaCache{environment: shared, fetches: rate.Sometimes{Interval: replicaTableLifetime}}
}

// getReplicas does not block. It returns nil until partner has answered.
func (c *peerReplicaCache) getReplicas(partner ids.NodeID, group ids.FileGroup) []ids.NodeID {
	c.fetches.Do(func() {
		c.options.Transport.StartCall(partner, transport.ChannelBulk, methodListReplicas, replicaTableLifetime, func(reply []byte, _ error) {
			table := new(replicaTable)
			if _, err := binary.Decode(reply, binary.BigEndian, table); err == nil {
				c.table.Store(table)
			}
		})
	})
	if table := c.table.Load(); table != nil {
		return table[group][:]
	}
	return nil
}

func (e *environment) serveReplicaTable(context.Context, ids.NodeID, []byte) ([]byte, error) {
	table := new(replicaTable)
	for index, group := range e.options.GetPlacement().Groups {
		copy(table[index][:], group.Nodes)
	}
	return binary.Append(nil, binary.BigEndian, table)
}

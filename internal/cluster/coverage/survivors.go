package coverage

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/net/transport"
)

// methodListDetachNumbers takes a JSON array of shards, and returns a JSON object with the detach number of each.
const methodListDetachNumbers = transport.MethodCoverageListDetachNumbers

// replayTimeout allows a node to replay the logged commands of its replicas.
const replayTimeout = 5 * time.Second

// ServeDetachNumbers answers this site's queries. readDetachNumber returns 0 if the node has no replica of the shard.
func ServeDetachNumbers(endpoint *transport.Transport, readDetachNumber func(ids.Shard) uint64) {
	endpoint.Handle(methodListDetachNumbers, transport.ScopeSite, func(request *transport.Request) {
		var shards []ids.Shard
		if err := json.Unmarshal(request.Payload, &shards); err != nil {
			request.Fail(fmt.Errorf("decode the list of shards: %w", err))
			return
		}
		go func() {
			numbers := map[ids.Shard]uint64{}
			for _, shard := range shards {
				numbers[shard] = readDetachNumber(shard)
			}
			request.Answer(json.Marshal(numbers))
		}()
	})
}

// FindRebuildLevels is FindLevels for groups that have lost their majority. It also compares the replicas that
// survive on siteNodes with the peer's mirror, and returns no level unless all of siteNodes answer.
func FindRebuildLevels(ctx context.Context, endpoint *transport.Transport, siteNodes, peerNodes []ids.NodeID, shards []ids.Shard) map[ids.Shard]failover.CoverageLevel {
	detachNumbers, err := collectDetachNumbers(ctx, endpoint, siteNodes, shards)
	if err != nil {
		slog.Warn("cannot compare the surviving replicas with the peer site", "error", err)
		return nil
	}
	return compareWithPeer(ctx, endpoint, peerNodes, shards, detachNumbers)
}

// collectDetachNumbers returns the highest number of each shard on nodes.
func collectDetachNumbers(ctx context.Context, endpoint *transport.Transport, nodes []ids.NodeID, shards []ids.Shard) (map[ids.Shard]uint64, error) {
	query, err := json.Marshal(shards)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls errgroup.Group
	highest := map[ids.Shard]uint64{}
	for _, node := range nodes {
		calls.Go(func() error {
			var numbers map[ids.Shard]uint64
			reply, err := endpoint.Call(ctx, node, transport.ChannelRequest, methodListDetachNumbers, query)
			if err == nil {
				err = json.Unmarshal(reply, &numbers)
			}
			if err != nil {
				return fmt.Errorf("list the detach numbers of node %s: %w", node, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for shard, number := range numbers {
				highest[shard] = max(highest[shard], number)
			}
			return nil
		})
	}
	return highest, calls.Wait()
}

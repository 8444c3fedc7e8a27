// Package coverage finds out whether the peer site holds everything that this site may have acknowledged
// for a shard. It needs no local disk, so a site can ask before it gives up one that is missing.
package coverage

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/net/transport"
)

const (
	// methodListMirrors returns a JSON array of Mirror.
	methodListMirrors = transport.MethodCoverageListMirrors
	callTimeout       = time.Second
)

// AllowThroughFence must be called on every node, before Serve and FindLevels.
func AllowThroughFence(endpoint *transport.Transport) { endpoint.MarkRecoveryMethod(methodListMirrors) }

// Serve answers the peer site's queries. listMirrors describes this node's replicas that have a state.
func Serve(endpoint *transport.Transport, listMirrors func(context.Context) []failover.Mirror) {
	endpoint.Handle(methodListMirrors, transport.ScopeCluster, func(request *transport.Request) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
			defer cancel()
			request.Answer(json.Marshal(listMirrors(ctx)))
		}()
	})
}

// FindLevels asks the witness and peerNodes about shards. It waits for every node, since the first to answer may lag.
func FindLevels(ctx context.Context, endpoint *transport.Transport, peerNodes []ids.NodeID, shards []ids.Shard) map[ids.Shard]failover.CoverageLevel {
	return compareWithPeer(ctx, endpoint, peerNodes, shards, nil)
}

// QueryDeclaration reports whether the peer site has recorded, for each of shards, that this site is destroyed.
func QueryDeclaration(ctx context.Context, endpoint *transport.Transport, peerNodes []ids.NodeID, shards []ids.Shard) bool {
	return hasLevel(compareWithPeer(ctx, endpoint, peerNodes, shards, nil), shards, failover.CoverageDeclared)
}

func hasLevel(levels map[ids.Shard]failover.CoverageLevel, shards []ids.Shard, minimum failover.CoverageLevel) bool {
	return !slices.ContainsFunc(shards, func(shard ids.Shard) bool { return levels[shard] < minimum })
}

func compareWithPeer(ctx context.Context, endpoint *transport.Transport, peerNodes []ids.NodeID, shards []ids.Shard, detachNumbers map[ids.Shard]uint64) map[ids.Shard]failover.CoverageLevel {
	evidence, levels := CollectEvidence(ctx, endpoint, peerNodes, shards), map[ids.Shard]failover.CoverageLevel{}
	for shard := range evidence.Mirrors {
		levels[shard] = evidence.DecideLevel(endpoint.GetSelf().GetSite(), shard, detachNumbers[shard])
	}
	return levels
}

// CollectEvidence asks the witness and peerNodes about shards.
func CollectEvidence(ctx context.Context, endpoint *transport.Transport, peerNodes []ids.NodeID, shards []ids.Shard) failover.CoverageEvidence {
	replies := make(chan []byte, len(peerNodes))
	for _, node := range peerNodes {
		endpoint.StartCall(node, transport.ChannelRequest, methodListMirrors, callTimeout, func(payload []byte, _ error) { replies <- payload })
	}
	evidence := failover.CoverageEvidence{Grants: queryWitness(endpoint, shards), Mirrors: map[ids.Shard][]failover.Mirror{}}
	isUndeclared := func(shard ids.Shard) bool {
		return evidence.DecideLevel(endpoint.GetSelf().GetSite(), shard, 0) < failover.CoverageDeclared
	}
	for range peerNodes {
		var mirrors []failover.Mirror
		select {
		case payload := <-replies:
			if json.Unmarshal(payload, &mirrors) != nil {
				continue
			}
		case <-ctx.Done():
			return evidence
		}
		for _, mirror := range mirrors {
			if _, isRequested := evidence.Grants[mirror.Shard]; isRequested {
				evidence.Mirrors[mirror.Shard] = append(evidence.Mirrors[mirror.Shard], mirror)
			}
		}
		if !slices.ContainsFunc(shards, isUndeclared) {
			break
		}
	}
	return evidence
}

// queryWitness returns an entry for each of shards, which is nil if the query failed.
func queryWitness(endpoint *transport.Transport, shards []ids.Shard) map[ids.Shard]*failover.GrantState {
	var mutex sync.Mutex
	var queries sync.WaitGroup
	grants := map[ids.Shard]*failover.GrantState{}
	queries.Add(len(shards))
	for _, shard := range shards {
		witness.QueryGrants(endpoint, shard, func(state failover.GrantState, err error) {
			defer queries.Done()
			mutex.Lock()
			defer mutex.Unlock()
			if grants[shard] = nil; err == nil {
				grants[shard] = &state
			}
		})
	}
	queries.Wait()
	return grants
}

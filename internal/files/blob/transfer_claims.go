package blob

// The rows of a bulk send make many nodes of both sites transfer one file. Before a large file crosses, its sender or
// receiver therefore claims it at one node of the receiving site, and the others wait. A claim only saves bytes:
// it ends without progress, and a node that gets no answer transfers the file.

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// methodClaimTransfer takes a claimRequest. The reply is empty if the caller has the claim, and otherwise the holder's chunk count as a varint.
const methodClaimTransfer = transport.MethodBlobClaimTransfer

const (
	claimPollInterval = 100 * time.Millisecond
	claimCallTimeout  = time.Second
	// The holder may be slower than the link without being degraded. So one more live transfer starts after secondClaimDelay.
	secondClaimDelay = 2 * time.Second
	// A claim ends this long after its holder's last chunk. The pacer's floor is a chunk in 15 s.
	liveClaimLifetime, backlogClaimLifetime = 2 * time.Second, 20 * time.Second
)

// claimKey separates the backlog, for whose pace no request may wait.
type claimKey struct {
	File      ids.FileKey
	IsBacklog bool
	// IsSecond selects the claim of a node that has waited for secondClaimDelay.
	IsSecond bool
}

type claimRequest struct {
	Key claimKey
	// ID is random for each transfer.
	ID         uint64
	ChunkCount int64
	IsRelease  bool
}

type transferClaim struct {
	holder     ids.NodeID
	id         uint64
	chunkCount int64
	expiryTime time.Time
}

// transferClaimTable holds the claims that this node grants.
type transferClaimTable struct {
	mutex         sync.Mutex
	claims        map[claimKey]transferClaim
	nextSweepTime time.Time
}

// updateClaim returns the claim that holds after request, or the zero value. No healthy node waits for one that is degraded or down.
func (t *transferClaimTable) updateClaim(from ids.NodeID, request claimRequest, isHealthy func(ids.NodeID) bool, now time.Time) transferClaim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.After(t.nextSweepTime) {
		t.nextSweepTime = now.Add(backlogClaimLifetime)
		maps.DeleteFunc(t.claims, func(_ claimKey, claim transferClaim) bool { return now.After(claim.expiryTime) })
	}
	lifetime := liveClaimLifetime
	if request.Key.IsBacklog {
		lifetime = backlogClaimLifetime
	}
	switch held, isHeld := t.claims[request.Key]; {
	case request.IsRelease && held.id == request.ID:
		delete(t.claims, request.Key)
	case request.IsRelease:
	case !isHeld || held.id == request.ID || now.After(held.expiryTime) || !isHealthy(held.holder) && isHealthy(from):
		if t.claims == nil {
			t.claims = map[claimKey]transferClaim{}
		}
		t.claims[request.Key] = transferClaim{holder: from, id: request.ID, chunkCount: request.ChunkCount, expiryTime: now.Add(lifetime)}
	}
	return t.claims[request.Key]
}

func (e *environment) isHealthy(node ids.NodeID) bool { return e.isUp(node) && !e.isDegraded(node) }

func (e *environment) handleClaim(request *transport.Request) {
	var decoded claimRequest
	if _, err := binary.Decode(request.Payload, binary.BigEndian, &decoded); err != nil {
		request.Fail(fmt.Errorf("claim of %d bytes: %w", len(request.Payload), err))
	} else if claim := e.transferClaims.updateClaim(request.From, decoded, e.isHealthy, time.Now()); claim.id == decoded.ID {
		request.Reply()
	} else {
		request.Reply(binary.AppendVarint(nil, claim.chunkCount))
	}
}

func (r claimRequest) encodeRequest() []byte {
	payload, _ := binary.Append(nil, binary.BigEndian, r) // The type has a fixed size.
	return payload
}

// claimedTransfer is one node's attempt to make a large file durable at the site of receivingNodes.
type claimedTransfer struct {
	key            claimKey
	receivingNodes []ids.NodeID
	// getChunkCount rises while transferFile advances, and reportChunks takes the progress of another node's transfer.
	getChunkCount func() int64
	reportChunks  func(chunkCount int64)
	// isDurable is asked after a wait for another node.
	isDurable    func() bool
	transferFile func() error
}

// selectClaimNode returns 0 if no claim is possible.
func (e *environment) selectClaimNode(file ids.FileKey, nodes []ids.NodeID) ids.NodeID {
	if !e.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return 0
	}
	nodes = slices.Sorted(slices.Values(nodes))
	for offset := range nodes {
		if node := nodes[(int(file.GetGroup())+offset)%len(nodes)]; e.isUp(node) {
			return node
		}
	}
	return 0
}

// runClaimedTransfer calls transferFile, unless another node's transfer makes the file durable first.
func (e *environment) runClaimedTransfer(ctx context.Context, t claimedTransfer) error {
	node, request := e.selectClaimNode(t.key.File, t.receivingNodes), claimRequest{Key: t.key, ID: rand.Uint64() | 1}
	if node == 0 {
		return t.transferFile()
	}
	sendRequest := func(request claimRequest) {
		// A lost message delays the other nodes until the claim ends.
		_ = e.options.Transport.Send(node, transport.ChannelRequest, methodClaimTransfer, request.encodeRequest())
	}
	hasWaited := e.waitForClaim(ctx, node, &request, t.reportChunks)
	defer sendRequest(claimRequest{Key: request.Key, ID: request.ID, IsRelease: true})
	if ctx.Err() != nil {
		return ctx.Err()
	} else if hasWaited && t.isDurable() {
		return nil
	}
	renewalCtx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	defer renewals.Wait()
	defer cancel()
	initialCount := t.getChunkCount()
	renewals.Go(func() {
		for clock.Sleep(renewalCtx, progressInterval) == nil {
			if chunkCount := t.getChunkCount() - initialCount; chunkCount > request.ChunkCount {
				request.ChunkCount = chunkCount
				sendRequest(request)
			}
		}
	})
	return t.transferFile()
}

// waitForClaim returns once request has the claim of its key, which it may change to the second, node has not answered, or ctx has ended.
func (e *environment) waitForClaim(ctx context.Context, node ids.NodeID, request *claimRequest, reportChunks func(int64)) (hasWaited bool) {
	previousCounts := map[claimKey]int64{}
	for startTime := time.Now(); ; hasWaited = true {
		callCtx, cancel := context.WithTimeout(ctx, claimCallTimeout)
		reply, err := e.options.Transport.Call(callCtx, node, transport.ChannelRequest, methodClaimTransfer, request.encodeRequest())
		if cancel(); err != nil || len(reply) == 0 || clock.Sleep(ctx, claimPollInterval) != nil {
			return hasWaited
		}
		chunkCount, _ := binary.Varint(reply)
		if increase := chunkCount - previousCounts[request.Key]; increase > 0 {
			reportChunks(increase)
		}
		previousCounts[request.Key] = chunkCount
		request.Key.IsSecond = !request.Key.IsSecond && !request.Key.IsBacklog && time.Since(startTime) >= secondClaimDelay
	}
}

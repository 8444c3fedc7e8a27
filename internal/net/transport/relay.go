package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// relayHeaderSize covers the target's id and the method, which precede the payload.
	relayHeaderSize  = 5
	relayCallTimeout = 2 * time.Second
	// relayHedgeDelay is the wait before another node is asked to relay a call as well.
	relayHedgeDelay = 200 * time.Millisecond
)

// Relay calls the nodes to which only other nodes have a route.
type Relay struct {
	Transport *Transport
	// Method carries the relayed calls.
	Method Method
	IsUp   func(ids.NodeID) bool
}

// ServeMethods relays calls of methods for other nodes. Their handlers must be idempotent, and must not use Request.From.
func (r Relay) ServeMethods(methods ...Method) {
	r.Transport.Handle(r.Method, ScopeSite, func(request *Request) {
		go func() { request.Answer(r.forwardCall(methods, request.Payload)) }()
	})
}

func (r Relay) forwardCall(methods []Method, payload []byte) ([]byte, error) {
	if len(payload) < relayHeaderSize {
		return nil, fmt.Errorf("payload length %d is below %d", len(payload), relayHeaderSize)
	}
	target, method := ids.NodeID(binary.BigEndian.Uint32(payload)), Method(payload[relayHeaderSize-1])
	if !slices.Contains(methods, method) || !r.IsUp(target) {
		return nil, fmt.Errorf("node %s cannot relay method %#x to node %s", r.Transport.GetSelf(), method, target)
	}
	ctx, cancel := context.WithTimeout(context.Background(), relayCallTimeout)
	defer cancel()
	return r.Transport.Call(ctx, target, ChannelRequest, method, payload[relayHeaderSize:])
}

// CallDownNodes starts to call those of nodes that are down, through those that are up. waitForReplies returns the successful replies.
func (r Relay) CallDownNodes(ctx context.Context, nodes []ids.NodeID, method Method, payload []byte) (waitForReplies func() map[ids.NodeID][]byte) {
	var relays, targets []ids.NodeID
	for _, node := range nodes {
		switch {
		case node == r.Transport.GetSelf():
		case r.IsUp(node):
			relays = append(relays, node)
		default:
			targets = append(targets, node)
		}
	}
	replies := map[ids.NodeID][]byte{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, target := range targets {
		calls.Go(func() {
			if reply, isAnswered := r.CallNode(ctx, relays, target, method, payload); isAnswered {
				mutex.Lock()
				defer mutex.Unlock()
				replies[target] = reply
			}
		})
	}
	return func() map[ids.NodeID][]byte {
		calls.Wait()
		return replies
	}
}

// CallNode calls target, which may be at either site, through any of relays.
func (r Relay) CallNode(ctx context.Context, relays []ids.NodeID, target ids.NodeID, method Method, payload []byte) (reply []byte, isAnswered bool) {
	payload = slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(target)), []byte{byte(method)}, payload)
	type outcome struct {
		reply []byte
		err   error
	}
	outcomes := make(chan outcome, len(relays))
	for startedCount, failedCount := 0, 0; failedCount < len(relays) && ctx.Err() == nil; {
		if startedCount < len(relays) {
			r.Transport.StartCall(relays[startedCount], ChannelRequest, r.Method, relayCallTimeout, func(reply []byte, err error) { outcomes <- outcome{reply, err} }, payload)
			startedCount++
		}
		select {
		case result := <-outcomes:
			if result.err == nil {
				return result.reply, true
			}
			failedCount++
		case <-time.After(r.Transport.ExtendTimeout(relayHedgeDelay)):
		case <-ctx.Done():
		}
	}
	return nil, false
}

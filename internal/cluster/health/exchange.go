package health

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/net/transport"
)

const (
	// A ballot with votes is repeated every ballotInterval, and expires after maxBallotAge of the receiver's intervals.
	ballotInterval = time.Second
	maxBallotAge   = 4
	// sequenceMemory exceeds the delay of any message. After it, a voter that restarted with an earlier clock is heard again.
	sequenceMemory = 30 * time.Second
	// intermediaryCount is the number of nodes that act for a node which has lost a route.
	intermediaryCount = 2
)

// exchange distributes this node's ballot, and derives the verdicts from those of all nodes.
type exchange struct {
	*environment
	ballotAdded chan struct{}

	mutex sync.Mutex
	// ownVotes has an entry for each lost route.
	ownVotes []vote
	sequence int64
	// received keeps an expired ballot, without its votes.
	received map[ids.NodeID]*receivedBallot
}

type receivedBallot struct {
	ballot
	age         int
	receiveTime time.Time
}

func startExchange(shared *environment) *exchange {
	e := &exchange{
		environment: shared, ballotAdded: make(chan struct{}, 1), received: map[ids.NodeID]*receivedBallot{},
		sequence: time.Now().UnixMicro(),
	}
	e.Transport.Handle(methodBallot, transport.ScopeCluster, e.handleBallot)
	e.Transport.Handle(methodForwardBallot, transport.ScopeCluster, func(request *transport.Request) {
		e.sendToNodes(e.listOtherNodes(), methodBallot, request.Payload)
	})
	e.startTask(e.runIntervals)
	return e
}

// castVote lasts until withdraw is called.
func (e *exchange) castVote(reason nodehealth.Reason) (withdraw func()) {
	cast := vote{Reason: reason, StartTime: time.Now().UnixMicro()}
	e.changeVotes(func(votes []vote) []vote { return append(votes, cast) })
	return func() {
		e.changeVotes(func(votes []vote) []vote {
			return slices.DeleteFunc(votes, func(each vote) bool { return each == cast })
		})
	}
}

func (e *exchange) changeVotes(change func([]vote) []vote) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.ownVotes = change(e.ownVotes)
	e.sendBallotLocked()
	e.publishVerdictsLocked()
	syncutil.Notify(e.ballotAdded)
}

func (e *exchange) getOwnBallotLocked() ballot {
	own := ballot{Voter: e.self, Sequence: e.sequence}
	if len(e.ownVotes) > 0 {
		own.Vote = slices.MinFunc(e.ownVotes, compareVotes)
	}
	return own
}

// sendBallotLocked sends the ballot through nodes of both sites too, because this node may not reach one of them.
func (e *exchange) sendBallotLocked() {
	e.sequence++
	payload, _ := json.Marshal(e.getOwnBallotLocked()) // No field can fail.
	e.sendToNodes(e.listOtherNodes(), methodBallot, payload)
	for site := range ids.SiteWitness {
		e.sendToNodes(selectNodes(e.self, e.listHealthyNodes(site, e.self), intermediaryCount), methodForwardBallot, payload)
	}
}

// listOtherNodes includes the nodes that are down, since a node that has lost a route can seem so and must still learn the verdicts.
func (e *exchange) listOtherNodes() []ids.NodeID {
	nodes := slices.Clone(e.GetNodes(e.self.GetSite()))
	if !e.Liveness.IsPeerSiteGone() {
		nodes = append(nodes, e.GetNodes(e.self.GetSite().GetPeer())...)
	}
	return slices.DeleteFunc(nodes, func(node ids.NodeID) bool { return node == e.self })
}

func (e *exchange) sendToNodes(nodes []ids.NodeID, method transport.Method, payload []byte) {
	for _, node := range nodes {
		_ = e.Transport.Send(node, transport.ChannelControl, method, payload) // A lost ballot is repeated, or expires.
	}
}

func (e *exchange) handleBallot(request *transport.Request) {
	var decoded ballot
	if err := json.Unmarshal(request.Payload, &decoded); err != nil {
		slog.Warn("invalid health ballot", "node", request.From, "error", err)
		return
	}
	if decoded.Voter == e.self {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// A connection that resumes after a cut delivers ballots that others have overtaken.
	if known := e.received[decoded.Voter]; known != nil && decoded.Sequence <= known.Sequence && time.Since(known.receiveTime) < sequenceMemory {
		return
	}
	e.received[decoded.Voter] = &receivedBallot{ballot: decoded, receiveTime: time.Now()}
	e.publishVerdictsLocked()
	syncutil.Notify(e.ballotAdded)
}

func (e *exchange) publishVerdictsLocked() {
	ballots := []ballot{e.getOwnBallotLocked()}
	for _, each := range e.received {
		ballots = append(ballots, each.ballot)
	}
	reasons := computeVerdicts(e.GetNodes(ids.SiteA), ballots)
	maps.Copy(reasons, computeVerdicts(e.GetNodes(ids.SiteB), ballots))
	e.Nodes.SetDegradedNodes(reasons)
	for site := range ids.SiteWitness {
		e.Nodes.SetFullNodes(site, listFullNodes(e.GetNodes(site), ballots))
	}
}

// runIntervals has no timer while no node votes.
func (e *exchange) runIntervals(ctx context.Context) {
	for waitForNotification(ctx, e.ballotAdded) {
		for hasBallots := true; hasBallots && clock.Sleep(ctx, ballotInterval) == nil; {
			hasBallots = e.advanceInterval()
		}
	}
}

func (e *exchange) advanceInterval() (hasBallots bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, each := range e.received {
		if each.age++; each.age > maxBallotAge {
			each.Vote = vote{}
		}
		hasBallots = hasBallots || each.Vote != vote{}
	}
	if len(e.ownVotes) > 0 {
		e.sendBallotLocked()
	}
	e.publishVerdictsLocked()
	return hasBallots || len(e.ownVotes) > 0
}

// waitForNotification reports false if ctx has ended.
func waitForNotification(ctx context.Context, notifications <-chan struct{}) bool {
	select {
	case <-notifications:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

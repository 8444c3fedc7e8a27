package witness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cluster/freshness"
	"serafin.example/store/internal/cluster/rollback"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/net/transport"
)

const (
	// methodHeartbeat takes a HeartbeatRequest and returns a HeartbeatReply.
	methodHeartbeat = transport.MethodWitnessHeartbeat
	// methodQueryGrants takes a GrantQuery and returns a GrantQueryReply.
	methodQueryGrants = transport.MethodWitnessQueryGrants
	// methodQueryPresence takes a PresenceQuery and returns a Presence.
	methodQueryPresence = transport.MethodWitnessQueryPresence
	// methodConfirmDisk takes a ConfirmationRequest and returns a Confirmation.
	methodConfirmDisk = transport.MethodWitnessConfirmDisk
)

// maxWaitingReplyCount bounds the replies that wait for a stalled disk. It is 30 s of heartbeats of 100 nodes.
const maxWaitingReplyCount = 10_000

// ServerOptions configures the witness process.
type ServerOptions struct {
	Transport *transport.Transport
	FS        vfs.FS
	Directory string
	ClusterID string
	// Anchor, unless nil, records the counter of each saved state.
	Anchor *anchor.File
	// TrustsAnchorAfterReboot is the setting of that name in config.Cluster.
	TrustsAnchorAfterReboot bool
	// Nodes are the members of both sites at the start.
	Nodes []ids.NodeID
	// WatchNodes, unless nil, is called once with a function that replaces Nodes.
	WatchNodes func(setNodes func([]ids.NodeID))
	ShardCount int
	// ClockSource answers the outside rounds of the nodes.
	ClockSource freshness.Source
}

type waitingReply struct {
	request *transport.Request
	payload []byte
}

type server struct {
	// wakeWriter has capacity 1.
	wakeWriter chan struct{}
	observer   *rollback.Observer

	mutex          sync.Mutex
	arbiter        *arbiter
	durableCounter uint64
	waiting        []waitingReply
	isStopped      bool
}

// RunServer answers the nodes until ctx ends. It returns an error if the state cannot be read or saved.
func RunServer(ctx context.Context, options ServerOptions) (err error) {
	disk, err := openStore(options.FS, options.Directory, options.ClusterID)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.close()) }()
	saved, err := disk.loadState(options.ShardCount)
	if err != nil {
		return err
	}
	ledger := NewLedger(options.ShardCount, rand.Uint64(), saved.GetLedger())
	if options.Anchor != nil {
		disk.anchor = anchor.NewStampedFile(options.Anchor, anchorStampIndex, true, options.TrustsAnchorAfterReboot)
	}
	// Release 0.1 had neither an anchor nor observations. As on the nodes, its last run is assumed to be complete.
	isOfFirstRelease := disk.readAnchorCounter() == 0 && len(saved.GetObservations()) == 0
	mayBeRestored := disk.anchor != nil && disk.anchor.MayBeRestored() && !isOfFirstRelease
	ledger.CheckAnchor(saved.GetLedger().GetCounter(), disk.readAnchorCounter())
	ledger.RaiseCounter(uint64(max(time.Now().UnixMicro(), 0)))
	observer, err := rollback.NewObserver(saved.GetObservations())
	if err != nil {
		return fmt.Errorf("read witness state in %q: %w", options.Directory, err)
	}
	s := &server{wakeWriter: make(chan struct{}, 1), observer: observer, arbiter: &arbiter{ledger: ledger, presence: newPresence(options.Nodes), mayBeRestored: mayBeRestored}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.stopServing()
	if options.WatchNodes != nil {
		options.WatchNodes(s.setNodes)
	}
	options.Transport.Handle(methodHeartbeat, transport.ScopeCluster, s.newHandler(answerHeartbeat))
	options.Transport.Handle(methodQueryGrants, transport.ScopeCluster, s.newHandler(answerGrantQuery))
	options.Transport.Handle(methodQueryPresence, transport.ScopeCluster, s.newHandler(answerPresenceQuery))
	options.Transport.Handle(methodConfirmDisk, transport.ScopeCluster, s.newHandler(answerConfirmation))
	observer.ServeAsWitness(options.Transport, s.isConfirmed)
	freshness.ServeOutsideRounds(options.Transport, observer.GetFreshnessSource(), options.ClockSource)
	go runTicker(ctx, rollback.SaveInterval, s.saveObservations)
	go runTicker(ctx, tickInterval, s.advanceTick)
	for {
		// The last pass saves the final counters of nodes that have just stopped.
		isStopping := ctx.Err() != nil
		if err := s.flushReplies(disk); err != nil {
			return fmt.Errorf("save witness state in %q: %w", options.Directory, err)
		}
		if isStopping {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-s.wakeWriter:
		}
	}
}

func (s *server) setNodes(nodes []ids.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.arbiter.presence.setNodes(nodes)
}

func (s *server) stopServing() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
}

func (s *server) advanceTick() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.arbiter.advanceTick()
	s.requestSaveLocked()
}

// requestSaveLocked wakes the writer and returns true if the state is not durable.
func (s *server) requestSaveLocked() bool {
	if s.arbiter.ledger.GetCounter() == s.durableCounter {
		return false
	}
	syncutil.Notify(s.wakeWriter)
	return true
}

func (s *server) isConfirmed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.arbiter.ledger.GetTrust() == failover.TrustConfirmed
}

// saveObservations makes no reply wait for the disk.
func (s *server) saveObservations() {
	if s.observer.HasUnsavedChanges() {
		syncutil.Notify(s.wakeWriter)
	}
}

// answerFunc returns the reply to a request, which may be sent once the arbiter's state is durable.
type answerFunc func(*arbiter, *transport.Request) ([]byte, error)

func (s *server) newHandler(answer answerFunc) transport.Handler {
	return func(request *transport.Request) {
		if payload, isDeferred, err := s.processRequest(request, answer); !isDeferred {
			request.Answer(payload, err)
		}
	}
}

// answerHeartbeat takes the site from the sender's certificate.
func answerHeartbeat(a *arbiter, request *transport.Request) ([]byte, error) {
	heartbeat := &HeartbeatRequest{}
	if err := heartbeat.UnmarshalVT(request.Payload); err != nil {
		return nil, fmt.Errorf("decode heartbeat: %w", err)
	}
	return a.handleHeartbeat(request.From, heartbeat).MarshalVT()
}

// processRequest leaves a deferred reply to the writer.
func (s *server) processRequest(request *transport.Request, answer answerFunc) (payload []byte, isDeferred bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return nil, false, errors.New("witness has stopped")
	}
	payload, err = answer(s.arbiter, request)
	if err != nil || !s.requestSaveLocked() {
		return payload, false, err
	}
	if len(s.waiting) == maxWaitingReplyCount {
		return nil, false, fmt.Errorf("%d replies already wait for the witness's disk", maxWaitingReplyCount)
	}
	s.waiting = append(s.waiting, waitingReply{request, payload})
	return nil, true, nil
}

// flushReplies saves the state once for all replies that wait, and then sends them.
func (s *server) flushReplies(disk *store) error {
	s.mutex.Lock()
	state, waiting, durableCounter := s.arbiter.ledger.GetState(), s.waiting, s.durableCounter
	s.waiting = nil
	isConfirmed := s.arbiter.ledger.GetTrust() == failover.TrustConfirmed
	s.mutex.Unlock()
	if isConfirmed && disk.anchor != nil {
		disk.anchor.StartStamping()
	}
	if state.Counter != durableCounter || s.observer.HasUnsavedChanges() {
		if err := disk.saveState(state, s.observer.TakeSnapshot()); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	s.durableCounter = state.Counter
	s.mutex.Unlock()
	for _, reply := range waiting {
		reply.request.Reply(reply.payload)
	}
	return nil
}

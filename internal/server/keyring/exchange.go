package keyring

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/net/transport"
)

const (
	// methodGetDigest returns the digest of the receiver's changes.
	methodGetDigest = transport.MethodKeyringGetDigest
	// methodMerge takes the sender's changes and returns the receiver's.
	methodMerge = transport.MethodKeyringMerge
)

const (
	exchangeTimeout  = 5 * time.Second
	exchangeInterval = 5 * time.Second
	// fetchTimeout is how long a starting node waits for silent nodes, unless they are at a peer site that is up.
	fetchTimeout    = 1500 * time.Millisecond
	fetchRetryDelay = 200 * time.Millisecond
	// missingKeyLogInterval is the period of the warning that names a seal key for which a replica waits.
	missingKeyLogInterval = 10 * time.Second
	missingKeyRetryDelay  = 100 * time.Millisecond
)

// ExchangeOptions configures an Exchanger.
type ExchangeOptions struct {
	Transport *transport.Transport
	// GetNodes returns the members of a site in ascending order.
	GetNodes       func(ids.Site) []ids.NodeID
	IsUp           func(ids.NodeID) bool
	IsPeerSiteGone func() bool
	// Stopping is closed when the node begins to stop. A SelectKey that waits then calls OnFatal, because its caller cannot be stopped.
	Stopping <-chan struct{}
	OnFatal  func(error)
}

// Exchanger merges a Ring with those of the other nodes.
type Exchanger struct {
	*Ring
	options ExchangeOptions
	ctx     context.Context
	cancel  context.CancelFunc
	loop    sync.WaitGroup
	// keyRequested is signaled by RequestKey.
	keyRequested  chan struct{}
	missingKeyLog rate.Sometimes
}

// StartExchanger answers other nodes, and regularly calls one partner at each site. It makes no such
// calls in a cluster whose keys have never changed.
func StartExchanger(ring *Ring, options ExchangeOptions) *Exchanger {
	e := &Exchanger{Ring: ring, options: options, keyRequested: make(chan struct{}, 1), missingKeyLog: rate.Sometimes{Interval: missingKeyLogInterval}}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	options.Transport.Handle(methodGetDigest, transport.ScopeCluster, func(request *transport.Request) {
		request.Reply(ring.current.Load().digest[:])
	})
	options.Transport.Handle(methodMerge, transport.ScopeCluster, func(request *transport.Request) {
		go func() {
			e.mergeChanges(request.From, request.Payload)
			request.Reply(ring.current.Load().encoded)
		}()
	})
	options.Transport.MarkRecoveryMethod(methodGetDigest)
	options.Transport.MarkRecoveryMethod(methodMerge)
	e.loop.Go(e.runExchanges)
	e.loop.Go(e.runWrites)
	e.loop.Go(e.runKeyFetches)
	return e
}

// Close stops the regular calls.
func (e *Exchanger) Close() {
	e.cancel()
	e.loop.Wait()
}

// NotifyLivenessChanged updates a returned node without waiting for the next interval. It does not block.
func (e *Exchanger) NotifyLivenessChanged() { e.wakeExchanger() }

// runWrites stores the changes, and repeats a failed write.
func (e *Exchanger) runWrites() {
	for {
		var retry <-chan time.Time
		if err := e.storeChanges(); err != nil {
			slog.Warn("key changes are in effect but not durable", "error", err)
			retry = time.After(exchangeInterval)
		}
		select {
		case <-e.ctx.Done():
			return
		case <-e.storeSignal:
		case <-retry:
		}
	}
}

func (e *Exchanger) runExchanges() {
	self := e.options.Transport.GetSelf()
	for roundCount := 0; ; roundCount++ {
		var nextRound <-chan time.Time
		if e.GetChangeCount() > 0 {
			// No call is awaited, so a silent node does not delay the next change.
			for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
				nodes := e.options.GetNodes(site)
				if partner := choosePartner(self, nodes, e.options.IsUp); partner != 0 {
					e.loop.Go(func() { e.exchangeChanges(partner) })
				}
				// A node that is fenced or not yet admitted counts as down, but verifies tokens.
				if downNodes := slices.DeleteFunc(slices.Clone(nodes), e.options.IsUp); len(downNodes) > 0 {
					e.loop.Go(func() { e.exchangeChanges(downNodes[(roundCount+int(self.GetNumber()))%len(downNodes)]) })
				}
			}
			nextRound = time.After(exchangeInterval)
		}
		select {
		case <-e.ctx.Done():
			return
		case <-e.wakeSignal:
		case <-nextRound:
		}
	}
}

// choosePartner returns the live node with the next higher number, wrapping around, or 0 if there is
// none. The partners within a site form a cycle, along which a change reaches every live node.
func choosePartner(self ids.NodeID, nodes []ids.NodeID, isUp func(ids.NodeID) bool) ids.NodeID {
	start := max(slices.IndexFunc(nodes, func(node ids.NodeID) bool { return node.GetNumber() > self.GetNumber() }), 0)
	for offset := range nodes {
		if node := nodes[(start+offset)%len(nodes)]; node != self && isUp(node) {
			return node
		}
	}
	return 0
}

// exchangeChanges reports whether this node now has all changes of node.
func (e *Exchanger) exchangeChanges(node ids.NodeID) bool {
	ctx, cancel := context.WithTimeout(e.ctx, exchangeTimeout)
	defer cancel()
	reply, err := e.options.Transport.Call(ctx, node, transport.ChannelControl, methodGetDigest)
	if own := e.current.Load(); err == nil && !bytes.Equal(reply, own.digest[:]) {
		// The changes can be large, so they must not share a connection with heartbeats.
		if reply, err = e.options.Transport.Call(ctx, node, transport.ChannelRequest, methodMerge, own.encoded); err == nil {
			e.mergeChanges(node, reply)
		}
	}
	if err != nil {
		slog.Debug("exchange of key changes failed", "peer", node, "error", err)
	}
	return err == nil
}

func (e *Exchanger) mergeChanges(sender ids.NodeID, encoded []byte) {
	if err := e.applyChanges(encoded); err != nil {
		slog.Warn("skipped invalid key changes", "peer", sender, "error", err)
	}
}

// WaitForChanges returns true once this node has every change that a majority of its site has stored, or false if
// ctx ends. It calls reportWait after each attempt that too few nodes answered. It also fetches the changes of the peer
// site, unless that is unreachable.
func (e *Exchanger) WaitForChanges(ctx context.Context, reportWait func()) bool {
	self := e.options.Transport.GetSelf()
	for {
		nodes := e.options.GetNodes(self.GetSite())
		sourceCount := e.fetchFromMajority(ctx, self.GetSite())
		if slices.Contains(nodes, self) {
			sourceCount++
		}
		// Half of the nodes include one of every majority.
		if 2*sourceCount >= len(nodes) {
			e.fetchFromMajority(ctx, self.GetSite().GetPeer())
			return ctx.Err() == nil
		}
		if clock.Sleep(ctx, fetchRetryDelay) != nil {
			return false
		}
		reportWait()
	}
}

// FetchChanges calls all nodes, and returns once a majority of each site has answered or cannot answer.
func (e *Exchanger) FetchChanges() {
	var sites sync.WaitGroup
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		sites.Go(func() { e.fetchFromMajority(e.ctx, site) })
	}
	sites.Wait()
}

// fetchFromMajority returns the number of other nodes of site whose changes it has fetched.
func (e *Exchanger) fetchFromMajority(ctx context.Context, site ids.Site) int {
	type result struct {
		node      ids.NodeID
		isSuccess bool
	}
	self, nodes := e.options.Transport.GetSelf(), e.options.GetNodes(site)
	results, ended, hasResult := make(chan result), make(chan struct{}), map[ids.NodeID]bool{}
	defer close(ended)
	callSilentNodes := func() {
		for _, node := range nodes {
			if hasResult[node] {
				continue
			}
			go func() {
				select {
				// This node does not count, because it may have lost its disk.
				case results <- result{node, node != self && e.exchangeChanges(node)}:
				case <-ended:
				}
			}()
		}
	}
	callSilentNodes()
	succeeded := map[ids.NodeID]bool{}
	for len(hasResult) < len(nodes) && 2*len(succeeded) <= len(nodes) {
		select {
		case received := <-results:
			if hasResult[received.node] = true; received.isSuccess {
				succeeded[received.node] = true
			}
		case <-ctx.Done():
			return len(succeeded)
		case <-time.After(fetchTimeout):
			if site == self.GetSite() || e.options.IsPeerSiteGone() {
				return len(succeeded)
			}
			callSilentNodes() // A cut that has ended since may have dropped the earlier calls.
		}
	}
	return len(succeeded)
}

// GetKeyID returns the id of the key for new seals.
func (e *Exchanger) GetKeyID() string { return e.stored.Load().sealer.GetKeyID() }

// RequestKey reports whether the named seal key is on the disk, and otherwise starts to fetch it. It does not block.
func (e *Exchanger) RequestKey(keyID string) (isStored bool) {
	if e.stored.Load().sealer.SelectKey(keyID) != nil {
		return true
	}
	e.missingKeyLog.Do(func() {
		slog.Warn("replicas wait for a seal key, which is being fetched from the other nodes", "kid", keyID)
	})
	syncutil.Notify(e.keyRequested)
	return false
}

func (e *Exchanger) runKeyFetches() {
	for clock.Sleep(e.ctx, missingKeyRetryDelay) == nil {
		select {
		case <-e.ctx.Done():
		case <-e.keyRequested:
			e.FetchChanges()
		}
	}
}

// SelectKey returns the sealer of the named key. If the node has lost a key that its log uses, it waits until
// another node supplies it, or until ExchangeOptions.Stopping is closed.
func (e *Exchanger) SelectKey(keyID string) *envelope.Sealer {
	for !e.RequestKey(keyID) {
		select {
		case <-time.After(missingKeyRetryDelay):
		case <-e.options.Stopping:
			e.options.OnFatal(fmt.Errorf("a log uses seal key %q, which this node has lost and no other node has supplied", keyID))
			return nil
		}
	}
	return e.stored.Load().sealer.SelectKey(keyID)
}

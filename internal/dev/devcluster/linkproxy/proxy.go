// Package linkproxy simulates the wide-area network of a local cluster: delay, a bandwidth cap and faults.
//
// Each process dials its own gateway port, which identifies the source of a connection. The server name
// in the TLS ClientHello identifies the target. TLS is not terminated. Half-closed connections are not
// supported: the end of one direction ends the connection.
//
// Bytes are forwarded by a few epoll loops with a timerfd each, because an idle Go runtime rounds timers
// up to a millisecond. The delay counts from the kernel's receive timestamp. See journal/dev-link-proxy.md.
package linkproxy

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	coresPerLoop          = 8
	maxLoopsPerClass      = 4
	targetsPerMessageLoop = 24
)

// Options configures a Proxy.
type Options struct {
	// RTT is the round-trip time between any two sites.
	RTT time.Duration
	// BandwidthMbit caps each direction in Mbit/s. 0 is no cap.
	BandwidthMbit int
	// Targets holds the IPv4 address on which each process listens.
	Targets map[ids.NodeID]netip.AddrPort
	// ExpectedGatewayCount is the number of calls of AddTarget for which the event loops are sized.
	ExpectedGatewayCount int
	// ForwardsInsideSites means that the nodes also dial their own site through their gateways.
	ForwardsInsideSites bool
}

// Proxy forwards connections between processes. Its methods are safe for concurrent use, and those that
// change a fault return once it is in force.
type Proxy struct {
	options Options
	// targets maps each ids.NodeID to its *target.
	targets sync.Map
	loops   []*eventLoop
	// Bulk connections have their own loops, so that copying their bytes does not delay small messages.
	messageLoops, bulkLoops []*eventLoop
	connectionCount         atomic.Uint32
	lifetime                context.Context
	stopAccepting           context.CancelFunc
	acceptors               sync.WaitGroup
	// failures receives an error when the descriptors are exhausted.
	failures failureQueue
	// mutex orders fault changes, AddTarget and Close.
	mutex sync.Mutex
}

type target struct {
	address netip.AddrPort
	// gateway is nil if another proxy of the Pool has it.
	gateway net.Listener
}

// Start opens a gateway on a free loopback port for each of options.Targets.
func Start(options Options) (*Proxy, error) {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Proxy{options: options, lifetime: ctx, stopAccepting: cancel, failures: make(failureQueue, 1)}
	if err := p.startLoops(); err != nil {
		p.Close()
		return nil, fmt.Errorf("start proxy event loop: %w", err)
	}
	for id, address := range options.Targets {
		if err := p.AddTarget(id, address); err != nil {
			p.Close()
			return nil, err
		}
	}
	return p, nil
}

// AddTarget opens the gateway of a further process, which listens on address.
func (p *Proxy) AddTarget(id ids.NodeID, address netip.AddrPort) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return fmt.Errorf("open proxy gateway for %s: %w", id, err)
	}
	p.targets.Store(id, &target{address, listener})
	p.acceptors.Go(func() { p.acceptConnections(p.lifetime, id, listener) })
	return nil
}

func (p *Proxy) startLoops() error {
	bulkLoopCount := min(1+runtime.GOMAXPROCS(0)/coresPerLoop, maxLoopsPerClass)
	// Messages that share a loop share wake-ups, so they get further loops only in a large cluster.
	messageLoopCount := min(1+(len(p.options.Targets)+p.options.ExpectedGatewayCount)/targetsPerMessageLoop, bulkLoopCount)
	loopCount := messageLoopCount + bulkLoopCount
	if p.options.BandwidthMbit > 0 {
		// All connections share the router queues, which belong to one loop.
		messageLoopCount, bulkLoopCount, loopCount = 1, 1, 1
	}
	for range loopCount {
		loop, err := startEventLoop(p.options, p.failures)
		if err != nil {
			return err
		}
		p.loops = append(p.loops, loop)
	}
	p.messageLoops, p.bulkLoops = p.loops[:messageLoopCount], p.loops[loopCount-bulkLoopCount:]
	return nil
}

// GetGatewayAddress returns the address that source dials to reach any process outside its site.
func (p *Proxy) GetGatewayAddress(source ids.NodeID) string {
	return p.findTarget(source).gateway.Addr().String()
}

// findTarget returns nil for an unknown process.
func (p *Proxy) findTarget(id ids.NodeID) *target {
	found, _ := p.targets.Load(id)
	known, _ := found.(*target)
	return known
}

// SetDown makes processes silent outside their site, like machines without power, or ends that state. When it ends, the
// connections that the processes had are reset.
func (p *Proxy) SetDown(isDown bool, processes ...ids.NodeID) {
	p.changeFaults(func(state *faults) {
		for _, id := range processes {
			state.isDown[id] = isDown
		}
	})
}

// Endpoint is one side of a cut: the process Node of Site, or all of its processes if Node is 0.
type Endpoint struct {
	Site ids.Site
	Node ids.NodeID
}

func (e Endpoint) includesProcess(id ids.NodeID) bool {
	return e.Site == id.GetSite() && (e.Node == 0 || e.Node == id)
}

// Cut stalls all bytes that from sends to another endpoint, and unless isOneWay, those in the other direction.
func (p *Proxy) Cut(from, to Endpoint, isOneWay bool) {
	p.changeFaults(func(state *faults) {
		state.cuts[cut{from, to}] = struct{}{}
		if !isOneWay {
			state.cuts[cut{to, from}] = struct{}{}
		}
	})
}

// HoldBulk stalls both directions of the connections that carry files between sites.
func (p *Proxy) HoldBulk() {
	p.changeFaults(func(state *faults) { state.isBulkHeld = true })
}

// Heal ends all cuts, the hold and all slowdowns. Stalled connections resume.
func (p *Proxy) Heal() {
	p.changeFaults(func(state *faults) { *state = newFaults(state.isDown) })
}

func (p *Proxy) changeFaults(change func(*faults)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var applied sync.WaitGroup
	for _, loop := range p.loops {
		applied.Add(1)
		loop.postTask(func() {
			change(&loop.faults)
			loop.applyFaults()
			applied.Done()
		})
	}
	applied.Wait()
}

// Close closes the gateways and all connections.
func (p *Proxy) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stopAccepting()
	for _, found := range p.targets.Range {
		if gateway := found.(*target).gateway; gateway != nil {
			_ = gateway.Close()
		}
	}
	p.acceptors.Wait()
	for _, loop := range p.loops {
		loop.stop()
	}
	p.loops = nil
}

// faults is the set of faults in force. Each loop has its own copy.
type faults struct {
	cuts       map[cut]struct{}
	isBulkHeld bool
	isDown     map[ids.NodeID]bool
	slowdowns  map[ids.NodeID]*slowdown
}

type cut struct{ from, to Endpoint }

func newFaults(isDown map[ids.NodeID]bool) faults {
	return faults{cuts: map[cut]struct{}{}, isDown: isDown, slowdowns: map[ids.NodeID]*slowdown{}}
}

func (f *faults) isStalled(from, to ids.NodeID, isBulk bool) bool {
	for current := range f.cuts {
		if current.from.includesProcess(from) && current.to.includesProcess(to) {
			return true
		}
	}
	return isBulk && f.isBulkHeld && from.GetSite() != to.GetSite()
}

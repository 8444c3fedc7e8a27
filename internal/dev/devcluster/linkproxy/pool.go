package linkproxy

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"net/rpc"
	"slices"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
)

// Pool divides the gateways among as many proxies as their connections need, each in its own process. The number of
// connections is quadratic in that of the nodes. A small cluster has one proxy, in the calling process.
// The methods are those of Proxy, but calls must not overlap.
type Pool struct {
	// workers[0] is in the calling process. It has gateways only if it is the only worker.
	workers          []worker
	gatewayAddresses map[ids.NodeID]string
	onFailure        func(error)
	isClosed         atomic.Bool
}

// StartPool is Start for processes that may open descriptorLimit files each. It calls onFailure if a proxy
// exits or runs out of descriptors, after which the network has faults that no caller has requested.
func StartPool(options Options, descriptorLimit int, onFailure func(error)) (*Pool, error) {
	processCount, err := countWorkers(options, descriptorLimit)
	if err != nil {
		return nil, err
	}
	p := &Pool{gatewayAddresses: map[ids.NodeID]string{}, onFailure: onFailure}
	if err := p.startWorkers(options, processCount); err != nil {
		p.Close()
		return nil, fmt.Errorf("start the proxy: %w", err)
	}
	return p, nil
}

func (p *Pool) startWorkers(options Options, processCount int) error {
	targets := options.Targets
	options.Targets, options.ExpectedGatewayCount = nil, len(targets)/max(processCount, 1)
	for index := range 1 + processCount {
		startWorker := startWorkerProcess
		if index == 0 {
			startWorker = startWorkerGoroutine
		}
		started, err := startWorker()
		if err != nil {
			return err
		}
		p.workers = append(p.workers, started)
		if err := started.client.Call("Worker.StartProxy", options, nil); err != nil {
			return err
		}
		go func() { p.reportFailure(started.client.Call("Worker.WaitForFailure", struct{}{}, nil)) }()
	}
	for _, id := range slices.Sorted(maps.Keys(targets)) {
		if err := p.AddTarget(id, targets[id]); err != nil {
			return err
		}
	}
	return nil
}

func (p *Pool) reportFailure(err error) {
	if err != nil && !p.isClosed.Load() {
		p.onFailure(fmt.Errorf("the proxy of the local cluster has failed: %w", err))
	}
}

// AddTarget is Proxy.AddTarget. The workers get the gateways in turn.
func (p *Pool) AddTarget(id ids.NodeID, address netip.AddrPort) error {
	ownerIndex := 0
	if processCount := len(p.workers) - 1; processCount > 0 {
		ownerIndex = 1 + len(p.gatewayAddresses)%processCount
	}
	for index, current := range p.workers {
		var gatewayAddress string
		if err := current.client.Call("Worker.AddTarget", TargetRequest{id, address, index == ownerIndex}, &gatewayAddress); err != nil {
			return err
		}
		if index == ownerIndex {
			p.gatewayAddresses[id] = gatewayAddress
		}
	}
	return nil
}

// GetGatewayAddress is Proxy.GetGatewayAddress.
func (p *Pool) GetGatewayAddress(source ids.NodeID) string { return p.gatewayAddresses[source] }

// SetDown is Proxy.SetDown.
func (p *Pool) SetDown(isDown bool, processes ...ids.NodeID) {
	p.callWorkers("Worker.SetDown", DownRequest{isDown, processes})
}

// Cut is Proxy.Cut.
func (p *Pool) Cut(from, to Endpoint, isOneWay bool) {
	p.callWorkers("Worker.Cut", CutRequest{from, to, isOneWay})
}

// SlowProcess is Proxy.SlowProcess. Each worker applies the cap to its own connections.
func (p *Pool) SlowProcess(process ids.NodeID, delay time.Duration, bandwidthMbit int) {
	p.callWorkers("Worker.SlowProcess", SlowRequest{process, delay, bandwidthMbit})
}

// AddRelay is Proxy.AddRelay. It may overlap other calls, except Close.
func (p *Pool) AddRelay(first, second RelayEnd) { p.workers[0].service.proxy.AddRelay(first, second) }

// HoldBulk is Proxy.HoldBulk.
func (p *Pool) HoldBulk() { p.callWorkers("Worker.HoldBulk", struct{}{}) }

// Heal is Proxy.Heal.
func (p *Pool) Heal() { p.callWorkers("Worker.Heal", struct{}{}) }

func (p *Pool) callWorkers(method string, request any) {
	completedCalls := make(chan *rpc.Call, len(p.workers))
	for _, current := range p.workers {
		current.client.Go(method, request, nil, completedCalls)
	}
	var err error
	for range p.workers {
		err = errors.Join(err, (<-completedCalls).Error)
	}
	p.reportFailure(err)
}

// Close returns once all workers have ended.
func (p *Pool) Close() {
	p.isClosed.Store(true)
	for _, current := range p.workers {
		_ = current.client.Close()
		current.waitForExit()
	}
	p.workers = nil
}

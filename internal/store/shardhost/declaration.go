package shardhost

import (
	"context"
	"encoding/json"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/net/transport"
)

const (
	methodRecordDeclaration = transport.MethodShardRecordDeclaration
	// methodGetPeerSilence returns the time since the node's last observePeerSite, as a JSON number of nanoseconds.
	methodGetPeerSilence = transport.MethodShardGetPeerSilence
	declarationTimeout   = time.Second
	// A declaration applies for declarationLifetime after it was recorded or validated.
	declarationLifetime = 4 * time.Second
	validationInterval  = time.Second
)

// declarationRecord holds readings of monotime.ReadClock.
type declarationRecord struct{ recordTime, validationTime time.Duration }

// PeerDeclaration keeps `serafin site declare-destroyed` for the shards that have no leader yet. It exists
// before the node is admitted, and lasts until the peer site has reached any node of this site, or the process ends.
type PeerDeclaration struct {
	transport *transport.Transport
	// record is nil without a declaration.
	record        atomic.Pointer[declarationRecord]
	wakeValidator chan struct{}
	// peerContactTime is the monotime.ReadClock of the last observePeerSite, or 0.
	peerContactTime atomic.Int64
}

// NewPeerDeclaration accepts the declarations of the site's other nodes from then on.
func NewPeerDeclaration(network *transport.Transport) *PeerDeclaration {
	d := &PeerDeclaration{transport: network, wakeValidator: make(chan struct{}, 1)}
	network.MarkOperatorMethod(methodRecordDeclaration)
	network.Handle(methodRecordDeclaration, transport.ScopeSite, func(request *transport.Request) {
		now := clock.ReadClock()
		d.record.Store(&declarationRecord{recordTime: now, validationTime: now})
		syncutil.Notify(d.wakeValidator)
		request.Reply()
	})
	network.Handle(methodGetPeerSilence, transport.ScopeSite, func(request *transport.Request) {
		silence := time.Duration(math.MaxInt64)
		if contactTime := time.Duration(d.peerContactTime.Load()); contactTime != 0 {
			silence = clock.ReadClock() - contactTime
		}
		request.Answer(json.Marshal(silence))
	})
	return d
}

// RecordOnNodes skips a node that does not answer. If that node comes to lead a shard, `serafin site recover`
// asks for the declaration again.
func (d *PeerDeclaration) RecordOnNodes(ctx context.Context, siteNodes []ids.NodeID) {
	d.callNodes(ctx, siteNodes, methodRecordDeclaration, func([]byte, error) {})
}

// callNodes runs handleReply concurrently, and returns after the last.
func (d *PeerDeclaration) callNodes(ctx context.Context, nodes []ids.NodeID, method transport.Method, handleReply func([]byte, error)) {
	ctx, cancel := context.WithTimeout(ctx, declarationTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() { handleReply(d.transport.Call(ctx, node, transport.ChannelRequest, method)) })
	}
	calls.Wait()
}

func (d *PeerDeclaration) isDeclared() bool {
	record := d.record.Load()
	return record != nil && clock.ReadClock()-record.validationTime < declarationLifetime
}

// runValidator validates each declaration until ctx ends. It calls onRenewal when a lapsed one applies again.
func (d *PeerDeclaration) runValidator(ctx context.Context, listSiteNodes func() []ids.NodeID, onRenewal func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.wakeValidator:
		}
		for d.record.Load() != nil && clock.Sleep(ctx, validationInterval) == nil {
			wasDeclared := d.isDeclared()
			if d.validateDeclaration(ctx, listSiteNodes()); !wasDeclared && d.isDeclared() {
				onRenewal()
			}
		}
	}
}

// validateDeclaration asks siteNodes, because this node may have been paused, cut off or not admitted while the peer site was rebuilt.
func (d *PeerDeclaration) validateDeclaration(ctx context.Context, siteNodes []ids.NodeID) {
	record, startTime := d.record.Load(), clock.ReadClock()
	if record == nil {
		return
	}
	var agreeingCount atomic.Int64
	d.callNodes(ctx, siteNodes, methodGetPeerSilence, func(reply []byte, err error) {
		var silence time.Duration
		switch {
		case err != nil || json.Unmarshal(reply, &silence) != nil:
		case silence < startTime-record.recordTime:
			d.record.CompareAndSwap(record, nil)
		default:
			agreeingCount.Add(1)
		}
	})
	if 2*int(agreeingCount.Load()) > len(siteNodes) {
		d.record.CompareAndSwap(record, &declarationRecord{recordTime: record.recordTime, validationTime: startTime})
	}
}

// observePeerSite runs for every call of the peer's shards, so it rarely writes.
func (d *PeerDeclaration) observePeerSite() {
	if now, last := clock.ReadClock(), time.Duration(d.peerContactTime.Load()); last == 0 || now-last > validationInterval {
		d.peerContactTime.Store(int64(now))
	}
	if d.record.Load() != nil {
		d.record.Store(nil)
	}
}

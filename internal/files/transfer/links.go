// Package transfer is the bulk channel: calls that detect an unresponsive node, streams for
// written files, and pulls whose rate follows the queueing delay. It does not interpret the bytes.
package transfer

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/net/transport"
)

const (
	methodProbe         = transport.MethodTransferProbe
	methodStream        = transport.MethodTransferStream
	methodPrepareExport = transport.MethodTransferPrepareExport
	methodReadExport    = transport.MethodTransferReadExport
	// methodSingleSegment takes the description and all bytes of a stream.
	methodSingleSegment = transport.MethodTransferSingleSegment
)

const (
	// CheckInterval is the least pause between two calls of IsUnresponsive for one wait.
	CheckInterval = 25 * time.Millisecond
	// probeDelay is the wait for a reply after which the node is probed: two round trips between sites.
	probeDelay = 60 * time.Millisecond
	// minSilence is the wait for a probe's reply after which the node is suspect. It covers the three
	// round trips of a call on a new connection between sites.
	minSilence = 125 * time.Millisecond
	// silenceFactor scales that wait with the latency of the last probe, for long or congested paths.
	silenceFactor = 3
	probeTimeout  = time.Second
	// minWriteStall is the time without any write reply after which a node's writes count as stalled.
	minWriteStall = 150 * time.Millisecond
	// maxPendingWriteBytes is below the transport's write queue limit, and is 500 MB/s at 30 ms.
	maxPendingWriteBytes = 16 << 20
	// maxWriteLatency keeps the queue in front of a slow link well below a request's timeout.
	maxWriteLatency = time.Second
	// Fewer pending bytes than minQueueBytes do not explain such a latency, so a wait for them would not lower it.
	minQueueBytes = 64 << 10
)

// ErrUnresponsive is the error of a call that was abandoned because its node answers nothing.
var ErrUnresponsive = errors.New("node is unresponsive")

// GetCheckDelay returns the pause before the next check of a wait that began at startTime. It grows
// with the wait, because under overload the timers of all waiting calls would take the CPU.
func GetCheckDelay(startTime time.Time) time.Duration {
	return max(CheckInterval, time.Since(startTime)/2)
}

// Options configures Links.
type Options struct {
	Transport *transport.Transport
	// Health receives what the calls show.
	Health *nodehealth.NodeHealth
	// RecordCall takes each call that was answered or timed out, on a channel that actions wait for. It may be nil.
	RecordCall func(node ids.NodeID, latency time.Duration)
	// RecordLiveWrite takes each successful write inside the site that is not part of a backlog. It may be nil.
	RecordLiveWrite func(node ids.NodeID, latency time.Duration)
}

// Links sends calls and tracks which nodes answer them.
//
// Slowness alone never makes a node suspect: only a transport error does, or silence on all calls and
// on a probe, which has its own connection. A saturated link or disk therefore causes no retransmission.
type Links struct {
	options Options
	self    ids.NodeID
	links   sync.Map // ids.NodeID to *link

}

// link is the state of one destination.
type link struct {
	delivery deliveryEstimator
	warmUp   warmUp
	// unacknowledgedBytes counts the segments beyond InitialWindow, and laneBytes all unanswered bytes of each connection.
	unacknowledgedBytes atomic.Int64
	laneBytes           [transport.WriteLaneCount]atomic.Int64
	// admission holds one element while a write waits in WaitForAdmission, and writeEnded wakes that write.
	admission, writeEnded chan struct{}

	mutex     sync.Mutex
	replyTime time.Time
	// isFailed is true if the last call to end had a transport error.
	isFailed     bool
	isProbing    bool
	probeTime    time.Time
	probeLatency time.Duration

	pendingWriteCount int
	pendingWriteBytes int
	// writeProgressTime is the last write reply, or the moment when pendingWriteCount left 0.
	writeProgressTime time.Time
	writeLatency      time.Duration
	transit           transitProbe
	// lastStartTime is the start of the newest write, and isLastWritePending is true until that one ends.
	lastStartTime      time.Time
	isLastWritePending bool
	// unansweredTime is the start of the first write since the last write reply, or zero. writeChannel is that of the newest write.
	unansweredTime time.Time
	writeChannel   transport.Channel
}

// NewLinks registers the probe handler, and the result as the prober of options.Health.
func NewLinks(options Options) *Links {
	options.Transport.Handle(methodProbe, transport.ScopeCluster, answerProbe)
	l := &Links{options: options, self: options.Transport.GetSelf()}
	options.Health.SetProber(l)
	return l
}

func (l *Links) getLink(node ids.NodeID) *link {
	found, ok := l.links.Load(node)
	if !ok {
		found, _ = l.links.LoadOrStore(node, &link{
			admission: make(chan struct{}, 1), writeEnded: make(chan struct{}, 1),
		})
	}
	return found.(*link)
}

// Message is the destination and the class of a call.
type Message struct {
	Node    ids.NodeID
	Channel transport.Channel
	Method  transport.Method
	Timeout time.Duration
	// IsWrite includes the call in IsWriteStalled and IsCongested.
	IsWrite bool
	// Body follows the parts of the call, and is not copied.
	Body iobuffer.Shared
	// PrecedingBytes is the length of the one-way messages that the reply also acknowledges.
	PrecedingBytes int
	// LoadCounter may be nil. It includes Load until the call ends, even if nobody waits for it anymore.
	LoadCounter *atomic.Int64
	Load        int64
}

func (m Message) addLoad(delta int64) {
	if m.LoadCounter != nil {
		m.LoadCounter.Add(delta)
	}
}

// StartCall is transport.StartCall, and records the outcome.
func (l *Links) StartCall(message Message, done func([]byte, error), parts ...[]byte) {
	state := l.getLink(message.Node)
	var startTime time.Time
	byteCount := message.PrecedingBytes + len(message.Body.Data)
	for _, part := range parts {
		byteCount += len(part)
	}
	sendTime := clock.ReadClock()
	if message.IsWrite {
		startTime = state.recordWriteStart(byteCount, message.Channel)
	}
	message.addLoad(message.Load)
	l.options.Transport.StartBodyCall(message.Node, message.Channel, message.Method, message.Timeout, func(reply []byte, err error) {
		message.addLoad(-message.Load)
		state.recordOutcome(err, startTime, byteCount)
		if message.IsWrite && err == nil && message.Node.GetSite() == l.self.GetSite() {
			now := time.Now()
			l.options.Health.RecordSiteWrite(now, message.Node, now.Sub(startTime))
			if l.options.RecordLiveWrite != nil && message.Channel != transport.ChannelBulkBacklog {
				l.options.RecordLiveWrite(message.Node, now.Sub(startTime))
			}
		}
		if l.options.RecordCall != nil && message.Channel != transport.ChannelBulkBacklog && (err == nil || errors.Is(err, transport.ErrTimeout)) {
			latency := clock.ReadClock() - sendTime
			l.options.RecordCall(message.Node, latency)
			l.options.Health.RecordCall(message.Node, latency)
		}
		done(reply, err)
	}, parts, message.Body)
	if message.IsWrite && message.Node.GetSite() != l.self.GetSite() {
		l.probeTransit(message.Node, message.Channel, state)
	}
}

func (k *link) recordWriteStart(byteCount int, channel transport.Channel) time.Time {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	now := time.Now()
	if k.pendingWriteCount == 0 {
		k.writeProgressTime = now
	}
	if k.unansweredTime.IsZero() {
		k.unansweredTime = now
	}
	k.lastStartTime, k.isLastWritePending, k.writeChannel = now, true, channel
	k.pendingWriteCount++
	k.pendingWriteBytes += byteCount
	return now
}

// recordOutcome takes a zero writeStartTime for a call that is no write.
func (k *link) recordOutcome(err error, writeStartTime time.Time, byteCount int) {
	_, isRemote := errors.AsType[*transport.RemoteError](err)
	now := time.Now()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isFailed = err != nil && !isRemote
	if !k.isFailed {
		k.replyTime = now
	}
	if !writeStartTime.IsZero() {
		k.pendingWriteCount--
		k.pendingWriteBytes -= byteCount
		k.isLastWritePending = k.isLastWritePending && writeStartTime.Before(k.lastStartTime)
		syncutil.Notify(k.writeEnded)
		if !k.isFailed {
			k.writeProgressTime, k.writeLatency, k.unansweredTime = now, now.Sub(writeStartTime), time.Time{}
		}
	}
}

// IsSuspect reports whether new calls should prefer another node. It probes a node that is in doubt.
func (l *Links) IsSuspect(node ids.NodeID) bool {
	return l.options.Health.GetState(node) >= nodehealth.Suspect
}

// CheckSilence implements nodehealth.Prober.
func (l *Links) CheckSilence(node ids.NodeID) bool {
	state := l.getLink(node)
	state.mutex.Lock()
	isSuspect, needsProbe := state.isFailed, state.isFailed
	if state.isProbing || state.pendingWriteCount > 0 {
		now := time.Now()
		timeout := max(minSilence, silenceFactor*state.probeLatency)
		isSuspect = isSuspect || state.isProbing && min(now.Sub(state.probeTime), now.Sub(state.replyTime)) > timeout
		needsProbe = needsProbe || min(now.Sub(state.writeProgressTime), now.Sub(state.replyTime)) > probeDelay
	}
	state.mutex.Unlock()
	if needsProbe {
		l.probeNode(node, state)
	}
	return isSuspect
}

// IsUnresponsive reports whether a call to node that began at startTime should be abandoned. Even a
// suspect node gets the time to answer one probe, so a node that has just returned is usable at once.
func (l *Links) IsUnresponsive(node ids.NodeID, startTime time.Time) bool {
	state := l.getLink(node)
	state.mutex.Lock()
	silence := min(time.Since(startTime), time.Since(state.replyTime))
	state.mutex.Unlock()
	switch {
	case node == l.self:
		return false
	case !l.options.Health.IsUp(node):
		return time.Since(startTime) > probeDelay+minSilence
	case silence < probeDelay:
		return false
	}
	l.probeNode(node, state)
	if silence < probeDelay+minSilence || !l.IsSuspect(node) {
		return false
	}
	l.options.Health.ReportFailure(node)
	return true
}

func (l *Links) probeNode(node ids.NodeID, state *link) {
	now := time.Now()
	state.mutex.Lock()
	if state.isProbing || now.Sub(state.probeTime) < CheckInterval {
		state.mutex.Unlock()
		return
	}
	state.isProbing, state.probeTime = true, now
	state.mutex.Unlock()
	l.StartCall(Message{Node: node, Channel: transport.ChannelControl, Method: methodProbe, Timeout: probeTimeout}, func(_ []byte, err error) {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		state.isProbing = false
		if err == nil {
			// The average keeps one probe that waited for a paused node from raising the threshold much.
			state.probeLatency += (time.Since(now) - state.probeLatency) / 8
		}
	})
}

// IsWriteStalled reports whether node has writes pending and has answered none for an unusual time.
func (l *Links) IsWriteStalled(node ids.NodeID) bool {
	state := l.getLink(node)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	threshold := min(max(minWriteStall, state.writeLatency), maxWriteLatency)
	return state.pendingWriteCount > 0 && time.Since(state.writeProgressTime) > threshold
}

// IsCongested reports whether a further write to node should wait for earlier ones.
func (l *Links) IsCongested(node ids.NodeID) bool {
	state := l.getLink(node)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.pendingWriteBytes > maxPendingWriteBytes || state.hasSlowQueue(time.Now())
}

// hasSlowQueue does not count a write that was overtaken, or after which the node has been silent for a
// whole latency. Such a write may be lost, as at a fenced node, and only a further one renews writeLatency.
func (k *link) hasSlowQueue(now time.Time) bool {
	return k.writeLatency > maxWriteLatency && k.isLastWritePending && k.pendingWriteBytes >= minQueueBytes &&
		min(now.Sub(k.writeProgressTime), now.Sub(k.lastStartTime)) < k.writeLatency && !k.transit.showsFreeLink(now, k.writeLatency)
}

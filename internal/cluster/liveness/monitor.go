// Package liveness detects failed nodes and the loss of the peer site.
//
// An idle node sends heartbeats to one node of its own site and to one of the peer site. A missing reply
// makes it probe that whole site once. What it finds is announced to its own site: a node that is down,
// or its vote that the peer site is gone. Each node derives the site's verdict from those votes.
// journal/failure-detection.md gives the reasons and the costs, and journal/failover-time.md the timeouts.
package liveness

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/net/transport"
)

const (
	// methodHeartbeat carries the digest of the sender's table and padding inside a site. Across sites it is empty, except for an MTU check.
	// The reply is the receiver's table if its digest differs, followed by padding inside a site or on request.
	methodHeartbeat = transport.MethodLivenessHeartbeat
	// methodTable carries the sender's table and has no reply.
	methodTable = transport.MethodLivenessTable
)

const (
	// probeTimeout ends a probe that a fenced node has dropped on a working connection.
	probeTimeout = 3 * time.Second
	// mtuCheckTimeout replaces probeTimeout for a padded probe of the peer site, which a saturated link delays.
	mtuCheckTimeout = 15 * time.Second
	// siteHeartbeatSize fills a jumbo frame, so that a node behind a port that drops large frames is down.
	siteHeartbeatSize = transport.LargePayloadSize
	// reportTicks is the least interval between two probes that reports of one node cause.
	reportTicks = 2
	// maxRepeatedReportCount nodes per reportTicks can be reported again. In an overloaded cluster the calls to all nodes are slow.
	maxRepeatedReportCount = 4
	// minOutageLength is the least silence that causes a reset. A younger connection was made after it, and has live calls.
	minOutageLength = 500 * time.Millisecond
)

var errNotReady = errors.New("node is not ready")

// heartbeatPadding is read-only. It decodes as table entries of node 0, which the receiver ignores.
var heartbeatPadding = make([]byte, siteHeartbeatSize)

// Options configures a Monitor.
type Options struct {
	Transport *transport.Transport
	// SiteNodes and PeerNodes are the nodes of this site and of the peer site, until SetNodes is called.
	SiteNodes, PeerNodes []ids.NodeID
}

type nodeState struct {
	isDown atomic.Bool
	// changeTime is when isDown last changed. It is stored first.
	changeTime atomic.Pointer[time.Time]
	// isReported limits ReportFailure to one probe per reportTicks.
	isReported atomic.Bool
}

// Monitor runs the failure detector of one node. Its methods are safe for concurrent use and do not block.
type Monitor struct {
	options   Options
	startTime time.Time
	// states is replaced, never modified. It keeps former members, which are down.
	states         atomic.Pointer[map[ids.NodeID]*nodeState]
	isPeerSiteGone atomic.Bool
	awaitsVerdict  atomic.Bool
	isIsolated     atomic.Bool
	isSiteStalled  atomic.Bool
	observer       atomic.Pointer[Observer]

	isPrecheckRunning atomic.Bool

	mutex    sync.Mutex
	detector *detector
	// hasHadVerdict means that the site has found its peer gone since this node began to vote so.
	hasHadVerdict bool
	subscribers   syncutil.Subscribers
	// timer fires at scheduledTick, and has fired if that is 0.
	timer         *time.Timer
	scheduledTick int
	isClosed      bool
}

// New starts a Monitor and registers it as the failure observer of the transport.
func New(options Options) *Monitor {
	self := options.Transport.GetSelf()
	m := &Monitor{
		options:   options,
		startTime: time.Now(),
		detector:  newDetector(self, options.SiteNodes, options.PeerNodes, uint64(time.Now().UnixMicro())),
	}
	m.states.Store(&map[ids.NodeID]*nodeState{self: {}})
	m.addStates(slices.Concat(options.SiteNodes, options.PeerNodes))
	options.Transport.Handle(methodHeartbeat, transport.ScopeCluster, m.handleHeartbeat)
	options.Transport.Handle(methodTable, transport.ScopeSite, m.handleTable)
	options.Transport.SetFailureObserver(m.handleConnectionFailure)
	m.updateDetector(func(*detector) {})
	return m
}

// SetNodes replaces the members of both sites. Verdicts count only these, and a former member is down.
func (m *Monitor) SetNodes(siteNodes, peerNodes []ids.NodeID) {
	m.updateDetector(func(d *detector) {
		m.addStates(slices.Concat(siteNodes, peerNodes))
		d.setNodes(siteNodes, peerNodes)
	})
}

// AddFormerNodes makes IsUp false for those of nodes that are no members, even if SetNodes has never listed them.
func (m *Monitor) AddFormerNodes(nodes []ids.NodeID) {
	m.updateDetector(func(*detector) { m.addStates(nodes) })
}

func (m *Monitor) getStates() map[ids.NodeID]*nodeState { return *m.states.Load() }

func (m *Monitor) addStates(nodes []ids.NodeID) {
	states := maps.Clone(m.getStates())
	for _, node := range nodes {
		if states[node] == nil {
			states[node] = &nodeState{}
		}
	}
	m.states.Store(&states)
}

// Close stops the Monitor. Other nodes then find this node down.
func (m *Monitor) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	m.timer.Stop()
}

// SetReady ends the start-up. Until then the node counts as down in its own site, also for itself, and
// exchanges no heartbeats with the peer site.
func (m *Monitor) SetReady() { m.updateDetector((*detector).setReady) }

// IsUp reports whether a node of either site is usable from this node. It is true unless there is evidence.
// For a node of the peer site it is only a routing hint.
func (m *Monitor) IsUp(node ids.NodeID) bool {
	state := m.getStates()[node]
	return state == nil || !state.isDown.Load()
}

// HasFailedWithin reports whether node is down, and was up less than period ago.
func (m *Monitor) HasFailedWithin(node ids.NodeID, period time.Duration) bool {
	state := m.getStates()[node]
	return state != nil && state.isDown.Load() && time.Since(*state.changeTime.Load()) < period
}

// IsPeerSiteGone reports whether a majority of this site's nodes each find that most of the
// peer site's nodes do not answer.
func (m *Monitor) IsPeerSiteGone() bool { return m.isPeerSiteGone.Load() }

// AwaitsVerdict reports whether this node finds that most of the peer site's nodes do not answer, and its site has not agreed since.
func (m *Monitor) AwaitsVerdict() bool { return m.awaitsVerdict.Load() }

// ReportFailure probes a node to which a call has failed or is slow. Repeated reports cost an atomic load.
func (m *Monitor) ReportFailure(node ids.NodeID) {
	if state := m.getStates()[node]; state != nil && !state.isReported.Load() && !state.isReported.Swap(true) {
		m.probeNode(node)
	}
}

// IsIsolated reports whether most of this site has stopped answering this node, or is stalled. Such a node can reach
// no quorum, so it also fails the peer site's heartbeats.
func (m *Monitor) IsIsolated() bool { return m.isIsolated.Load() }

// IsSiteStalled reports whether stalled nodes have left most of this site down for stalledMajorityTicks. It implies IsIsolated.
func (m *Monitor) IsSiteStalled() bool { return m.isSiteStalled.Load() }

// Subscribe registers a function that is called after any change of IsUp, IsIsolated or IsPeerSiteGone. It must not
// block, and may run concurrently with itself or inside a call of ReportFailure or SetReady.
func (m *Monitor) Subscribe(onChange func()) { m.subscribers.AddSubscriber(onChange) }

func (m *Monitor) probeNode(node ids.NodeID) {
	m.updateDetector(func(d *detector) { d.reportFailure(node) })
}

func (m *Monitor) handleConnectionFailure(node ids.NodeID, isTimeout bool) {
	m.probeNode(node)
	if isTimeout {
		m.startMTUPrecheck(node)
	}
}

func (m *Monitor) advanceTick() {
	m.updateDetector(func(d *detector) {
		clockTick := getClockTick(m.readTickClock().Round(tickInterval))
		if clockTick/reportTicks != d.lastClockTick/reportTicks {
			m.expireReports()
		}
		m.scheduledTick = 0
		m.copyOwnVerdicts(d)
		d.peer.recordTraffic(m.options.Transport.TakePeerTraffic())
		d.advanceTick(clockTick)
		delay := &d.starvation.schedulingDelay
		m.options.Transport.SetTimeoutExtension(time.Duration(delay.getExtensionTicks())*tickInterval, delay.isRepeated())
	})
}

// expireReports relies on the random order of a map, so that no node is passed over for long.
func (m *Monitor) expireReports() {
	expiredCount := 0
	for _, state := range m.getStates() {
		if state.isDown.Load() {
			state.isReported.Store(false)
		} else if expiredCount < maxRepeatedReportCount && state.isReported.Swap(false) {
			expiredCount++
		}
	}
}

// readTickClock returns the wall clock as if it had not been set since the start.
func (m *Monitor) readTickClock() time.Time { return m.startTime.Add(time.Since(m.startTime)) }

func getClockTick(now time.Time) int { return int(now.UnixNano() / int64(tickInterval)) }

// scheduleTick uses multiples of tickInterval on the wall clock, so that the timers of one process, and
// the messages that they cause, share thread wake-ups.
func (m *Monitor) scheduleTick() {
	now := m.readTickClock()
	planned := m.detector.planNextTick(getClockTick(now))
	if planned == m.scheduledTick {
		return
	}
	delay := time.Unix(0, int64(planned)*int64(tickInterval)).Sub(now)
	if m.timer == nil {
		m.timer = time.AfterFunc(delay, m.advanceTick)
	} else if m.scheduledTick == 0 || m.timer.Stop() {
		m.timer.Reset(delay)
	}
	m.scheduledTick = planned
}

func (m *Monitor) isInSite(node ids.NodeID) bool {
	return node.GetSite() == m.options.Transport.GetSelf().GetSite()
}

func (m *Monitor) handleHeartbeat(request *transport.Request) {
	var reply []byte
	isAnswered := false
	m.updateDetector(func(d *detector) {
		d.recordMessage(request.From)
		isAnswered = d.isReady && !d.isIsolated() && !d.isInboundOnly() || m.isInSite(request.From)
		if m.isInSite(request.From) && !bytes.HasPrefix(request.Payload, encodeDigest(d.table)) {
			reply = d.table.encode()
		}
	})
	switch {
	case !isAnswered:
		request.Fail(errNotReady)
	case m.isInSite(request.From) || bytes.HasPrefix(request.Payload, paddedReplyRequest):
		request.Reply(reply, heartbeatPadding)
	default:
		request.Reply(reply)
	}
}

func encodeDigest(t table) []byte { return binary.BigEndian.AppendUint64(nil, t.getDigest()) }

func (m *Monitor) handleTable(request *transport.Request) {
	received, err := decodeTable(request.Payload)
	if err != nil {
		slog.Warn("invalid liveness announcement", "node", request.From, "error", err)
		return
	}
	m.updateDetector(func(d *detector) {
		d.recordMessage(request.From)
		d.mergeTable(received)
	})
}

func (m *Monitor) handleProbeResult(sent probe, delay time.Duration, payload []byte, err error) {
	if observer := m.observer.Load(); observer != nil && err == nil {
		(*observer).RecordHeartbeat(sent.node, delay)
	}
	var received table
	if err == nil && m.isInSite(sent.node) {
		received, err = decodeTable(bytes.TrimSuffix(payload, heartbeatPadding))
	}
	m.updateDetector(func(d *detector) {
		if !d.isMember(sent.node) {
			return
		}
		_, isRefused := errors.AsType[*transport.RemoteError](err)
		d.getProber(sent.node).byNode[sent.node].hasRefused = isRefused
		if err == nil || isRefused {
			d.recordResponse(sent.node)
		}
		if err != nil {
			d.recordError(sent)
			return
		}
		d.recordReply(sent, delay)
		d.mergeTable(received)
	})
}

// updateDetector applies one event. The effects run without the lock, because a call can fail at once.
func (m *Monitor) updateDetector(applyEvent func(*detector)) {
	m.mutex.Lock()
	if m.isClosed {
		m.mutex.Unlock()
		return
	}
	applyEvent(m.detector)
	m.scheduleTick()
	output := m.detector.takeEffects()
	hasChanged := m.publishState()
	var snapshot table
	if output.needsBroadcast || len(output.probes) > 0 {
		snapshot = slices.Clone(m.detector.table)
	}
	m.mutex.Unlock()
	m.runEffects(output, snapshot)
	if hasChanged {
		m.subscribers.NotifySubscribers()
	}
}

// publishState copies the detector's results to the lock-free fields and reports whether any has changed.
func (m *Monitor) publishState() (hasChanged bool) {
	for node, state := range m.getStates() {
		if isDown := !m.detector.isMember(node) || !m.detector.isUp(node); isDown != state.isDown.Load() {
			state.changeTime.Store(new(time.Now()))
			state.isDown.Store(isDown)
			slog.Log(context.Background(), m.getLogLevel(node), "node liveness changed", "node", node, "is_up", !isDown)
			hasChanged = true
		}
	}
	m.hasHadVerdict = m.detector.isVoting && (m.hasHadVerdict || m.detector.isPeerSiteGone())
	m.awaitsVerdict.Store(m.detector.isVoting && !m.hasHadVerdict)
	m.isSiteStalled.Store(m.detector.isSiteStalled())
	if isIsolated := m.detector.isIsolated(); isIsolated != m.isIsolated.Swap(isIsolated) {
		slog.Warn("isolation from most of this site changed", "is_isolated", isIsolated)
		hasChanged = true
	}
	if isGone := m.detector.isPeerSiteGone(); isGone != m.isPeerSiteGone.Swap(isGone) {
		slog.Info("verdict on the peer site changed", "is_gone", isGone)
		hasChanged = true
	}
	return hasChanged
}

// getLogLevel keeps the loss of a site from logging one line per pair of nodes.
func (m *Monitor) getLogLevel(node ids.NodeID) slog.Level {
	if m.isInSite(node) {
		return slog.LevelInfo
	}
	return slog.LevelDebug
}

func (m *Monitor) runEffects(output effects, snapshot table) {
	network := m.options.Transport
	m.reportLateSites(output)
	if output.mtuPrecheckNode != 0 {
		m.startMTUPrecheck(output.mtuPrecheckNode)
	}
	for _, node := range output.staleControlNodes {
		network.ResetConnections(node, func(channel transport.Channel) bool { return channel == transport.ChannelControl })
	}
	for _, node := range output.staleDataNodes {
		network.ResetOldConnections(node, minOutageLength, func(channel transport.Channel) bool { return channel != transport.ChannelControl })
	}
	if output.needsBroadcast {
		encoded := snapshot.encode()
		for _, entry := range snapshot {
			if entry.node != network.GetSelf() {
				_ = network.Send(entry.node, transport.ChannelControl, methodTable, encoded) // Heartbeats repair a loss.
			}
		}
	}
	sendTime := time.Now()
	for _, sent := range output.probes {
		var payload []byte
		timeout := network.ExtendTimeout(probeTimeout)
		if m.isInSite(sent.node) {
			payload = make([]byte, siteHeartbeatSize)
			copy(payload, encodeDigest(snapshot))
		} else if sent.isMTUCheck {
			payload, timeout = slices.Concat(paddedReplyRequest, heartbeatPadding), mtuCheckTimeout
		}
		network.StartCall(sent.node, transport.ChannelControl, methodHeartbeat, timeout,
			func(reply []byte, err error) { m.handleProbeResult(sent, time.Since(sendTime), reply, err) }, payload)
	}
}

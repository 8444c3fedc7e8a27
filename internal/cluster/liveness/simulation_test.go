package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	simulationStep = 5 * time.Millisecond
	ms             = time.Millisecond
)

type route struct{ from, to ids.NodeID }

// simulatedConnection models the transport: a dial takes two round trips and silence closes the connection.
type simulatedConnection struct {
	target        *simulatedNode
	establishTime time.Duration
	// isBroken is set once a message is lost. As with TCP, nothing later arrives.
	isBroken, isClosed bool
	pending            []*probe
}

type simulatedNode struct {
	*detector
	clockOffset      time.Duration
	isDead, isPaused bool
	// isFenced drops the messages of the peer site, whose connections keep working, and sends it none.
	isFenced    bool
	deferred    []func()
	connections map[ids.NodeID]*simulatedConnection
}

// simulation runs the detectors of both sites on a virtual clock.
type simulation struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	events map[time.Duration][]func()
	sites  [2][]ids.NodeID
	nodes  map[ids.NodeID]*simulatedNode

	oneWayDelay, jitter time.Duration
	broadcastLossRate   float64
	isCut               func(route) bool
	probeCount          int

	// packetLossRate applies to each transmission between the sites. TCP retransmits, so a loss only delays the message.
	packetLossRate float64

	// dropsLargePackets and mtuCheckDelay apply to the padded probes between the sites.
	dropsLargePackets bool
	mtuCheckDelay     time.Duration
	mtuCheckCount     int
}

func newSimulation(t *testing.T, seed uint64, sizeA, sizeB int) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), events: map[time.Duration][]func(){},
		nodes: map[ids.NodeID]*simulatedNode{}, oneWayDelay: 15 * ms,
	}
	s.healCuts()
	for site, size := range []int{sizeA, sizeB} {
		for number := range size {
			s.sites[site] = append(s.sites[site], ids.NewNodeID(ids.Site(site), uint16(number+1)))
		}
	}
	return s
}

func startSimulation(t *testing.T, seed uint64, sizeA, sizeB int) *simulation {
	s := newSimulation(t, seed, sizeA, sizeB)
	s.startNodes(s.listNodes()...)
	s.runFor(2*time.Second + s.drawDuration(time.Second))
	return s
}

func (s *simulation) listNodes() []ids.NodeID { return slices.Concat(s.sites[0], s.sites[1]) }

func (s *simulation) healCuts() { s.isCut = func(route) bool { return false } }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1)).Truncate(simulationStep)
}

func (s *simulation) drawNodes(site ids.Site, count int) []ids.NodeID {
	nodes := slices.Clone(s.sites[site])
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}

func (s *simulation) drawMinority(site ids.Site) []ids.NodeID {
	return s.drawNodes(site, (len(s.sites[site])-1)/2)
}

// startNodes gives each process version 0, as if its clock had been set back.
func (s *simulation) startNodes(nodes ...ids.NodeID) {
	for _, id := range nodes {
		node := &simulatedNode{
			detector:    newDetector(id, s.sites[id.GetSite()], s.sites[id.GetSite().GetPeer()], 0),
			clockOffset: time.Hour + s.drawDuration(time.Second), connections: map[ids.NodeID]*simulatedConnection{},
		}
		s.nodes[id] = node
		s.schedule(simulationStep, node, node.setReady)
	}
}

// killNodes closes connections inside the site. The peer site sees silence.
func (s *simulation) killNodes(nodes ...ids.NodeID) {
	for _, id := range nodes {
		s.nodes[id].isDead = true
		for _, other := range s.listRunning(id.GetSite()) {
			if connection := other.connections[id]; connection != nil {
				s.schedule(simulationStep, other, func() { s.closeConnection(other, id, connection) })
			}
		}
	}
}

func (s *simulation) setPaused(isPaused bool, nodes ...ids.NodeID) {
	for _, id := range nodes {
		s.nodes[id].isPaused = isPaused
	}
}

func (s *simulation) listRunning(site ids.Site) (running []*simulatedNode) {
	for _, id := range s.sites[site] {
		if node := s.nodes[id]; node != nil && !node.isDead && !node.isPaused {
			running = append(running, node)
		}
	}
	return running
}

func (s *simulation) schedule(delay time.Duration, node *simulatedNode, event func()) {
	due := s.now + max(delay.Truncate(simulationStep), simulationStep)
	s.events[due] = append(s.events[due], func() {
		if node.isPaused {
			node.deferred = append(node.deferred, event)
		} else {
			s.applyEvent(node, event)
		}
	})
}

func (s *simulation) applyEvent(node *simulatedNode, event func()) {
	if node.isDead {
		return
	}
	event()
	node.planNextTick(s.getClockTick(node))
	output := node.takeEffects()
	for _, id := range output.staleControlNodes {
		if connection := node.connections[id]; connection != nil && connection.establishTime <= s.now {
			s.schedule(0, node, func() { s.closeConnection(node, id, connection) })
		}
	}
	if id := output.mtuPrecheckNode; id != 0 && s.dropsLargePackets {
		s.schedule(2*probeTimeout, node, func() { node.peer.recordPrecheckFailure(id) })
	}
	if output.needsBroadcast {
		snapshot := slices.Clone(node.table)
		for _, entry := range snapshot {
			if entry.node != node.self && s.random.Float64() >= s.broadcastLossRate {
				s.sendMessage(node, entry.node, nil, func(target *simulatedNode) { target.mergeTable(snapshot) })
			}
		}
	}
	for _, sent := range output.probes {
		s.sendProbe(node, sent)
	}
}

func (s *simulation) getDelay(r route) time.Duration {
	if r.from.GetSite() == r.to.GetSite() {
		return simulationStep
	}
	const minRetransmissionTimeout = 200 * ms
	delay := s.oneWayDelay + s.drawDuration(s.jitter)
	for timeout := 2*s.oneWayDelay + minRetransmissionTimeout; s.packetLossRate > 0 && s.random.Float64() < s.packetLossRate; timeout *= 2 {
		delay += timeout
	}
	return delay
}

func (s *simulation) closeConnection(node *simulatedNode, to ids.NodeID, connection *simulatedConnection) {
	if connection.isClosed {
		return
	}
	connection.isClosed = true
	delete(node.connections, to)
	for _, sent := range connection.pending {
		node.recordError(*sent)
	}
	connection.pending = nil
	node.reportFailure(to)
}

func (s *simulation) sendMessage(node *simulatedNode, to ids.NodeID, sent *probe, deliver func(*simulatedNode)) *simulatedConnection {
	forward, backward := route{node.self, to}, route{to, node.self}
	connection := node.connections[to]
	if connection == nil {
		connection = &simulatedConnection{target: s.nodes[to], establishTime: s.now + 2*(s.getDelay(forward)+s.getDelay(backward))}
		node.connections[to] = connection
		isAbsent := connection.target == nil || connection.target.isDead
		if connection.isBroken = isAbsent || s.isCut(forward) || s.isCut(backward); connection.isBroken {
			connection.establishTime = s.now + 2*time.Second
			if isAbsent && to.GetSite() == node.self.GetSite() {
				connection.establishTime = s.now
			}
			s.schedule(connection.establishTime-s.now, node, func() { s.closeConnection(node, to, connection) })
		}
	}
	if sent != nil {
		connection.pending = append(connection.pending, sent)
	}
	if connection.isBroken = connection.isBroken || s.isCut(forward); !connection.isBroken {
		s.schedule(max(connection.establishTime-s.now, 0)+s.getDelay(forward), connection.target, func() {
			if isCrossSite(forward) && (node.isFenced || connection.target.isFenced) {
				return
			}
			connection.target.recordMessage(node.self)
			deliver(connection.target)
		})
	}
	return connection
}

func (s *simulation) sendProbe(node *simulatedNode, sent probe) {
	s.probeCount++
	timeout, transferDelay := probeTimeout, time.Duration(0)
	if sent.isMTUCheck {
		s.mtuCheckCount++
		if !s.dropsLargePackets { // Otherwise the transport closes the silent connection after about probeTimeout.
			timeout, transferDelay = mtuCheckTimeout, s.mtuCheckDelay
		}
	}
	digest, sendTime := node.table.getDigest(), s.now
	var connection *simulatedConnection
	connection = s.sendMessage(node, sent.node, &sent, func(target *simulatedNode) {
		backward := route{sent.node, node.self}
		if connection.isBroken = connection.isBroken || s.isCut(backward) || sent.isMTUCheck && s.dropsLargePackets; connection.isBroken {
			return
		}
		var received table
		if sent.node.GetSite() == node.self.GetSite() && target.table.getDigest() != digest {
			received = slices.Clone(target.table)
		}
		s.schedule(s.getDelay(backward)+transferDelay, node, func() {
			if index := slices.Index(connection.pending, &sent); index >= 0 {
				connection.pending = slices.Delete(connection.pending, index, index+1)
				node.recordReply(sent, s.now-sendTime)
				node.mergeTable(received)
			}
		})
	})
	s.schedule(timeout, node, func() {
		if slices.Contains(connection.pending, &sent) {
			s.closeConnection(node, sent.node, connection)
		}
	})
}

func (s *simulation) getClockTick(node *simulatedNode) int {
	return int((s.now + node.clockOffset) / tickInterval)
}

// advanceStep gives a resumed node its tick before the messages that waited, which is the worse order.
func (s *simulation) advanceStep() {
	s.now += simulationStep
	for site := range ids.Site(2) {
		for _, node := range s.listRunning(site) {
			deferred := node.deferred
			if node.deferred = nil; s.getClockTick(node) >= node.plannedClockTick {
				s.applyEvent(node, func() { node.advanceTick(s.getClockTick(node)) })
			}
			for _, event := range deferred {
				s.applyEvent(node, event)
			}
		}
	}
	for _, event := range s.events[s.now] {
		event()
	}
	delete(s.events, s.now)
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.advanceStep()
	}
}

func (s *simulation) holdsForAll(site ids.Site, condition func(*simulatedNode) bool) bool {
	return !slices.ContainsFunc(s.listRunning(site), func(node *simulatedNode) bool { return !condition(node) })
}

// requireWithin runs until condition holds at every running node of site.
func (s *simulation) requireWithin(limit time.Duration, site ids.Site, condition func(*simulatedNode) bool) {
	s.t.Helper()
	start := s.now
	for !s.holdsForAll(site, condition) && s.now-start <= limit+time.Minute {
		s.advanceStep()
	}
	if s.now-start > limit {
		s.t.Fatalf("condition took %s at site %s, expected at most %s", s.now-start, site, limit)
	}
}

// requireThroughout runs for duration and checks condition at every running node of site after every step.
func (s *simulation) requireThroughout(duration time.Duration, site ids.Site, condition func(*simulatedNode) bool) {
	s.t.Helper()
	for start := s.now; s.now < start+duration; {
		if s.advanceStep(); !s.holdsForAll(site, condition) {
			s.t.Fatalf("condition failed at site %s after %s of %s", site, s.now-start, duration)
		}
	}
}

func hasVerdict(node *simulatedNode) bool   { return node.isPeerSiteGone() }
func hasNoVerdict(node *simulatedNode) bool { return !node.isPeerSiteGone() }

func findsUp(nodes ...ids.NodeID) func(*simulatedNode) bool {
	return func(observer *simulatedNode) bool {
		return !slices.ContainsFunc(nodes, func(id ids.NodeID) bool { return !observer.isUp(id) })
	}
}

func findsDown(nodes ...ids.NodeID) func(*simulatedNode) bool {
	return func(observer *simulatedNode) bool { return !slices.ContainsFunc(nodes, observer.isUp) }
}

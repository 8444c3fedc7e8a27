package clustertime

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

const (
	// maxTimeError allows for a time that a clock within tolerance has confirmed, and for the drift between two rounds.
	maxTimeError = 3 * tolerance
	// maxSlewPerRound is the default limit of chrony.
	maxSlewPerRound = roundInterval / 12
)

type simulatedProcess struct {
	node     ids.NodeID
	endpoint *transport.Transport
	siteSize int
	// isUp is the failure detector. If it is nil, all nodes seem up.
	isUp func(ids.NodeID) bool
	// clock is nil while the process is stopped.
	clock                 *Clock
	isPaused, isSuspended bool
	// partitionIndex is equal for the processes that reach each other.
	partitionIndex int
	reading        clock.Reading
	slewPerRound   time.Duration
}

func (p *simulatedProcess) isRunning() bool { return p.clock != nil && !p.isPaused && !p.isSuspended }

func (p *simulatedProcess) startProcess() {
	p.isPaused = false
	p.clock = &Clock{
		options:   Options{Transport: p.endpoint, GetNodes: func(site ids.Site) []ids.NodeID { return listSiteNodes(site, p.siteSize) }, IsUp: func(node ids.NodeID) bool { return p.isUp == nil || p.isUp(node) }, ReadClocks: func() clock.Reading { return p.reading }},
		processID: rand.Uint64() | 1, processStart: p.reading, outvoted: outvotedLocations{},
	}
}

// simulation runs the rounds of two sites and the witness, whose replies arrive in random order.
type simulation struct {
	t                 *testing.T
	random            *rand.Rand
	now               time.Duration
	processes         []*simulatedProcess
	events            []string
	hasDelayedReplies bool
}

func listSiteNodes(site ids.Site, siteSize int) (nodes []ids.NodeID) {
	for index := range siteSize {
		nodes = append(nodes, ids.NewNodeID(site, uint16(index+1)))
	}
	return nodes
}

func runSimulations(t *testing.T, run func(*simulation)) { runSimulationsOfSize(t, clocksPerSite, run) }

func runSimulationsOfSize(t *testing.T, siteSize int, run func(*simulation)) {
	const seedCount = 40
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	network, nodes := transporttest.NewNetwork(t), slices.Concat(listSiteNodes(ids.SiteA, siteSize), listSiteNodes(ids.SiteB, siteSize), []ids.NodeID{ids.Witness})
	var endpoints []*transport.Transport
	for _, node := range nodes {
		endpoints = append(endpoints, network.StartTransport(node))
	}
	for seed := range uint64(seedCount) {
		s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: right, events: []string{fmt.Sprint("seed ", seed)}}
		for index, node := range nodes {
			s.processes = append(s.processes, &simulatedProcess{node: node, endpoint: endpoints[index], siteSize: siteSize, reading: clock.Reading{Wall: right}})
		}
		run(s)
	}
}

func (s *simulation) applyEvent(name string, processes []*simulatedProcess, apply func(*simulatedProcess)) {
	event := fmt.Sprint(s.now-right, " ", name)
	for _, p := range processes {
		apply(p)
		event += " " + p.node.String()
	}
	s.events = append(s.events, event)
}

func (s *simulation) getLocation(index int) []*simulatedProcess {
	siteSize := len(s.processes) / 2
	return s.processes[index*siteSize : min((index+1)*siteSize, len(s.processes))]
}

func (s *simulation) pickProcess() []*simulatedProcess {
	return s.processes[s.random.IntN(len(s.processes)):][:1]
}

// injectProcessFault starts, restarts, stops, pauses or resumes one process or one location.
func (s *simulation) injectProcessFault() {
	targets := s.pickProcess()
	if s.random.IntN(3) == 0 {
		targets = s.getLocation(s.random.IntN(3))
	}
	switch s.random.IntN(6) {
	case 0:
		s.applyEvent("stop", targets, func(p *simulatedProcess) { p.clock = nil })
	case 1:
		s.applyEvent("pause", targets, func(p *simulatedProcess) { p.isPaused = true })
	case 2:
		s.applyEvent("resume", targets, func(p *simulatedProcess) { p.isPaused = false })
	default:
		s.startProcesses(targets...)
	}
}

func (s *simulation) injectClockFault(targets []*simulatedProcess) {
	if s.random.IntN(2) == 0 {
		slew := time.Duration(s.random.IntN(3)-1) * maxSlewPerRound
		s.applyEvent(fmt.Sprint("slew ", slew), targets, func(p *simulatedProcess) { p.slewPerRound = slew })
		return
	}
	offset := []time.Duration{0, day, -day, 8 * time.Second, -8 * time.Second}[s.random.IntN(5)]
	s.applyEvent(fmt.Sprint("step to ", offset), targets, func(p *simulatedProcess) { p.reading.Wall = s.now + offset })
}

// runRounds calls check, unless it is nil, after each round of each node that has a time.
func (s *simulation) runRounds(roundCount int, check func(*simulatedProcess)) {
	for range roundCount {
		s.now += roundInterval
		for _, p := range s.processes {
			if !p.isSuspended {
				p.reading.Monotonic += roundInterval + p.slewPerRound
				p.reading.Wall += roundInterval + p.slewPerRound
			}
		}
		for _, index := range s.random.Perm(len(s.processes) - 1) {
			if p := s.processes[index]; p.isRunning() {
				if s.runRound(p); check != nil && p.clock.latest.Load() != nil {
					check(p)
				}
			}
		}
	}
}

func (s *simulation) runRound(p *simulatedProcess) {
	started := p.clock.planRound()
	// A pause of this process delays the replies that are in flight.
	var replyDelay time.Duration
	if s.hasDelayedReplies && s.random.IntN(50) == 0 {
		replyDelay = 10 * time.Second
	}
	for _, index := range s.random.Perm(len(s.processes)) {
		if source := s.processes[index]; slices.Contains(started.sources, source.node) {
			var reply []byte
			if source.isRunning() && source.partitionIndex == p.partitionIndex {
				reply = source.clock.getOwnReport(source.clock.latest.Load(), source.reading).encodeReply()
			}
			started.replies <- decodeReply(source.node, reply, replyDelay)
		}
	}
	p.clock.finishRound(started)
	p.clock.lateReaders.Wait()
}

func (s *simulation) requireCondition(p *simulatedProcess, isTrue bool, description string) {
	if !isTrue {
		latest := p.clock.latest.Load()
		require.Failf(s.t, description, "node %s at %s: error %s, %+v\n%s", p.node, s.now-right, latest.agreed-s.now, *latest, strings.Join(s.events, "\n"))
	}
}

func (s *simulation) getTrueTime(offset time.Duration) time.Time {
	return time.Unix(0, int64(s.now+offset))
}

func (s *simulation) requireNoEarlyDeadline(p *simulatedProcess) {
	s.requireCondition(p, p.clock.GetEarliestTime().Before(s.getTrueTime(maxTimeError)), "an envelope expires early")
}

// requireTrueTimeInBounds accepts an uncertain time, at which no step is appended.
func (s *simulation) requireTrueTimeInBounds(p *simulatedProcess) {
	s.requireNoEarlyDeadline(p)
	agreed, isCertain := p.clock.ReadTime()
	_, lead := p.clock.GetDispute()
	s.requireCondition(p, !isCertain || agreed.Add(lead).After(s.getTrueTime(-maxTimeError)), "an expired envelope accepts an action")
	hasPassed, _ := p.clock.JudgeDeadline(s.getTrueTime(maxTimeError))
	s.requireCondition(p, !hasPassed, "a valid token is refused")
}

func (s *simulation) requireUndisputedTime(p *simulatedProcess) {
	latest, isCertain := p.clock.ReadLatestTime()
	s.requireCondition(p, isCertain && latest.Sub(s.getTrueTime(0)).Abs() < maxTimeError, "the time is disputed or wrong")
}

func countRunning(processes []*simulatedProcess) (runningCount int) {
	for _, p := range processes {
		if p.isRunning() {
			runningCount++
		}
	}
	return runningCount
}

func TestRandomProcessFaultsDisputeNoRightTime(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		for range 30 {
			s.injectProcessFault()
			s.runRounds(s.random.IntN(6), func(p *simulatedProcess) {
				s.requireTrueTimeInBounds(p)
				s.requireCondition(p, p.clock.GetDisputedSpan() == 0, "a token is disputed")
				hasStartedAlone := !p.clock.latest.Load().isConfirmed && countRunning(s.processes) == countRunning(s.getLocation(slices.Index(s.processes, p)/clocksPerSite))
				if !hasStartedAlone {
					s.requireUndisputedTime(p)
				}
			})
		}
	})
}

// Any process may be silent, except that the wrong location never runs without a process of another one.
func TestRandomClockFaultsOfOneLocationEndNoDeadline(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		wrongLocation := s.getLocation(s.random.IntN(3))
		s.injectClockFault(wrongLocation)
		for range 30 {
			if s.injectProcessFault(); s.random.IntN(4) == 0 {
				s.injectClockFault(wrongLocation)
			}
			if countRunning(s.processes) > countRunning(wrongLocation) {
				s.runRounds(s.random.IntN(25), s.requireTrueTimeInBounds)
			}
		}
		s.resumeOrStartProcesses()
		s.runRounds(2, s.requireTrueTimeInBounds)
		s.runRounds(2, s.requireUndisputedTime)
	})
}

// The second wrong clock is a node's, because a witness that agrees with a wrong site is a second location.
func TestRandomClockFaultsOfOneLocationAndOneNodeEndNoDeadline(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		wrongLocation, wrongNode := s.getLocation(s.random.IntN(3)), s.processes[s.random.IntN(2*clocksPerSite):][:1]
		wrongClocks := [][]*simulatedProcess{wrongLocation, wrongNode, slices.Concat(wrongLocation, wrongNode)}
		s.injectClockFault(wrongClocks[2])
		s.startProcesses(s.processes...)
		s.runRounds(1, s.requireTrueTimeInBounds)
		s.hasDelayedReplies = true
		for range 10 {
			s.startProcesses(s.pickProcess()...)
			silent := s.pickProcess()
			s.applyEvent("pause", silent, func(p *simulatedProcess) { p.isPaused = true })
			s.injectClockFault(wrongClocks[s.random.IntN(len(wrongClocks))])
			s.runRounds(s.random.IntN(25), s.requireTrueTimeInBounds)
			s.applyEvent("resume", silent, func(p *simulatedProcess) { p.isPaused = false })
		}
	})
}

// The other processes fail at random during the suspension. At least one of them runs after it.
func TestRandomSuspensionOfOneSiteHidesNoDeadline(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		s.startProcesses(s.processes...)
		s.runRounds(2, s.requireUndisputedTime)
		site := s.getLocation(s.random.IntN(2))
		s.applyEvent("suspend", site, func(p *simulatedProcess) { p.isSuspended = true })
		for range 8 {
			s.injectProcessFault()
			s.runRounds(1+s.random.IntN(10), s.requireNoEarlyDeadline)
		}
		s.applyEvent("end suspension", site, func(p *simulatedProcess) { p.isSuspended = false })
		if countRunning(s.processes) > countRunning(site) {
			s.runRounds(30, func(p *simulatedProcess) {
				// One running process disputes the time by a lead that also ends tokens.
				if s.requireNoEarlyDeadline(p); p.clock.latest.Load().disputedLead == 0 {
					s.requireTrueTimeInBounds(p)
				}
			})
		}
	})
}

// One process of the remaining site at a time restarts, so only its neighbors know the earlier rounds.
func TestRandomRestartsKeepAWitnessOutvoted(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		siteIndex := s.random.IntN(2)
		site, witness := s.getLocation(siteIndex), s.getLocation(2)
		s.startProcesses(s.processes...)
		s.runRounds(s.random.IntN(2), nil)
		pausedNodes := site[:s.random.IntN(2)]
		s.setPaused(true, pausedNodes...)
		offset := []time.Duration{day, -day, 8 * time.Second}[s.random.IntN(3)]
		s.applyEvent(fmt.Sprint("step to ", offset), witness, func(p *simulatedProcess) { p.reading.Wall += offset })
		s.runRounds(3, s.requireUndisputedTime)
		s.applyEvent("stop", s.getLocation(1-siteIndex), func(p *simulatedProcess) { p.clock = nil })
		s.setPaused(false, pausedNodes...)
		for range 10 {
			s.runRounds(1+s.random.IntN(5), s.requireUndisputedTime)
			s.startProcesses(slices.Concat(site, witness)[s.random.IntN(clocksPerSite+1)])
		}
	})
}

// The isolated site has the older confirmation. Either its clocks are slewed, or the other site is suspended after the loss of the witness.
func TestRandomClockFaultDuringAnIsolationHidesNoDeadline(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		siteIndex := s.random.IntN(2)
		isolatedSite, otherSite, isSlewed := s.getLocation(siteIndex), s.getLocation(1-siteIndex), s.random.IntN(3) == 0
		s.startProcesses(s.processes...)
		s.runRounds(2, s.requireUndisputedTime)
		s.applyEvent("isolate", isolatedSite, func(p *simulatedProcess) { p.partitionIndex = 1 })
		if isSlewed {
			slew := time.Duration(2*s.random.IntN(2)-1) * maxSlewPerRound
			s.applyEvent(fmt.Sprint("slew ", slew), isolatedSite, func(p *simulatedProcess) { p.slewPerRound = slew })
		}
		s.runRounds(s.random.IntN(150), nil)
		s.applyEvent("stop", s.getLocation(2), func(p *simulatedProcess) { p.clock = nil })
		if !isSlewed {
			s.applyEvent("suspend", otherSite, func(p *simulatedProcess) { p.isSuspended = true })
			s.runRounds(1+s.random.IntN(20), nil)
			s.applyEvent("end suspension", otherSite, func(p *simulatedProcess) { p.isSuspended = false })
		}
		s.runRounds(s.random.IntN(5), nil)
		s.applyEvent("heal", isolatedSite, func(p *simulatedProcess) { p.partitionIndex = 0 })
		for range 5 {
			s.runRounds(1+s.random.IntN(8), func(p *simulatedProcess) {
				s.requireTrueTimeInBounds(p)
				hasPassed, isDisputed := p.clock.JudgeDeadline(s.getTrueTime(-maxTimeError))
				s.requireCondition(p, hasPassed || isDisputed, "an expired token is accepted")
			})
			s.startProcesses(s.processes[s.random.IntN(2*clocksPerSite)])
		}
		s.startProcesses(s.getLocation(2)...)
		s.runRounds(2, s.requireTrueTimeInBounds)
		s.runRounds(2, s.requireUndisputedTime)
	})
}

// Two suspended nodes are a minority of their site, but can be a majority of the clocks that a round selects.
func TestRandomSuspensionOfAMinorityOfEachSiteConfirmsNoTime(t *testing.T) {
	for _, siteSize := range []int{5, 7} {
		runSimulationsOfSize(t, siteSize, func(s *simulation) {
			s.startProcesses(s.processes...)
			s.runRounds(3, s.requireUndisputedTime)
			s.setPaused(s.random.IntN(2) == 0, s.getLocation(2)...)
			suspended := slices.Concat(s.getLocation(0)[:siteSize/2], s.getLocation(1)[:siteSize/2])
			s.applyEvent("suspend", suspended, func(p *simulatedProcess) { p.isSuspended = true })
			s.runRounds(12, s.requireUndisputedTime)
			// The site round of the first request finds a neighbor that is ahead.
			s.applyEvent("end suspension", suspended, func(p *simulatedProcess) {
				p.isSuspended = false
				p.clock.joinComparison(true, nil)
			})
			s.runRounds(2, func(p *simulatedProcess) {
				agreed, isCertain := p.clock.ReadTime()
				s.requireCondition(p, !isCertain || agreed.Sub(s.getTrueTime(0)).Abs() < maxTimeError, "a step is backdated")
			})
			s.runRounds(20, s.requireUndisputedTime)
		})
	}
}

// No two locations confirm a time. The slewed node reaches both its neighbors, or one neighbor and one other location.
func TestRandomSlewOfOneNodeMovesNoAgreedTime(t *testing.T) {
	runSimulations(t, func(s *simulation) {
		site, peerSite, witness := s.getLocation(0), s.getLocation(1), s.getLocation(2)
		s.startProcesses(s.processes...)
		s.runRounds(2, s.requireUndisputedTime)
		stopped := [][]*simulatedProcess{slices.Concat(peerSite, witness), slices.Concat(peerSite, site[:1]), slices.Concat(witness, site[:1])}
		s.applyEvent("stop", stopped[s.random.IntN(len(stopped))], func(p *simulatedProcess) { p.clock = nil })
		slew := time.Duration(2*s.random.IntN(2)-1) * maxSlewPerRound
		s.applyEvent(fmt.Sprint("slew ", slew), site[2:], func(p *simulatedProcess) { p.slewPerRound = slew })
		s.runRounds(70, s.requireUndisputedTime)
	})
}

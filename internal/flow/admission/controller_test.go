package admission

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

const (
	fileSize, smallFileSize = 400 << 10, 4 << 10
	baseRoundTrip           = 30 * time.Millisecond
	// Latencies and bytes count from steadyTime to endTime.
	steadyTime, endTime = 6 * time.Second, 26 * time.Second
	// linkCapacity is 100 Mbit/s, in bytes per second.
	linkCapacity       = 12.5e6
	processingCapacity = 200e6
)

// simulation is a cluster in virtual time whose nodes share one FIFO resource.
type simulation struct {
	t         *testing.T
	nodes     []*Controller
	capacity  float64
	isLink    bool
	startTime time.Time
	clients   sync.WaitGroup

	mutex    sync.Mutex
	idleTime time.Time
	// machineDelay is added to every round trip.
	machineDelay time.Duration
	// routerQueue is the part of the link's queue that a probe sees.
	routerQueue time.Duration
	// returnQueue delays every reply of the peer site.
	returnQueue time.Duration
	isLinkCut   bool
}

type outcome struct {
	refusalCount int
	steadyCost   int64
	latencies    []time.Duration
}

func (o *outcome) getPercentile(percent int) time.Duration {
	slices.Sort(o.latencies)
	return o.latencies[len(o.latencies)*percent/100]
}

func runSimulation(t *testing.T, nodeCount int, capacity float64, isLink bool, run func(*simulation)) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{t: t, capacity: capacity, isLink: isLink, routerQueue: 100 * time.Millisecond}
		for range nodeCount {
			node := NewController(MaxMemoryBudget)
			go node.RunProbes(t.Context(), s.startProbe)
			s.nodes = append(s.nodes, node)
		}
		// The controllers' goroutines must end by themselves, or synctest reports a deadlock.
		defer time.Sleep(2 * unusedDuration)
		time.Sleep(2 * idleProbeInterval)
		s.startTime = time.Now()
		run(s)
		for _, node := range s.nodes {
			for resource, state := range node.GetStates() {
				require.Zero(t, state.Used+state.Queued, resource)
			}
		}
	})
}

func (s *simulation) startProbe(crossesLink bool, done func(ProbeResult)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if crossesLink && s.isLinkCut {
		return
	}
	roundTrip := time.Millisecond + s.machineDelay
	if crossesLink {
		roundTrip += baseRoundTrip
	}
	if crossesLink && s.isLink {
		roundTrip += min(max(time.Until(s.idleTime), 0), s.routerQueue)
	}
	result := ProbeResult{RoundTrip: roundTrip}
	if crossesLink {
		result = ProbeResult{RoundTrip: roundTrip + s.returnQueue, ReturnDelay: time.Hour + s.returnQueue}
	}
	time.AfterFunc(result.RoundTrip, func() { done(result) })
}

// occupyResource returns the time until the acknowledgement.
func (s *simulation) occupyResource(cost int64) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := max(time.Until(s.idleTime), 0) + time.Duration(float64(cost)/s.capacity*float64(time.Second))
	s.idleTime = time.Now().Add(delay)
	return delay + baseRoundTrip + s.machineDelay + s.returnQueue
}

func (s *simulation) sendWrite(node *Controller, tenant string, size int64, result *outcome) {
	var ticket Ticket
	startTime := time.Now()
	err := ticket.AdmitRequest(s.t.Context(), node, Demand{Account: Account{ids.NewTenant(tenant), ClassCreate}, BodyBytes: size, FileBytes: size})
	if err == nil {
		ticket.FinishBody(s.t.Context())
		time.Sleep(s.occupyResource(RequestCost + size))
		ticket.RecordWrite()
		ticket.ReleasePermits()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if elapsed := time.Since(s.startTime); err != nil {
		result.refusalCount++
	} else if elapsed > steadyTime && elapsed < endTime {
		result.steadyCost += RequestCost + size
		result.latencies = append(result.latencies, time.Since(startTime))
	}
}

// offerLoad starts Poisson arrivals at the given multiple of the capacity.
func (s *simulation) offerLoad(tenant string, size int64, load float64) *outcome {
	result, random := new(outcome), rand.New(rand.NewPCG(1, uint64(size)))
	s.clients.Go(func() {
		for time.Since(s.startTime) < endTime {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(RequestCost+size) / s.capacity / load * float64(time.Second)))
			node := s.nodes[random.IntN(len(s.nodes))]
			s.clients.Go(func() { s.sendWrite(node, tenant, size, result) })
		}
	})
	return result
}

func (s *simulation) getUtilization(result *outcome) float64 {
	return float64(result.steadyCost) / s.capacity / (endTime - steadyTime).Seconds()
}

func TestOverloadKeepsThroughputAndLatency(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount int
		capacity  float64
		isLink    bool
		size      int64
		maxP99    time.Duration
	}{
		"link of one node":  {1, linkCapacity, true, fileSize, 400 * time.Millisecond},
		"link of ten nodes": {10, 5 * linkCapacity, true, fileSize, 600 * time.Millisecond},
		"large writes":      {3, processingCapacity, false, fileSize, 300 * time.Millisecond},
		"small writes":      {1, processingCapacity / 8, false, smallFileSize, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, test.nodeCount, test.capacity, test.isLink, func(s *simulation) {
				result := s.offerLoad("greedy", test.size, 1.5)
				s.clients.Wait()
				s.t.Logf("utilization %.2f, p99 %s", s.getUtilization(result), result.getPercentile(99))
				require.Greater(s.t, s.getUtilization(result), 0.9)
				require.Less(s.t, result.getPercentile(99), test.maxP99)
			})
		})
	}
}

func TestMildOverloadBehindAShortRouterQueue(t *testing.T) {
	runSimulation(t, 1, linkCapacity/2, true, func(s *simulation) {
		s.mutex.Lock()
		s.routerQueue = 20 * time.Millisecond
		s.mutex.Unlock()
		result := s.offerLoad("greedy", fileSize, 1.2)
		s.clients.Wait()
		s.t.Logf("utilization %.2f, p99 %s", s.getUtilization(result), result.getPercentile(99))
		require.Greater(s.t, s.getUtilization(result), 0.9)
		require.Less(s.t, result.getPercentile(99), 700*time.Millisecond)
	})
}

func TestQueueOfTheOtherDirectionDoesNotLowerTheLimit(t *testing.T) {
	runSimulation(t, 1, linkCapacity, true, func(s *simulation) {
		s.mutex.Lock()
		s.returnQueue = 60 * time.Millisecond
		s.mutex.Unlock()
		result := s.offerLoad("greedy", fileSize, 1.5)
		s.clients.Wait()
		require.Greater(s.t, s.getUtilization(result), 0.9)
	})
}

func TestGreedyTenantDoesNotDisplaceAnother(t *testing.T) {
	for isLink, capacity := range map[bool]float64{true: linkCapacity, false: processingCapacity} {
		for _, load := range []float64{0.02, 0.25} {
			runSimulation(t, 3, capacity, isLink, func(s *simulation) {
				greedy, signer := s.offerLoad("greedy", fileSize, 3), s.offerLoad("signer", fileSize/8, load)
				s.clients.Wait()
				s.t.Logf("link %t, load %g: greedy %.2f, signer's p99 %s", isLink, load, s.getUtilization(greedy), signer.getPercentile(99))
				require.Zero(s.t, signer.refusalCount)
				require.Greater(s.t, s.getUtilization(greedy)+load, 0.7)
				if !isLink && load < 1.0/lightUsageDivisor {
					require.Less(s.t, signer.getPercentile(99), 2*baseRoundTrip+processingAllowance/2)
				}
			})
		}
	}
}

func TestNoRefusalBelowCapacity(t *testing.T) {
	for name, disturb := range map[string]func(*simulation, *outcome){
		"stall": func(s *simulation, _ *outcome) { s.occupyResource(int64(1.2 * s.capacity)) },
		"burst": func(s *simulation, result *outcome) {
			for index := range int(s.capacity / fileSize) {
				s.clients.Go(func() { s.sendWrite(s.nodes[index%len(s.nodes)], "demo", fileSize, result) })
			}
		},
		"slow machine": func(s *simulation, _ *outcome) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.machineDelay = 100 * time.Millisecond
		},
	} {
		for _, isLink := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				runSimulation(t, 3, processingCapacity, isLink, func(s *simulation) {
					result := s.offerLoad("demo", fileSize, 0.7)
					time.Sleep(steadyTime)
					disturb(s, result)
					s.clients.Wait()
					require.Zero(s.t, result.refusalCount, "link %t", isLink)
				})
			})
		}
	}
}

func TestClosedLoopIsSlowedButNotRefused(t *testing.T) {
	runSimulation(t, 1, linkCapacity, true, func(s *simulation) {
		result := new(outcome)
		for range 24 {
			s.clients.Go(func() {
				for ; time.Since(s.startTime) < endTime; time.Sleep(time.Millisecond) {
					s.sendWrite(s.nodes[0], "demo", fileSize, result)
				}
			})
		}
		s.clients.Wait()
		require.Zero(s.t, result.refusalCount)
		require.Greater(s.t, s.getUtilization(result), 0.9)
	})
}

func TestLargeFileTakesTurnsOnTheLink(t *testing.T) {
	const segmentSize, segmentCount = 256 << 10, 1024
	runSimulation(t, 1, linkCapacity, true, func(s *simulation) {
		result, window := s.offerLoad("demo", fileSize, 0.2), make(chan struct{}, 16)
		gate := SegmentGate{Controller: s.nodes[0], Tenant: ids.NewTenant("demo")}
		for range segmentCount {
			release, err := gate.AdmitSegment(s.t.Context(), segmentSize)
			require.NoError(s.t, err)
			window <- struct{}{}
			s.clients.Go(func() {
				time.Sleep(s.occupyResource(segmentSize))
				release()
				<-window
			})
		}
		s.clients.Wait()
		require.Zero(s.t, result.refusalCount)
		require.Less(s.t, result.getPercentile(50), 200*time.Millisecond)
	})
}

func TestLoweredLimitRefusesNoSmallLoad(t *testing.T) {
	runSimulation(t, 1, processingCapacity, false, func(s *simulation) {
		limiter := s.nodes[0].Processing
		limiter.onUse, limiter.limit, limiter.overload.remainingDuration = func() {}, minIsolationLimit, overloadExpiry
		for range 256 {
			s.clients.Go(func() {
				permit, err := limiter.AcquirePermit(s.t.Context(), Account{Class: ClassCreate}, RequestCost)
				defer permit.Release()
				assert.NoError(s.t, err)
				time.Sleep(2 * waitTimeout)
			})
		}
		s.clients.Wait()
	})
}

func TestSlowClientHoldsNoPermit(t *testing.T) {
	runSimulation(t, 1, linkCapacity, true, func(s *simulation) {
		var ticket Ticket
		defer ticket.ReleasePermits()
		require.NoError(s.t, ticket.AdmitRequest(s.t.Context(), s.nodes[0], Demand{BodyBytes: fileSize, FileBytes: fileSize}))
		time.Sleep(2 * slowBodyDuration)
		require.Zero(s.t, s.nodes[0].Link.getState().Used)
		ticket.FinishBody(s.t.Context())
		require.EqualValues(s.t, fileSize, s.nodes[0].Link.getState().Used)
	})
}

package virtual

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

const (
	// From detectionLimit after a node has become slow, actions are about as fast as before.
	detectionLimit = 2 * time.Second
	// slowNodeWaitLimit is the longest wait until then.
	slowNodeWaitLimit = time.Second
)

// measureWrites sends creates and uploads to nodes in turn for duration, in an open loop.
func measureWrites(t *testing.T, s *scenario.Scenario, nodes []string, hasUploads bool, duration time.Duration) (p99, longestWait time.Duration) {
	const interval = 10 * time.Millisecond
	waits := make([]time.Duration, duration/interval)
	var running sync.WaitGroup
	for index := range waits {
		running.Go(func() {
			file := history.NewFile(scenario.SmallFileSize)
			request := s.NewCreate(file)
			if hasUploads && index%3 == 0 {
				request = s.NewUpload(file)
			}
			write := s.SendOnce(nodes[index%len(nodes)], request)
			assert.Equal(t, client.TwoSite, write.Durability, "%s", write)
			waits[index] = write.End - write.Start
		})
		time.Sleep(interval)
	}
	running.Wait()
	slices.Sort(waits)
	return waits[len(waits)*99/100-1], waits[len(waits)-1]
}

func getDegradedNodes(s *scenario.Scenario) []string {
	return s.WaitForStatus("a", "answers", func(client.SiteStatus) bool { return true }).DegradedNodes
}

func requireSteadyVerdicts(t *testing.T, s *scenario.Scenario, expected []string, duration time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(250 * time.Millisecond) {
		require.ElementsMatch(t, expected, getDegradedNodes(s))
	}
}

func TestActionsAvoidSlowNodes(t *testing.T) {
	for name, test := range map[string]struct {
		nodesPerSite      int
		faults, slowNodes []string
	}{
		"delay":          {5, []string{"delay a1 a 25ms", "delay a1 b 25ms"}, []string{"a1"}},
		"pauses":         {5, []string{"slow a1 --pause 400ms --period 500ms"}, []string{"a1"}},
		"disk":           {3, []string{"slow-disk a1 100ms"}, []string{"a1"}},
		"three machines": {7, []string{"slow a1 50ms", "slow-disk a4 100ms", "slow b3 50ms"}, []string{"a1", "a4"}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				entryNodes := []string{"a2", "b1", "a3", "b2"}
				hasUploads := len(test.slowNodes) == 1 // To tell 201 from 200, an upload must ask one of two slow nodes.
				healthyP99, _ := measureWrites(t, s, entryNodes, hasUploads, time.Second)
				s.InjectFaults(test.faults...)
				_, onsetWait := measureWrites(t, s, entryNodes, hasUploads, detectionLimit)
				// The first write to a shard after its handover takes two round trips, so a p99 needs several hundred writes.
				p99, laterWait := measureWrites(t, s, entryNodes, hasUploads, 5*time.Second)
				s.ReportTiming("longest wait", max(onsetWait, laterWait), slowNodeWaitLimit)
				s.ReportTiming("p99 after the detection", p99, healthyP99*6/5)
				requireSteadyVerdicts(t, s, test.slowNodes, 8*time.Second)

				s.InjectFaults("heal", "resume a", "resume b")
				s.WaitForStatus("a", "has no degraded node", func(status client.SiteStatus) bool { return status.NodesDegraded == 0 })
				s.FinishScenario()
			}, func(options *testcluster.Options) { options.NodesPerSite = test.nodesPerSite })
		})
	}
}

// The observers and the controls of each slow node include the other two.
func TestThreeSlowNodesOfASiteAreFound(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("slow a1 50ms", "slow a4 50ms", "slow a6 50ms")
		s.WaitForStatus("a", "has three degraded nodes", func(status client.SiteStatus) bool { return status.NodesDegraded == 3 })
		time.Sleep(time.Second) // The verdicts reach the slow nodes later.
		requireSteadyVerdicts(t, s, []string{"a1", "a4", "a6"}, time.Second)
	}, func(options *testcluster.Options) { options.NodesPerSite = 7 })
}

func TestNoNodeIsDegradedIfItsWholeSiteIsSlow(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.StartLoad()
		s.InjectFaults("slow a 30ms")
		requireSteadyVerdicts(t, s, nil, 5*time.Second)
	})
}

func TestNoNodeIsDegradedForShortStalls(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.StartLoad()
		for range 3 {
			s.InjectFaults("slow a1 100ms")
			time.Sleep(400 * time.Millisecond)
			s.InjectFaults("resume a1")
			requireSteadyVerdicts(t, s, nil, 2*time.Second)
		}
	})
}

// A rise of the whole site's latency, as under a new load, causes examinations that use up each node's allowance.
func TestSlowNodeIsFoundSoonAfterFalseAlarms(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		entryNodes := []string{"a1", "a2"}
		s.InjectFaults("delay a a 5ms")
		measureWrites(t, s, entryNodes, false, 4*time.Second)
		s.InjectFaults("delay a1 a 50ms")
		measureWrites(t, s, entryNodes, false, 1500*time.Millisecond)
		require.Equal(t, []string{"a1"}, getDegradedNodes(s))
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}

func TestNodeWithACappedNetworkIsFound(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("slow a1 --bandwidth-mbit 100")
		s.CreateBacklog("a1", 10, 250_000)
		s.WaitForStatus("a", "has a degraded node", func(status client.SiteStatus) bool { return status.NodesDegraded > 0 })
		time.Sleep(time.Second) // The verdict reaches the other nodes later.
		requireSteadyVerdicts(t, s, []string{"a1"}, time.Second)
	})
}

// Package faults runs fault scenarios on process clusters and in virtual time. Each runs under the workload of
// `serafin check`, and ends with its audit and all its checks.
package faults

import (
	"testing"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// fixture is a cluster under recorded load.
type fixture struct {
	*scenario.Scenario
	t *testing.T
}

// startScenario returns once both sites are signing.
func startScenario(t *testing.T, adjustments ...func(*testcluster.Options)) *fixture {
	s := &fixture{scenario.Start(t, adjustments...), t}
	s.StartLoad()
	s.WaitForActions(client.TwoSite, "a", "b")
	return s
}

// runVirtualScenario is startScenario in virtual time.
func runVirtualScenario(t *testing.T, test func(*testing.T, *fixture), adjustments ...func(*testcluster.Options)) {
	runIdleVirtualScenario(t, func(t *testing.T, s *fixture) {
		s.StartLoad()
		s.WaitForActions(client.TwoSite, "a", "b")
		test(t, s)
	}, adjustments...)
}

// runIdleVirtualScenario starts no load.
func runIdleVirtualScenario(t *testing.T, test func(*testing.T, *fixture), adjustments ...func(*testcluster.Options)) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) { test(t, &fixture{s, t}) }, adjustments...)
}

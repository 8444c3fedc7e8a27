// Package faults runs fault scenarios on process clusters. Each runs under the workload of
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

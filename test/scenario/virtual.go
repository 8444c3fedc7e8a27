package scenario

import (
	"os"
	"testing"

	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

// RunVirtual is Start for a cluster in virtual time, with every time limit enforced. It must be the last statement of a
// test or subtest; see virtualcluster.RunTest. test must use its own t, which has no Run or Parallel.
func RunVirtual(t *testing.T, test func(t *testing.T, s *Scenario), adjustments ...func(*testcluster.Options)) {
	t.Helper()
	RunVirtualOnHosts(t, 1, test, adjustments...)
}

// RunVirtualOnHosts is RunVirtual with the hostCount of virtualcluster.Start.
func RunVirtualOnHosts(t *testing.T, hostCount int, test func(t *testing.T, s *Scenario), adjustments ...func(*testcluster.Options)) {
	t.Helper()
	t.Parallel()
	virtualcluster.RunTest(t, func(t *testing.T) {
		options := newOptions(adjustments)
		options.Directory = os.TempDir() // It belongs to this child process, and the parent removes it.
		virtual := virtualcluster.Start(t, options, hostCount)
		s := newScenario(t, testcluster.Attach(t, options.Directory, virtual.File, virtual.ApplyFault), options)
		virtual.ResetLogTime()
		s.Virtual, s.Injector = virtual, injector.NewVirtual(virtual.ApplyFault, s.Recorder)
		test(t, s)
	})
}

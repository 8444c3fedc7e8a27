package faults

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// machineFailureLimit is the longest wait of a client when one machine fails.
const machineFailureLimit = 1500 * time.Millisecond

// machineFailures holds the commands that fail node a1, with signing after each but the last.
var machineFailures = map[string][]string{
	"kill":     {"kill a1", "start a1"},
	"pause":    {"pause a1", "resume a1"},
	"wipe":     {"wipe a1", "start a1"},
	"rollback": {"snapshot a1", "rollback a1", "start a1"},
}

// failTwoMachinesInTurn fails a1 by commands and awaits its repair. It then kills a2, so that site a depends on a1.
func (s *fixture) failTwoMachinesInTurn(commands []string, durability client.Durability) {
	s.t.Helper()
	stopSigner := s.StartSigner()
	for _, command := range commands {
		s.InjectFaults(command)
		s.WaitForActions(durability, "a")
	}
	s.WaitUntilRepaired("a")
	s.InjectFaults("kill a2")
	s.WaitForActions(durability, "a")
	s.ReportTiming("longest wait", stopSigner(), machineFailureLimit)
}

func TestMachineFailsWhileBothSitesAreUp(t *testing.T) {
	t.Parallel()
	for name, commands := range machineFailures {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t)
			s.failTwoMachinesInTurn(commands, client.TwoSite)
			s.InjectFaults("start a2")
			s.FinishScenario()
		})
	}
}

func TestMachineFailsWhileSiteIsAlone(t *testing.T) {
	t.Parallel()
	for name, commands := range machineFailures {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, scenario.WithoutCleanup)
			s.killAndAwaitHandoff("b")
			s.failTwoMachinesInTurn(commands, client.SingleSite)
			s.AuditSite("a")
			s.InjectFaults("start a2", "start b")
			s.FinishScenario()
		})
	}
}

func TestEachMachineIsKilledInTurn(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		stopSigner := s.StartSigner()
		for _, node := range s.File.Nodes {
			s.InjectFaults("kill " + node.Name)
			s.WaitForActions(client.TwoSite, "a", "b")
			s.InjectFaults("start " + node.Name)
			s.WaitUntilRepaired(node.Site)
		}
		s.ReportTiming("longest wait", stopSigner(), machineFailureLimit)
		s.FinishScenario()
	})
}

func TestAllProcessesRestart(t *testing.T) {
	s := startScenario(t)
	s.InjectFaults("kill a", "kill b", "kill witness", "start witness", "start b", "start a")
	s.WaitForActions(client.TwoSite, "a", "b")
	s.FinishScenario()
}

// The missing machine may hold the only current copy, and no other site can tell, so only the operator can give it up.
func TestLoneSiteRestartsWithOneMachineMissing(t *testing.T) {
	s := startScenario(t)
	s.killAndAwaitHandoff("b")
	id := s.CreateEnvelope("a")
	s.InjectFaults("kill a", "start a2", "start a3")
	s.RequireUnavailable("a", id)
	s.recoverSiteA()
	s.WaitForActions(client.SingleSite, "a")
	s.AuditSite("a")
	s.InjectFaults("start a", "start b")
	s.FinishScenario()
}

// https://github.com/etcd-io/etcd/issues/13509
func TestOtherMachineDiesBeforeWipedMachineIsRepaired(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"wipe", "rollback"} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t)
			for _, command := range machineFailures[name] {
				s.WaitForActions(client.TwoSite, "a")
				s.InjectFaults(command)
			}
			// Node a1 runs, but may not be admitted before a2 dies. Site a then lacks two nodes, and may be handed off.
			endAbsence := s.RecordFault(history.FaultKind(name), "a1")
			s.InjectFaults("kill a2")
			time.Sleep(scenario.RefusalDuration)
			require.NotZero(t, s.GetNode("a1").PID, "node a1 has exited")
			s.InjectFaults("start a2")
			endAbsence()
			s.FinishScenario()
		})
	}
}

// Only a2 still has the step. The other two nodes are a majority, but must not act as one.
func TestRolledBackMachineFormsNoMajorityWithStaleMachine(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		id := s.CreateEnvelope("a")
		s.killAndAwaitHandoff("b")
		s.InjectFaults("snapshot a1")
		s.WaitForActions(client.SingleSite, "a")
		s.InjectFaults("kill a3")
		s.WaitForSuccess("a2", s.NewAction(id, client.StepSign, history.NewFile(scenario.SmallFileSize)))
		s.InjectFaults("rollback a1", "kill a2", "start a3", "start a1")
		// The second period covers the wait of a starting node for a missing one.
		s.RequireUnavailable("a3", id)
		s.RequireUnavailable("a3", id)
		s.InjectFaults("start a2")
		s.WaitUntilRepaired("a")
		s.AuditSite("a")
		s.InjectFaults("start b")
		s.FinishScenario()
	})
}

// The single_site_needs_outage check forbids any single_site answer here.
func TestOverloadGivesNoSingleSiteAnswer(t *testing.T) {
	const bandwidthMbit, uploadCount, rowCount = 40, 8, 1000
	s := startScenario(t, scenario.WithBandwidthMbit(bandwidthMbit))
	document := history.NewFile(scenario.SmallFileSize)
	parties := s.WaitForSuccess("a", s.NewCreate(document)).Request.Parties
	var senders sync.WaitGroup
	for _, site := range history.Sites {
		rows := s.Recorder.NewBulkRows(rowCount, parties, []history.File{document})
		senders.Go(func() { s.Recorder.SendBulk(t.Context(), s.Recorder.PickTarget(testcluster.Tenant, site), rows) })
		for range uploadCount {
			senders.Go(func() { s.SendOnce(site, s.NewUpload(history.NewFile(scenario.LargeFileSize))) })
		}
	}
	senders.Wait()
	s.FinishScenario()
}

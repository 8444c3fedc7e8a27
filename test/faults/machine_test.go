package faults

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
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
func (s *scenario) failTwoMachinesInTurn(commands []string, durability client.Durability) {
	s.t.Helper()
	stopSigner := s.startSigner()
	for _, command := range commands {
		s.injectFaults(command)
		s.waitForActions(durability, "a")
	}
	s.WaitUntilRepaired("a")
	s.injectFaults("kill a2")
	s.waitForActions(durability, "a")
	s.reportTiming("longest wait", stopSigner(), machineFailureLimit)
}

func TestMachineFailsWhileBothSitesAreUp(t *testing.T) {
	t.Parallel()
	for name, commands := range machineFailures {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t)
			s.failTwoMachinesInTurn(commands, client.TwoSite)
			s.injectFaults("start a2")
			s.finishScenario()
		})
	}
}

func TestMachineFailsWhileSiteIsAlone(t *testing.T) {
	t.Parallel()
	for name, commands := range machineFailures {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, withoutCleanup)
			s.killAndAwaitHandoff("b")
			s.failTwoMachinesInTurn(commands, client.SingleSite)
			s.auditSite("a")
			s.injectFaults("start a2", "start b")
			s.finishScenario()
		})
	}
}

func TestEachMachineIsKilledInTurn(t *testing.T) {
	s := startScenario(t)
	stopSigner := s.startSigner()
	for _, node := range s.File.Nodes {
		s.injectFaults("kill " + node.Name)
		s.waitForActions(client.TwoSite, "a", "b")
		s.injectFaults("start " + node.Name)
		s.WaitUntilRepaired(node.Site)
	}
	s.reportTiming("longest wait", stopSigner(), machineFailureLimit)
	s.finishScenario()
}

func TestAllProcessesRestart(t *testing.T) {
	s := startScenario(t)
	s.injectFaults("kill a", "kill b", "kill witness", "start witness", "start b", "start a")
	s.waitForActions(client.TwoSite, "a", "b")
	s.finishScenario()
}

func TestSiteRestartsWithOneMachineMissing(t *testing.T) {
	s := startScenario(t)
	s.killAndAwaitHandoff("b")
	s.injectFaults("kill a", "start a2", "start a3")
	s.waitForActions(client.SingleSite, "a")
	s.auditSite("a")
	s.injectFaults("start a", "start b")
	s.finishScenario()
}

// https://github.com/etcd-io/etcd/issues/13509
func TestOtherMachineDiesBeforeWipedMachineIsRepaired(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"wipe", "rollback"} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t)
			for _, command := range machineFailures[name] {
				s.waitForActions(client.TwoSite, "a")
				s.injectFaults(command)
			}
			// Node a1 runs, but may not be admitted before a2 dies. Site a then lacks two nodes, and may be handed off.
			endAbsence := s.recordFault(history.FaultKind(name), "a1")
			s.injectFaults("kill a2")
			time.Sleep(refusalDuration)
			require.NotZero(t, s.GetNode("a1").PID, "node a1 has exited")
			s.injectFaults("start a2")
			endAbsence()
			s.finishScenario()
		})
	}
}

// Only a2 still has the step. The other two nodes are a majority, but must not act as one.
func TestRolledBackMachineFormsNoMajorityWithStaleMachine(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	s.killAndAwaitHandoff("b")
	s.injectFaults("snapshot a1")
	s.waitForActions(client.SingleSite, "a")
	s.injectFaults("kill a3")
	s.waitForSuccess("a2", s.newAction(id, client.StepSign, history.NewFile(smallFileSize)))
	s.injectFaults("rollback a1", "kill a2", "start a3", "start a1")
	// The second period covers the wait of a starting node for a missing one.
	s.requireUnavailable("a3", id)
	s.requireUnavailable("a3", id)
	s.injectFaults("start a2")
	s.WaitUntilRepaired("a")
	s.auditSite("a")
	s.injectFaults("start b")
	s.finishScenario()
}

// The single_site_needs_outage check forbids any single_site answer here.
func TestOverloadGivesNoSingleSiteAnswer(t *testing.T) {
	const bandwidthMbit, uploadCount, rowCount = 40, 8, 1000
	s := startScenario(t, withBandwidthMbit(bandwidthMbit))
	document := history.NewFile(smallFileSize)
	parties := s.waitForSuccess("a", s.newCreate(document)).Request.Parties
	var senders sync.WaitGroup
	for _, site := range history.Sites {
		rows := s.recorder.NewBulkRows(rowCount, parties, []history.File{document})
		senders.Go(func() { s.recorder.SendBulk(t.Context(), s.recorder.PickTarget(testcluster.Tenant, site), rows) })
		for range uploadCount {
			senders.Go(func() { s.sendOnce(site, s.newUpload(history.NewFile(largeFileSize))) })
		}
	}
	senders.Wait()
	s.finishScenario()
}

package recovery

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// counterSaveTime lets each process store the disk counters that it has seen.
const counterSaveTime = time.Second

// signOnTwoDisks leaves both sites killed. Only the disks of a1 and a2 have the signatures, and their snapshots lack them.
func (f *fixture) signOnTwoDisks() []string {
	envelopeIDs := f.createEnvelopes("a", 12)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("snapshot a1", "snapshot a2", "kill a3")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	time.Sleep(counterSaveTime)
	f.InjectFaults("kill a")
	return envelopeIDs
}

func TestReturnedDiskRepairsAnOldVoterUnaided(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.signOnTwoDisks()
	f.InjectFaults("rollback a1", "unmount a2", "start a", "start b")
	f.probeEnvelopes(3*time.Second, envelopeIDs, "a", "b")
	f.InjectFaults("remount a2", "start a2")
	f.probeEnvelopes(3*time.Second, envelopeIDs, "a", "b")
	f.requireRecovery()
}

func TestReturnedOldCopyDoesNotRepairAnOldVoter(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.signOnTwoDisks()
	f.InjectFaults("rollback a1", "rollback a2", "unmount a2", "start a", "start b")
	f.probeEnvelopes(3*time.Second, envelopeIDs, "a", "b")
	f.InjectFaults("remount a2", "start a2")
	f.probeEnvelopes(8*time.Second, envelopeIDs, "a", "b")
	status, _ := f.runCommand("status")
	require.Contains(t, status, "serafin site recover")
}

func TestDiskReturnsToANodeThatAShardWasLeaving(t *testing.T) {
	const replaceAfter = 3 * time.Second
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite, options.ReplaceAfter = 5, replaceAfter })
	envelopeIDs := f.signWhileAlone()
	f.InjectFaults("stop a", "unmount a2", "unmount a5", "start a1", "start a2", "start a3", "start a4", "start b")
	f.probeEnvelopes(2*replaceAfter, envelopeIDs, "a")
	for _, faults := range [][]string{{"start a5"}, {"remount a2", "remount a5", "start a"}} {
		f.InjectFaults(faults...)
		f.probeEnvelopes(2*time.Second, envelopeIDs, "a", "b")
	}
	f.requireRecovery()
}

// In a large site, the disks with a step's file can return after those with its record.
func TestReturnedDiskRestoresAStepWhoseFileArrivesLater(t *testing.T) {
	f := startFixture(t)
	envelopeID := f.CreateEnvelope("a")
	f.InjectFaults("kill b")
	file := history.NewFile(scenario.LargeFileSize)
	f.ViewEnvelope("a", envelopeID)
	f.InjectFaults("stop a3")
	f.WaitForSuccess("a1", f.NewAction(envelopeID, client.StepSign, file))
	f.InjectFaults("kill a")
	for _, location := range f.FindCopies("a1", file) {
		require.NoError(t, scenario.RemoveCopy(location))
	}
	f.InjectFaults("unmount a", "start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.WaitUntilHealthy()
	f.InjectFaults("remount a1", "start a1")
	f.waitForFindings("quarantine_awaits_files", "steps_lost")
	f.WaitForSuccess("a", f.NewUpload(file))
	f.waitForFindings("steps_lost")
	f.requireRecovery()
}

// Only site b has the document, and only the unmounted disk has the envelope that lists it.
func TestCleanupKeepsTheFilesOfStepsThatMayStillReturn(t *testing.T) {
	const gracePeriod = 2 * time.Second
	f := startFixture(t, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = gracePeriod, gracePeriod/8
	})
	document := history.NewFile(1<<20 + 1)
	firstID := f.WaitForSuccess("a", f.NewCreate(document)).EnvelopeID
	f.signEnvelopes("a", []string{firstID}, signerIDs...)
	f.InjectFaults("kill b")
	f.WaitForSuccess("a", f.NewCreate(document))
	f.InjectFaults("stop a")
	f.damageDiskFiles("a", "streamed/*/*.pack", os.Remove)
	f.InjectFaults("unmount a", "start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.WaitForSuccess("a", f.NewPurge(firstID))
	f.waitForFindings("steps_lost")
	time.Sleep(3 * gracePeriod)
	require.Equal(t, http.StatusOK, f.WaitForAnswer("b", f.NewDownload(document)).Status)

	for _, node := range siteANodes {
		f.InjectFaults("kill "+node, "remount "+node, "start "+node)
		f.WaitUntilRepaired("a")
	}
	f.requireRecovery()
}

// The shards that a1 led have a later term on the damaged disk, so both of their replicas get two passes.
func TestDamagedReplicaOfALaterTermIsMergedWithAnIntactOne(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 24)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("kill a1")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.InjectFaults("kill a", "wipe a3")
	f.damageDiskFiles("a2", "records/MANIFEST-*", os.Remove)
	f.InjectFaults("start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.requireRecovery()
}

// The old a1 and the stale a3 elect leaders that lack the signatures, and the intact a2 starts afterwards.
func TestLateVoterRestoresWhatAnOldDiskHasForgotten(t *testing.T) {
	startFixture(t).requireLateVoterIsMerged()
}

func TestLateVoterRestoresWhatAnOldDiskThatIsDownAgainHasForgotten(t *testing.T) {
	startFixture(t).requireLateVoterIsMerged("kill a1")
}

func (f *fixture) requireLateVoterIsMerged(faultsAfterElection ...string) {
	f.isolateSiteA()
	envelopeIDs := f.createEnvelopes("a", 12)
	f.InjectFaults("kill a3")
	f.signEnvelopes("a2", envelopeIDs, signerIDs[0])
	f.InjectFaults("snapshot a1")
	f.signEnvelopes("a2", envelopeIDs, signerIDs[1])
	f.InjectFaults("kill a2", "kill a1", "rollback a1", "heal", "start a1", "start a3")
	f.waitForStatusText("shard_in_doubt")
	f.InjectFaults(append(faultsAfterElection, "start a2")...)
	f.probeEnvelopes(3*time.Second, envelopeIDs, "a2", "b")
	f.InjectFaults("start a")
	// A shard needs this if a2 has refuted its leader before the counters were compared.
	f.requireCommand("site", "recover", "a")
	f.requireRecovery()
}

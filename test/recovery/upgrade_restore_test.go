package recovery

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/knownbug"
)

// startUpgradedSite returns a cluster at version 1 in which only the witness and site a run the current program.
func startUpgradedSite(t *testing.T) (f *upgradeFixture, envelopeIDs []string) {
	f = startPreviousRelease(t)
	f.startsAtInitialVersion = true
	upgraded := append([]string{"witness"}, siteANodes...)
	f.launcher.SetExecutable(f.current, upgraded...)
	f.restartInTurn(upgraded...)
	for _, node := range siteANodes {
		f.waitForProcessLog(node, "is_checked=true")
	}
	envelopeIDs = f.createEnvelopes("a", 12)
	f.WaitForRecovery()
	return f, envelopeIDs
}

// probeUntilAdmissionWaits requires right answers of node until it reports that it waits for the processes in awaitedNames.
func (f *fixture) probeUntilAdmissionWaits(node, envelopeID, awaitedNames string) {
	f.t.Helper()
	f.WaitUntil(node+" serves or waits for "+awaitedNames, func() error {
		if read := f.SendOnce(node, f.NewRead(envelopeID)); !read.IsSuccess() && !strings.Contains(read.String(), "["+awaitedNames+"]") {
			return fmt.Errorf("the read got %s", read)
		}
		return nil
	})
	f.requireRightAnswers()
}

// Only the witness has the disk counters. A Resync of the old copies would close their grant, and so allow a takeover by site b.
func TestSiteRestoredDuringTheUpgradeWaitsForTheWitness(t *testing.T) {
	f, envelopeIDs := startUpgradedSite(t)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	restoreMachines := f.snapshotMachines()
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.InjectFaults("stop a") // A graceful stop publishes the final counters.
	restoreMachines()
	f.InjectFaults("pause witness", "start b", "start a")
	f.probeUntilAdmissionWaits("a1", envelopeIDs[0], "witness")
	f.InjectFaults("resume witness")
	f.waitForStatusText("the disk is an old copy")
	f.probeEnvelopes(probeInterval, envelopeIDs, "a", "b")
}

// The intact a2 is admitted, but was down during the lost steps. Only a3 has them.
func TestMachineRestoredDuringTheUpgradeFormsNoMajorityWithALaggingNode(t *testing.T) {
	f, envelopeIDs := startUpgradedSite(t)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("stop a2", "cut a witness")
	restoreMachine := f.snapshotSiteMachines("a1")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.InjectFaults("kill a3")
	restoreMachine()
	f.InjectFaults("heal", "start a2", "start a1")
	f.probeUntilAdmissionWaits("a1", envelopeIDs[0], "a3 b1 b2 b3")
}

// The start of a1 cannot be told from its upgrade beside a dead a3.
func TestCopyFromBeforeTheUpgradeFormsNoMajorityWithALaggingNode(t *testing.T) {
	knownbug.ExpectFailure(t, "U3")
	f := startPreviousRelease(t)
	f.startsAtInitialVersion = true
	f.launcher.SetExecutable(f.current, siteANodes...)
	f.restartInTurn("a2", "a3")
	envelopeIDs := f.createEnvelopes("a", 12)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("stop a2", "snapshot a1", "stop a1", "start a1")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.InjectFaults("kill a3", "kill a1", "rollback a1")
	f.damageAnchors("a1", os.Remove)
	f.InjectFaults("start a2", "start a1")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a2")
}

// The dead node keeps all disks unchecked. Their provisional stamps show that the outage has restored none.
func TestSiteWithADeadNodeReturnsUnaidedDuringTheUpgrade(t *testing.T) {
	f := startPreviousRelease(t)
	f.startsAtInitialVersion = true
	f.launcher.SetExecutable(f.current, "witness", "a1", "a2")
	f.InjectFaults("kill a3")
	for _, name := range []string{"witness", "a1", "a2"} {
		f.InjectFaults("stop "+name, "start "+name)
		f.createEnvelopes("a1", 12)
		f.createEnvelopes("a2", 12)
	}
	f.InjectFaults("kill a1", "kill a2", "start a1", "start a2")
	f.createEnvelopes("a", 12)
	f.requireServed("a", "b")
}

// The shards wait for the upgrade of a3, and the upgrade procedure waits for `safe-to-stop`.
func TestLastNodeOfAnUpgradeIsSafeToStopBesideTwoOldDisks(t *testing.T) {
	knownbug.ExpectFailure(t, "TS3")
	f := startPreviousRelease(t)
	f.startsAtInitialVersion = true
	upgraded := []string{"witness", "b1", "b2", "b3", "a1", "a2"}
	f.launcher.SetExecutable(f.current, upgraded...)
	f.restartInTurn(upgraded...)
	envelopeIDs := f.createEnvelopes("a", 12)
	f.InjectFaults("snapshot a1", "snapshot a2")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("stop a1", "stop a2", "rollback a1", "rollback a2", "start a1", "start a2")
	f.waitForProcessLog("a1", "behind")
	f.waitForProcessLog("a2", "behind")
	output, err := exec.CommandContext(t.Context(), f.current, "node", "safe-to-stop", "--dir", filepath.Join(f.Directory, "config", "operator"), "a3").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

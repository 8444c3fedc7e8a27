package recovery

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecoveryWithoutUnmountedDisksSealsNothingTwice(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.signWhileAlone()
	f.InjectFaults("kill a", "unmount a", "start a", "start b")
	output, err := f.runCommand("site", "recover", "a")
	f.probeEnvelopes(time.Second, envelopeIDs, "a", "b")
	exit, isExit := errors.AsType[*exec.ExitError](err)
	require.True(t, isExit, output)
	require.Equal(t, 1, exit.ExitCode())
	require.Contains(t, output, "nodes [a1 a2 a3] run on empty, old or damaged disks")
	require.Contains(t, output, "--confirm-data-loss")
	f.InjectFaults("remount a", "start a")
	f.requireRecovery()
	require.NotContains(t, f.requireCommand("status"), "steps_lost")
}

// Site b disproves the restored log. Only the witness, which returns during the recovery, shows that steps followed it.
func TestRecoveryOfRestoredMachinesStopsAtLateEvidence(t *testing.T) {
	f := startFixture(t)
	restoreMachines := f.snapshotMachines()
	envelopeIDs := f.signWhileAlone()
	restoreMachines()
	f.InjectFaults("cut a witness", "start a")
	requestRecovery := func() error {
		_, err := f.GetOperator().RequestRecovery(t.Context(), "a")
		return err
	}
	f.WaitUntil("site a accepts the request, because nothing shows that its disks are old", requestRecovery)
	f.InjectFaults("heal")
	f.requireRefusedCommand("--confirm-data-loss", "site", "recover", "a")
	f.InjectFaults("start b")
	f.probeEnvelopes(2*witnessSettleTime, envelopeIDs[:12], "a", "b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.waitForStatusText("steps_lost")
}

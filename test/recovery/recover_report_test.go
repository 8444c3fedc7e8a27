package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

func TestRecoveryOfAFencedSiteAsksForAResume(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = 5 })
	envelopeIDs := f.createEnvelopes("a", 12)
	f.WaitForRecovery()
	f.requireCommand("site", "fence", "a")
	f.InjectFaults("kill a4", "kill a5")
	f.WaitUntil("the recovery names the fence", func() error {
		waits, err := f.GetOperator().RequestRecovery(t.Context(), "a")
		text := strings.Join(waits, "\n")
		require.NotContains(t, text, "declare-destroyed")
		if err == nil && !strings.Contains(text, "serafin site resume a") {
			return fmt.Errorf("it waits for %q", text)
		}
		return err
	})
	f.requireCommand("site", "resume", "a")
	f.requireRefusedCommand("--confirm-data-loss", "site", "recover", "a")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.requireServed("a", "b")
}

func TestRecoverySucceedsWithOneExhaustedDisk(t *testing.T) {
	executable := testcluster.GetCopiedDiskExecutable(t, 2*testcluster.SmallDiskReserveBytes)
	launcher := testcluster.NewLauncher(t, testcluster.GetExecutable(t))
	f := startFixture(t, func(options *testcluster.Options) { options.Executable = launcher.Path })
	envelopeIDs := f.createEnvelopes("a", 12)
	f.InjectFaults("snapshot a")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("rollback a")
	launcher.SetExecutable(executable, "a3")
	f.InjectFaults("start a3")
	f.waitForProcessLog("a3", "waiting for admission")
	f.RemoveFiller("a3")
	f.FillDisk("a3", testcluster.SmallDiskReserveBytes/5)
	f.InjectFaults("start a")
	f.requireCommand("site", "recover", "a")
	f.RemoveFiller("a3")
	f.requireRecovery()
}

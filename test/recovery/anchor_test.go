package recovery

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cluster/config"
)

// damageAnchors applies damage to the anchor files of a stopped node, site or witness, or of all if target is "".
func (f *fixture) damageAnchors(target string, damage func(path string) error) {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(f.Directory, "config", target+"*", config.AnchorFileName))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	for _, path := range paths {
		require.NoError(f.t, damage(path))
	}
}

// isolateSiteA returns once site b has taken over.
func (f *fixture) isolateSiteA() {
	f.WaitUntilHealthy()
	f.InjectFaults("cut a witness", "cut a b")
	f.WaitForState("b", client.StateAlone)
	f.WaitForState("a", client.StateAlone)
}

func TestIsolatedSiteWaitsForAllItsUnmountedDisks(t *testing.T) {
	f := startFixture(t)
	f.createEnvelopesAtBothSites()
	f.isolateSiteA()
	envelopeIDs := f.createEnvelopes("a", restoredEnvelopeCount)
	f.InjectFaults("kill a", "unmount a", "heal")
	// The evidence must outlast a start without the disks.
	for range 2 {
		f.InjectFaults("kill a", "start a")
		f.waitForStatusText("accepted envelopes in isolation")
		f.probeEnvelopes(time.Second, envelopeIDs, "a", "b")
	}
	f.InjectFaults("remount a", "start a")
	f.requireRecovery()
	require.NotContains(t, f.requireCommand("status"), "steps_lost")
}

func TestLossOfIsolatedStepsNeedsTheOperator(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ beforeCreates, afterCut, diskFault string }{
		"wiped":                      {"heal", "snapshot a", "wipe a"},
		"copy that site b covers":    {"heal", "snapshot a", "rollback a"},
		"copy that site b disproves": {"snapshot a", "cut a b", "rollback a"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.InjectFaults(variant.beforeCreates)
			f.createEnvelopes("a", 12*restoredEnvelopeCount)
			f.isolateSiteA()
			f.InjectFaults(variant.afterCut)
			envelopeIDs := f.createEnvelopes("a", 2)
			f.InjectFaults("kill a", variant.diskFault, "heal", "start a")
			f.waitForStatusText("serafin site recover")
			f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a", "b")
			f.requireCommand("site", "recover", "a", "--confirm-data-loss")
			f.waitForStatusText("entries that were appended in isolation")
			f.WaitUntilHealthy()

			// The evidence is obsolete now, and the site is in sync.
			f.InjectFaults("wipe a", "start a")
			f.WaitUntilHealthy()
		})
	}
}

func TestIsolatedSiteWithoutStepsIsSeededUnaided(t *testing.T) {
	f := startFixture(t)
	f.createEnvelopesAtBothSites()
	f.isolateSiteA()
	f.InjectFaults("wipe a", "heal", "start a")
	f.requireRecovery()
}

func TestDamagedAnchorsBlockNothing(t *testing.T) {
	f := startFixture(t)
	f.signWhileAlone()
	f.InjectFaults("stop a")
	f.damageAnchors("a1", os.Remove)
	f.damageAnchors("a2", flipBitAt(22))
	f.damageAnchors("a3", func(path string) error { return os.Truncate(path, 20) })
	f.InjectFaults("start a", "start b")
	f.requireServed("a")
}

func TestLoneSiteDoesNotServeCopiesThatNoObserverDisproves(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	time.Sleep(historySaveTime)
	f.InjectFaults("cut a witness", "snapshot a")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.InjectFaults("kill a", "rollback a")
	time.Sleep(historySaveTime)
	f.InjectFaults("heal", "start a")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a")

	_, err := f.GetOperator().RequestRecoveryWithDataLoss(t.Context(), "a")
	require.NoError(t, err)
	declaration := []string{"site", "declare-destroyed", "b", "--confirm-data-loss"}
	f.requireRefusedCommand("run on old or empty disks", declaration...)
	f.probeEnvelopes(2*time.Second, envelopeIDs, "a")

	f.requireCommand(append(declaration, "--accept-old-disks")...)
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.waitForStatusText("steps_lost")
}

func TestOldLedgerThatNoNodeDisprovesCannotBeConfirmed(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.restoreWitnessUnobserved()
	f.requireRefusedCommand("anchor file", "witness", "confirm-disk")
	f.probeEnvelopes(time.Second, envelopeIDs, "b")
}

func TestRestoreOfAllDataDirectoriesNeedsTheOperator(t *testing.T) {
	f := startFixture(t)
	keptIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("snapshot a", "snapshot b", "snapshot witness")
	lostIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("kill witness", "kill a", "kill b", "rollback a", "rollback b", "rollback witness", "start witness", "start a", "start b")
	f.probeEnvelopes(2*time.Second, lostIDs, "a", "b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.requireCommand("site", "recover", "b", "--confirm-data-loss")
	f.waitForStatusText("steps_lost")
	f.signEnvelopes("a", keptIDs, signerIDs...)
}

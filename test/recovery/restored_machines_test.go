package recovery

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// snapshotMachines copies the data directories and the anchor files of site a. restoreMachines kills the site and puts both back.
func (f *fixture) snapshotMachines() (restoreMachines func()) { return f.snapshotSiteMachines("a") }

func (f *fixture) snapshotSiteMachines(site string) (restoreMachines func()) {
	anchors := map[string][]byte{}
	f.damageAnchors(site, func(path string) (err error) {
		anchors[path], err = os.ReadFile(path)
		return err
	})
	f.InjectFaults("snapshot " + site)
	return func() {
		f.InjectFaults("kill "+site, "rollback "+site)
		time.Sleep(historySaveTime)
		f.damageAnchors(site, func(path string) error { return os.WriteFile(path, anchors[path], 0o600) })
	}
}

// Site b has seen none of the lost steps, so its return proves nothing.
func TestLoneSiteRestoredWholeSealsNothingTwice(t *testing.T) {
	t.Parallel()
	for name, isPeerDestroyed := range map[string]bool{"peer returns": false, "peer is destroyed": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			envelopeIDs := f.createEnvelopesAtBothSites()
			if f.InjectFaults("kill b"); isPeerDestroyed {
				f.declareDestroyed("b")
			}
			f.signEnvelopes("a", envelopeIDs, signerIDs[0])
			time.Sleep(historySaveTime)
			f.InjectFaults("cut a witness")
			restoreMachines := f.snapshotMachines()
			f.signEnvelopes("a", envelopeIDs, signerIDs[1])
			restoreMachines()
			if f.InjectFaults("heal"); !isPeerDestroyed {
				f.InjectFaults("start b")
			}
			f.InjectFaults("start a")
			f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a")
			f.waitForStatusText("lost power or was restored from a copy")
			f.waitForStatusText("`serafin site recover a --confirm-newest-disks`")
		})
	}
}

func TestIsolatedSiteRestoredWholeSealsNoPrivateEnvelopeTwice(t *testing.T) {
	f := startFixture(t)
	f.isolateSiteA()
	envelopeIDs := f.createEnvelopes("a", restoredEnvelopeCount)
	restoreMachines := f.snapshotMachines()
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	restoreMachines()
	f.InjectFaults("heal", "start a")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a", "b")
	f.waitForStatusText("`serafin site recover a --confirm-newest-disks`")
	f.requireRefusedCommand("--confirm-newest-disks", "site", "recover", "a")
	f.probeEnvelopes(time.Second, envelopeIDs, "a", "b")
	f.requireCommand("site", "recover", "a", "--confirm-newest-disks")
	f.waitForStatusText("steps_lost")
	f.WaitUntilHealthy()
}

// An anchor file with a new change time stands for the new boot id after a power loss.
func TestSiteThatWasInSyncResumesAfterAPowerLoss(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.WaitUntilHealthy()
	f.InjectFaults("pause a", "cut a b", "cut a witness", "kill a")
	f.signEnvelopes("b", envelopeIDs, signerIDs[0])
	f.damageAnchors("a", func(path string) error { return os.Chmod(path, 0o600) })
	f.InjectFaults("heal", "start a1", "start a2")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.InjectFaults("start a3")
	f.requireRecovery()
	require.NotContains(t, f.requireCommand("status"), "steps_lost")
}

func TestLoneSiteRestoredWithoutAnchorsSealsNothingTwice(t *testing.T) {
	startFixture(t).probeRestoredLoneSite(os.Remove)
}

// Only the first record, which has the disk counter, remains.
func TestLoneSiteRestoredWithTruncatedAnchorsSealsNothingTwice(t *testing.T) {
	const anchorSlotSize = 32
	startFixture(t).probeRestoredLoneSite(truncateTo(anchorSlotSize))
}

func (f *fixture) probeRestoredLoneSite(damageAnchor func(path string) error) {
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	time.Sleep(historySaveTime)
	f.InjectFaults("cut a witness")
	restoreMachines := f.snapshotMachines()
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	restoreMachines()
	f.damageAnchors("a", damageAnchor)
	f.InjectFaults("heal", "start a")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a")
}

func TestIsolatedSiteReplacedWithoutAnchorsMakesNoSecondEnvelope(t *testing.T) {
	f := startFixture(t)
	f.isolateSiteA()
	create := f.NewCreate(history.NewFile(scenario.SmallFileSize))
	first := f.WaitForSuccess("a", create)
	f.InjectFaults("kill a", "unmount a")
	f.damageAnchors("a", os.Remove)
	f.InjectFaults("heal", "start a")
	f.waitForStatusText("no usable disk and no anchor file")
	require.Equal(t, http.StatusServiceUnavailable, f.SendOnce("a", create).Status)
	f.InjectFaults("remount a", "start a")
	f.requireCommand("site", "recover", "a", "--confirm-newest-disks")
	require.Equal(t, first.EnvelopeID, f.WaitForSuccess("a", create).EnvelopeID)
}

func TestReplacedMachinesNeedTheOperator(t *testing.T) {
	f := startFixture(t)
	f.createEnvelopesAtBothSites()
	f.InjectFaults("stop a", "wipe a")
	f.damageAnchors("a", os.Remove)
	f.InjectFaults("start a")
	f.waitForStatusText("no usable disk and no anchor file")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.waitForStatusText("the site gave up a disk that may hold envelopes created in isolation")
	f.requireRecovery()
}

func TestLoneSiteWaitsForTheOperatorAfterAPowerLoss(t *testing.T) {
	f := startFixture(t)
	f.signWhileAlone()
	f.InjectFaults("kill a")
	time.Sleep(historySaveTime)
	f.damageAnchors("a", func(path string) error { return os.Chmod(path, 0o600) })
	f.InjectFaults("start a")
	f.waitForStatusText("may lack its last single_site steps, and waits for `serafin site recover a --confirm-newest-disks`")
	f.requireCommand("site", "recover", "a", "--confirm-newest-disks")
	f.requireServed("a")
}

func TestClusterResumesAfterAStaggeredShutdownAndAReboot(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("stop a")
	f.signEnvelopes("b", envelopeIDs, signerIDs[0])
	f.InjectFaults("stop b", "stop witness")
	time.Sleep(historySaveTime)
	f.damageAnchors("", func(path string) error { return os.Chmod(path, 0o600) })
	f.InjectFaults("start witness", "start a", "start b")
	f.requireRecovery()
}

func TestMachinesRestoredToAGracefulStopSignNothingTwice(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("cut b witness", "stop a", "stop b", "cut a witness")
	restoreMachines := f.snapshotMachines()
	f.InjectFaults("start a", "start b")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("kill b")
	restoreMachines()
	f.InjectFaults("heal", "start a")
	f.probeEnvelopes(2*witnessSettleTime, envelopeIDs, "a")
}

// Each restored site has the other's final counters, and only the witness has seen the later run.
func TestBothSitesRestoredToAGracefulStopWaitForTheWitness(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.WaitUntilHealthy()
	f.InjectFaults("stop witness", "stop a", "stop b")
	restoreSiteA, restoreSiteB := f.snapshotSiteMachines("a"), f.snapshotSiteMachines("b")
	f.InjectFaults("start witness", "start a", "start b")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.WaitUntilHealthy()
	f.InjectFaults("stop a", "stop b", "stop witness")
	restoreSiteA()
	restoreSiteB()
	f.InjectFaults("start a", "start b")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a", "b")
	f.InjectFaults("start witness")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a", "b")
}

// Site b detaches before it loses power. The log of site a has creates whose files arrive late, so site b needs several rounds to ingest it.
func TestSiteThatDetachedBeforeAPowerLossResumes(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.ShardCount = 1 })
	f.createEnvelopesAtBothSites()
	f.WaitUntilHealthy()
	f.InjectFaults("hold bulk")
	create := f.NewCreate(history.NewFile(20_000))
	require.Equal(t, http.StatusServiceUnavailable, f.SendOnce("a", create).Status)
	f.InjectFaults("cut b witness", "cut a b")
	f.WaitForStatus("a", "has taken over", func(status client.SiteStatus) bool { return status.ShardsTakenOver == status.ShardsTotal })
	f.WaitUntil("site b has detached", func() error {
		if !slices.ContainsFunc(allNodeNames[3:6], func(node string) bool { return f.checkLogContains(node, "MARKER_KIND_DETACH") == nil }) {
			return errors.New("no node has logged a Detach")
		}
		return nil
	})
	f.InjectFaults("kill b")
	time.Sleep(historySaveTime)
	f.damageAnchors("b", func(path string) error { return os.Chmod(path, 0o600) })
	f.InjectFaults("heal", "hold bulk", "start b")
	f.WaitForState("a", client.StateCatchingUp)
	// The duration of the fault exceeds the delay between two confirmation rounds.
	time.Sleep(2 * time.Second)
	f.InjectFaults("heal")
	f.WaitUntilHealthy()
	f.WaitForSuccess("b", create)
	f.requireRecovery()
	require.NotContains(t, f.requireCommand("status"), "steps_lost")
}

package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
)

// historySaveTime lets each process store the counters that it has seen, and whether it hears the witness.
const historySaveTime = time.Second

// restoreSiteWithoutWitness leaves both sites killed, and site a on copies that lack signatures of which the
// witness has not heard because of witnessFaults.
func (f *fixture) restoreSiteWithoutWitness(envelopeIDs []string, witnessFaults ...string) {
	time.Sleep(historySaveTime)
	f.InjectFaults(witnessFaults...)
	f.waitForWitness("a", false)
	time.Sleep(historySaveTime)
	f.InjectFaults("snapshot a")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("kill b", "kill a", "rollback a")
}

func TestWitnessDoesNotConfirmDisksThatWereCutFromIt(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.restoreSiteWithoutWitness(envelopeIDs, "cut a witness", "cut b witness")
	f.InjectFaults("heal", "start a")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a")
	f.InjectFaults("start b")
	f.requireRecovery()
}

func TestWitnessDoesNotConfirmDisksThatOutlivedIt(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.restoreSiteWithoutWitness(envelopeIDs, "kill witness")
	f.InjectFaults("start witness", "start a")
	f.requireCommand("witness", "confirm-disk")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a")
	f.InjectFaults("start b")
	f.requireRecovery()
}

// The copies predate the record that the witness is silent.
func TestWitnessDoesNotConfirmCopiesFromTheStartOfACut(t *testing.T) {
	t.Parallel()
	for name, peerFaults := range map[string][]string{"peer down": nil, "peer unmounted": {"unmount b", "start b"}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			envelopeIDs := f.createEnvelopesAtBothSites()
			time.Sleep(historySaveTime)
			f.InjectFaults("cut a witness", "cut b witness", "snapshot a")
			f.signEnvelopes("a", envelopeIDs, signerIDs...)
			f.InjectFaults("kill b", "kill a", "rollback a")
			time.Sleep(historySaveTime)
			f.InjectFaults(append([]string{"heal", "start a"}, peerFaults...)...)
			f.probeEnvelopes(2*witnessSettleTime, envelopeIDs, "a")
			if peerFaults == nil {
				f.InjectFaults("start b")
			} else {
				// Site b has written to other disks meanwhile, so neither site can prove that its own are the newest.
				f.InjectFaults("remount b", "start b")
				f.requireCommand("site", "recover", "b", "--confirm-data-loss")
			}
			f.requireRecovery()
		})
	}
}

func TestSiteRecoverTakesOverAfterASilentStopOfBothSites(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	time.Sleep(historySaveTime)
	f.InjectFaults("pause a", "pause b", "cut a witness", "cut b witness", "kill a", "kill b")
	time.Sleep(historySaveTime)
	f.InjectFaults("heal", "start a")
	f.waitForStatusText("waits for site b or `serafin site recover")
	f.signEnvelopes("a", f.createEnvelopes("a", restoredEnvelopeCount), signerIDs...)
	f.requireCommand("site", "recover", "a", "--confirm-newest-disks")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("start b")
	f.requireRecovery()
}

// The cut hides the stop of site a, and its anchor files prove the disks.
func TestLoneSiteResumesAfterASilentStop(t *testing.T) {
	f := startFixture(t)
	f.signWhileAlone()
	f.InjectFaults("pause a", "cut a witness", "kill a")
	time.Sleep(historySaveTime)
	f.InjectFaults("heal", "start a")
	f.requireServed("a")
}

func TestStatusNamesTheUnconfirmedWitnessThatASiteAwaits(t *testing.T) {
	f := startFixture(t)
	f.signWhileAlone()
	time.Sleep(historySaveTime)
	f.InjectFaults("kill a", "kill witness", "start witness", "start a")
	f.waitForStatusText("waits for site b or `serafin witness confirm-disk`")
	f.requireCommand("witness", "confirm-disk")
	f.requireServed("a")
}

func TestUnmountedDisksHideNoPrivateEnvelopes(t *testing.T) {
	f := startFixture(t)
	f.createEnvelopesAtBothSites()
	f.InjectFaults("cut a witness", "cut a b")
	f.WaitForState("b", client.StateAlone)
	envelopeIDs := f.createEnvelopes("a", restoredEnvelopeCount)
	time.Sleep(historySaveTime)
	f.InjectFaults("kill a1")
	envelopeIDs = append(envelopeIDs, f.createEnvelopes("a", restoredEnvelopeCount)...)
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("stop a", "unmount a2", "unmount a3", "heal", "start a")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a", "b")
	f.InjectFaults("remount a2", "remount a3", "start a")
	f.requireRecovery()
	status, _ := f.runCommand("status")
	require.NotContains(t, status, "steps_lost")
}

func TestOriginalDisksDoNotStandInForCopiesThatRanLater(t *testing.T) {
	f := startFixture(t)
	oldIDs := f.createEnvelopes("b", restoredEnvelopeCount)
	f.InjectFaults("snapshot b", "cut a b")
	f.signEnvelopes("b", oldIDs, signerIDs[0])
	f.InjectFaults("stop b", "unmount b", "rollback b", "start b")
	// The witness shows that the copies are old, so they accept only creates without an idempotency key.
	var newIDs []string
	for range restoredEnvelopeCount {
		create := f.WaitForSuccess("b", func(target history.Target) *history.Operation {
			request := f.Recorder.NewRequest(client.StepCreate)
			request.Key, request.Parties = "", workload.NewParties(2)
			request.Files, request.IsMultipart = []history.File{history.NewFile(scenario.SmallFileSize)}, true
			return f.NewWrite("", request)(target)
		})
		newIDs = append(newIDs, create.EnvelopeID)
	}
	for _, node := range []string{"b1", "b2", "b3"} {
		f.InjectFaults("remount "+node, "start "+node)
		f.probeEnvelopes(2*time.Second, oldIDs, "b")
	}
	f.InjectFaults("heal")
	f.probeEnvelopes(witnessSettleTime, newIDs, "a", "b")
	f.requireCommand("site", "recover", "b", "--confirm-data-loss")
	f.waitForStatusText("steps_lost")
}

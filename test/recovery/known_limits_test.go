package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestRecoveryWithoutUnmountedDisksReportsTheLossAndKeepsBothSeals(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 2)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("kill a", "unmount a", "start a", "start b")
	f.waitForStatusText("nodes [a1 a2 a3] have no usable disk")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.waitForStatusText("steps_lost")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("remount a1", "start a1")
	for _, id := range envelopeIDs {
		f.WaitUntil("envelope "+id+" is forked", func() error {
			if output, _ := f.runCommand("fork", "list"); !strings.Contains(output, id) {
				return fmt.Errorf("fork list printed %q", output)
			}
			return nil
		})
	}
}

func TestUnacknowledgedStepOfARestartedSiteForksNothing(t *testing.T) {
	requireNoForkAfterMissedTakeover(t, func(*fixture) {})
}

// A new change time of the anchor files has the effect of a reboot.
func TestUnacknowledgedStepForksNothingAfterAPowerLoss(t *testing.T) {
	knownbug.AllowFailure(t, "U4", `does not contain "No envelope is forked"`)
	requireNoForkAfterMissedTakeover(t, func(f *fixture) {
		time.Sleep(time.Second) // An anchor's stamp tolerates a change within 200 ms.
		f.damageAnchors("b", func(path string) error { return os.Chmod(path, 0o600) })
	})
}

func requireNoForkAfterMissedTakeover(t *testing.T, runAfterKill func(*fixture)) {
	f := startFixture(t)
	var signatures []scenario.AttemptFunc
	envelopeIDs := f.createEnvelopes("b", 12)
	for _, id := range envelopeIDs {
		signatures = append(signatures, f.newSignature(id, signerIDs[0]))
	}
	f.InjectFaults("cut b witness", "cut a b")
	var senders sync.WaitGroup
	for _, signature := range signatures {
		senders.Go(func() { f.SendOnce("b", signature) })
	}
	senders.Wait()
	f.InjectFaults("kill b")
	runAfterKill(f)
	f.SendConcurrently("a", len(signatures), func(index int) scenario.AttemptFunc { return signatures[index] })
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.InjectFaults("kill a")
	f.damageDiskFiles("a", "records/MANIFEST-*", os.Remove)
	f.InjectFaults("heal", "start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.WaitForRecovery()
	require.Contains(t, f.requireCommand("fork", "list"), "No envelope is forked")
}

// The paused witness would delay the confirmation of a cold start.
func TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = 5 })
	// Node a2 keeps running, because it receives the heartbeats of a1, and so observes its exit.
	f.InjectFaults("pause witness", "kill a1", "pause a3", "start a1")
	for deadline := time.Now().Add(witnessSettleTime); time.Now().Before(deadline); {
		for _, create := range f.SendConcurrently("b", 12, func(int) scenario.AttemptFunc { return f.NewCreate(history.NewFile(scenario.SmallFileSize)) }) {
			require.Equal(t, client.TwoSite, create.Durability, "the restart counts as a cold start")
		}
	}
	for _, node := range []string{"a1", "a2", "a4", "a5"} {
		log, err := os.ReadFile(filepath.Join(f.Directory, "logs", node+".log"))
		require.NoError(t, err)
		require.Zero(t, strings.Count(string(log), "confirmed the shard after a cold start"), "the restart counts as a cold start on node %s", node)
	}
}

package recovery

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

func TestDisksThatWereReplacedMeanwhileAreOld(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 4)
	f.WaitForRecovery()
	f.InjectFaults("stop a", "unmount a", "start a")
	f.WaitForRecovery()
	envelopeIDs = append(envelopeIDs, f.createEnvelopes("a", 4)...)
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("kill a", "kill b", "remount a", "start a")
	f.probeEnvelopes(4*time.Second, envelopeIDs, "a")
	f.InjectFaults("start b")
	f.requireRecovery()
}

// The first group of site a is replaced without loss, so its tentative steps were never acknowledged.
// The wiped witness casts doubt only on the second group.
func TestLossOfALaterGroupForksNoTentativeStep(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 8)
	f.WaitForRecovery()
	f.InjectFaults("hold bulk")
	var senders sync.WaitGroup
	for _, id := range envelopeIDs {
		senders.Go(func() { f.SendOnce("a", f.NewAction(id, client.StepSign, history.NewFile(scenario.SmallFileSize))) })
	}
	senders.Wait()
	f.InjectFaults("unmount a", "heal", "start a")
	f.WaitForRecovery()
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("remount a", "wipe witness", "start witness", "start a")
	f.WaitForRecovery()
	require.Contains(t, f.requireCommand("status"), "steps_lost")
	require.Contains(t, f.requireCommand("fork", "list"), "No envelope is forked")
	f.requireRecovery()
}

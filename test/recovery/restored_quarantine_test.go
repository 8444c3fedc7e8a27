package recovery

import (
	"testing"
	"time"

	"serafin.example/store/test/testcluster"
)

// The restored machine a2 first runs without its disk. That renews its anchor file, and the disk then goes to the quarantine.
func TestRestoredDiskThatIsMountedLateSealsNothingTwice(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.ShardCount = 2 })
	envelopeIDs := f.createEnvelopes("a", 12)
	time.Sleep(counterSaveTime) // Site b must remember the disk of a2.
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.WaitUntilRepaired("a")
	f.InjectFaults("kill a3", "snapshot a1")
	f.createEnvelopes("a2", 12)
	time.Sleep(historySaveTime)
	f.InjectFaults("cut a witness")
	restoreMachine := f.snapshotSiteMachines("a2")
	f.signEnvelopes("a2", envelopeIDs, signerIDs[1])
	f.InjectFaults("kill a")
	restoreMachine()
	f.InjectFaults("rollback a1", "unmount a2", "heal", "start b", "start a")
	f.waitUntilLogContains("a2", "registered an empty disk")
	f.InjectFaults("remount a2", "start a2")
	f.waitUntilLogContains("a2", "moved replicas to the quarantine")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a", "b")
	f.waitForStatusText("serafin site recover")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.waitForStatusText("steps_lost")
	f.WaitUntilHealthy()
}

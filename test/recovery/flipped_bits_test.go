package recovery

import "testing"

// The restart of a1 moves the first signatures into a table, whose first block and footer are then damaged.
func TestFlippedBitsInTheLastCopyLoseNothing(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 24)
	f.InjectFaults("kill b", "kill a3")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("stop a1", "start a1", "start a3")
	f.requireServed("a")
	f.InjectFaults("stop a1", "wipe a2", "wipe a3")
	f.damageDiskFiles("a1", "records/*.sst", flipBitAt(100))
	f.damageDiskFiles("a1", "records/*.sst", flipLastRecord)
	f.InjectFaults("start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.signEnvelopes("b", envelopeIDs, signerIDs[1])
	f.requireRecovery()
}

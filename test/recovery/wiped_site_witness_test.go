package recovery

import "testing"

// The witness lost its ledger before site a answered it, so no process can rule out a grant of site a.
func TestWipedSiteNeedsRecoveryIfTheWitnessLostItsLedger(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 4)
	f.WaitForRecovery()
	f.InjectFaults("wipe witness", "wipe a", "start witness", "start a")
	f.waitUntilLogContains("a1", "the witness has not confirmed")
	f.waitUntilLogContains("a2", "node a1 has not bootstrapped the site")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.requireRecovery()
}

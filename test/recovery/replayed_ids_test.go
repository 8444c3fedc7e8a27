package recovery

import "testing"

// The last replica is killed before it stores the commit index, so the merge replays its last creates.
func TestMergeReplaysCreatesWithTheirIssuedIDs(t *testing.T) {
	f := startFixture(t)
	f.InjectFaults("kill b", "kill a3")
	f.createEnvelopes("a", 48)
	f.InjectFaults("kill a", "wipe a2", "wipe a3", "start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.requireRecovery()
}

package recovery

import "testing"

func TestDeclaredSiteIsRebuiltWithAnEmptyWitness(t *testing.T) {
	f := startFixture(t)
	f.createEnvelopes("a", 12)
	f.InjectFaults("wipe witness", "wipe a", "start witness")
	f.declareDestroyed("a")
	f.InjectFaults("start a")
	f.requireRecovery()
}

func TestDeclarationReportsTheOpenGrantAsPossibleLoss(t *testing.T) {
	f := startFixture(t)
	f.signWhileAlone()
	f.InjectFaults("kill a", "start b")
	f.declareDestroyed("a")
	f.waitForStatusText("the destroyed site had the witness's grant")
	f.InjectFaults("start a")
	f.requireRecovery()
}

func TestNodeWithoutAMajorityAcceptsTheDeclaration(t *testing.T) {
	f := startFixture(t)
	f.signWhileAlone()
	f.WaitUntilRepaired("a")
	f.InjectFaults("wipe b", "wipe a2", "wipe a3", "start a")
	f.waitForStatusText("node_not_admitted")
	f.declareDestroyed("b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.requireServed("a")
	f.InjectFaults("start b")
	f.requireRecovery()
}

package recovery

import (
	"testing"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestSiteWithADeadNodeAndAReplacedDiskFencesItself(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = 5 })
	envelopeIDs := f.createEnvelopes("a", 24)
	f.WaitForRecovery()
	f.InjectFaults("kill a5", "wipe a4", "start a4")
	f.WaitForStatus("a", "is fenced", func(status client.SiteStatus) bool { return status.Mode == client.ModeFenced })
	f.signEnvelopes("b", envelopeIDs, signerIDs...)
	f.InjectFaults("start a5")
	f.requireCommand("site", "resume", "a")
	f.requireRecovery()
}

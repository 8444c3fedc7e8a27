package recovery

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

func TestRunningSiteCannotBeDeclaredDestroyed(t *testing.T) {
	f := startFixture(t)
	declaration := []string{"site", "declare-destroyed", "b", "--confirm-data-loss"}
	envelopeIDs := f.createEnvelopes("b", 6)
	f.InjectFaults("cut a b")
	f.WaitForState("a", client.StateAlone)
	f.signEnvelopes("b", envelopeIDs, signerIDs...)
	f.requireRefusedCommand("the witness still hears", declaration...)

	f.InjectFaults("kill witness")
	f.requireRefusedCommand("cannot reach the witness", append(declaration, "--retry-timeout", "0")...)
	f.InjectFaults("kill b1", "kill b2", "start witness")
	f.requireRefusedCommand("such as b3", declaration...)

	f.InjectFaults("start b")
	f.requireCommand("site", "fence", "b")
	f.requireRefusedCommand("fenced but still runs", declaration...)
	f.requireCommand("site", "resume", "b")
	f.InjectFaults("heal")
	f.requireRecovery()
}

func TestOnlyOneSiteCanBeFenced(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill witness", "cut a b"} {
		t.Run(fault, func(t *testing.T) {
			f := startFixture(t)
			f.InjectFaults(fault)
			var errs [2]error
			var commands sync.WaitGroup
			for index, site := range history.Sites {
				commands.Go(func() { errs[index] = f.GetOperator().SetSiteMode(t.Context(), site, client.ModeFenced) })
			}
			commands.Wait()
			require.NotEqual(t, errs[0] == nil, errs[1] == nil, "exactly one of two concurrent fences must succeed: %v", errs)
			fencedSite := "a"
			if errs[0] != nil {
				fencedSite = "b"
			}
			f.requireCommand("site", "fence", fencedSite)
			f.requireRefusedCommand("site "+fencedSite+" is fenced", "site", "fence", history.GetPeerSite(fencedSite))
			f.requireCommand("site", "resume", fencedSite)
			f.requireCommand("site", "fence", history.GetPeerSite(fencedSite))
		})
	}
}

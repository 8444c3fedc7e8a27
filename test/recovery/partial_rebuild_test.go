package recovery

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
)

func TestDeclaredSiteThatIsRebuiltWithoutANodeDoubtsNoEnvelope(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("wipe a")
	f.declareDestroyed("a")
	f.InjectFaults("start a1", "start a2")
	f.WaitForState("a", client.StateInSync)
	require.NotContains(t, f.requireCommand("status"), "shard_in_doubt")
	require.Equal(t, http.StatusNotFound, f.WaitForAnswer("a1", f.NewRead(ids.EnvelopeID{}.String())).Status)
	f.signEnvelopes("a1", envelopeIDs, signerIDs...)
	f.InjectFaults("start a3")
	f.requireRecovery()
}

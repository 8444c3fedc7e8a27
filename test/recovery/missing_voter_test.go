package recovery

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
)

func TestUnknownIDsStayInDoubtAfterASecondRestartWithoutANode(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("pause a", "cut a b", "cut a witness")
	f.WaitForState("b", client.StateAlone)
	// Only the second stop is observed, so the counters prove nothing about the time before the first.
	for index, stopFault := range []string{"kill a", "stop a"} {
		f.signEnvelopes("b", envelopeIDs, signerIDs[index])
		f.InjectFaults(stopFault, "heal", "start a1", "start a2")
		f.WaitForState("a", client.StateInSync)
		f.RequireUnavailable("a1", ids.EnvelopeID{}.String())
	}
	f.InjectFaults("start a3")
	require.Equal(t, http.StatusNotFound, f.WaitForAnswer("b", f.NewRead(ids.EnvelopeID{}.String())).Status)
	f.requireRightAnswers()
}

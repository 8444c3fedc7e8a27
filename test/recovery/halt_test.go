package recovery

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
)

// Release 0.1 halts a restored site, and also the other site if the two logs have diverged.
func TestRecoveryEndsHaltsOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	for _, recoveredSite := range []string{"a", "b"} {
		t.Run(recoveredSite, func(t *testing.T) {
			f := startRelease(t, clusterversion.Initial)
			envelopeIDs := f.createEnvelopes("a", 4*restoredEnvelopeCount)
			f.InjectFaults("snapshot a")
			f.signEnvelopes("a", envelopeIDs, signerIDs[0])
			f.InjectFaults("pause a", "kill b", "rollback a", "start a")
			envelopeIDs = append(envelopeIDs, f.createEnvelopes("a", 4*restoredEnvelopeCount)...)
			f.InjectFaults("start b")
			f.waitForStatusText("halted at site a")

			f.InjectFaults("stop a", "stop b", "stop witness")
			f.migrateAndStart(allProcessNames...)
			f.waitForCurrentVersion()
			f.waitForStatusText("halted at site a")
			response, err := http.Get(f.GetNode("a1").URL + "/readyz")
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)

			// Without anchor files, nothing shows that the lost disks of site a had accepted no envelope in isolation.
			confirmLoss := []string{"site", "recover", "a", "--confirm-data-loss"}
			if recoveredSite == "b" {
				// That ends the halts. But those disks may also have later steps of the envelopes that only site a has.
				output, err := f.runCommand("site", "recover", "b")
				require.Error(t, err)
				require.Contains(t, output, "Site a waits for a recovery too")
				status, _ := f.runCommand("status")
				require.NotContains(t, status, "halted at site")
				require.Contains(t, status, "serafin site recover a --confirm-data-loss")
				f.requireCommand(confirmLoss...)
			}
			for range 2 {
				f.requireCommand(map[string][]string{"a": confirmLoss, "b": {"site", "recover", "b"}}[recoveredSite]...)
			}
			f.signEnvelopes("b", envelopeIDs, signerIDs[1])
			f.requireCommand(confirmLoss...)
			f.requireRecovery()
			f.requireTakeover("a", "b")
		})
	}
}

package recovery

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/dev/history/workload"
)

func TestImportIsRefusedBelowClusterVersionFive(t *testing.T) {
	f := startRelease(t, clusterversion.FinalRules)
	f.launcher.SetExecutable(f.current, "a1", "a2", "a3")
	f.InjectFaults("stop a", "start a")
	f.WaitUntilHealthy()
	token, err := exec.CommandContext(t.Context(), f.current, "token", "--dir", filepath.Join(f.Directory, "config", "operator"), "--tenant", "demo", "--scope", "import").Output()
	require.NoError(t, err)
	site := client.Site{Name: "a", URLs: f.File.GetURLs("a")}
	api, err := client.New(client.Options{Sites: []client.Site{site}, Token: strings.TrimSpace(string(token)), DisableRetries: true})
	require.NoError(t, err)
	endTime := time.Now().Add(-time.Hour)
	_, err = api.ImportEnvelope(t.Context(), client.ImportRequest{
		Source: "OldSign", ExternalID: "1", Status: client.StatusCompleted, CreatedAt: endTime, EndedAt: endTime,
		Parties: []client.ImportParty{{Party: workload.NewParties(1)[0]}}, Documents: []client.File{{SHA256: client.Hash{1}}},
	})
	require.True(t, client.HasCode(err, client.CodeUnavailable), err)
	require.ErrorContains(t, err, "an import needs cluster version 5")
}

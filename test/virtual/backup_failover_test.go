package virtual

import (
	"context"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// completeLongLease returns a sealed envelope of site a whose steps take several shipments, and whose expires_at is near.
func completeLongLease(t *testing.T, api *client.Client) *client.Record {
	receipt, err := api.CreateEnvelope(t.Context(), client.CreateRequest{
		Documents: []client.File{client.NewFile("lease.pdf", newRandomContent(100))}, Parties: []client.Party{{ID: "p1"}}, ExpiresAt: time.Now().Add(time.Minute),
	})
	require.NoError(t, err)
	view := client.ActionRequest{Type: client.StepView, PartyID: "p1", Metadata: map[string]string{}}
	for index := range 40 {
		view.Metadata[fmt.Sprint("field", index)] = hex.EncodeToString(newRandomContent(500))
	}
	for range 24 {
		_, err = api.ApplyAction(t.Context(), receipt.EnvelopeID, view)
		require.NoError(t, err)
	}
	receipt, err = api.ApplyAction(t.Context(), receipt.EnvelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "p1", IncludesRecord: true})
	require.NoError(t, err)
	return receipt.Record
}

func TestRepeatedRestoreCompletesTheEnvelopesThatAFailoverHasSplit(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, record := newBackupFixture(t), completeLongLease(t, s.NewSiteClient("a"))
		f.runBackup(s.Cluster)
		s.ApplyFaults("wipe a", "wipe b", "wipe witness")
		time.Sleep(time.Minute)

		restored := startNewCluster(t, s.Cluster, func(options *testcluster.Options) { options.NodesPerSite, options.ShardCount = 3, 1 })
		restored.ApplyFaults("slow a --bandwidth-mbit 20")
		options, survivor := backup.RestoreOptions{Selection: selectEnvelopes(t, record.ID)}, restored.NewSiteClient("b")
		stopRestore := s.RunInBackground(func(ctx context.Context) {
			interrupted := options
			interrupted.OpenAuthority = func() (backup.Authority, error) { return openKeyAdministrator(restored) }
			_, _ = f.newSession(restored).RestoreEnvelopes(ctx, interrupted)
		})
		require.Eventually(t, func() bool {
			page, _ := survivor.ReadEvents(t.Context(), client.EventQuery{Limit: 1})
			return len(page.Events) > 0
		}, time.Minute, 5*time.Millisecond)
		restored.ApplyFaults("cut a b", "cut a witness", "resume a")
		stopRestore()
		time.Sleep(5 * time.Second) // The takeover and its expiry scan
		_, err := survivor.GetEnvelope(t.Context(), record.ID)
		require.ErrorContains(t, err, "awaits its steps up to version 26")

		restored.ApplyFaults("heal")
		_, err = f.restoreInto(restored, options)
		require.NoError(t, err)
		restored.WaitUntilHealthy()
		requireRestored(t, restored.NewSiteClient("a"), record)
		requireRestored(t, survivor, record)
	})
}

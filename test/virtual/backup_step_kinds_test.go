package virtual

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/export"
	"serafin.example/store/test/scenario"
)

func TestIncrementalBackupCarriesEachKindOfStep(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewSiteClient("b"), t.Context()
		f.runBackup(s.Cluster)
		importEnvelope(t, api, newImportRequest("1", client.StatusCompleted))
		require.EqualValues(t, 1, f.runBackup(s.Cluster)[backup.OutcomeStored])
		document, signed := client.NewFile("lease.pdf", newRandomContent(1<<10)), client.NewFile("lease.pdf", newRandomContent(2<<10))
		signed.Replaces = document.SHA256
		signing := []client.ActionRequest{
			{Type: client.StepView, PartyID: "p1"},
			{Type: client.StepReassign, PartyID: "p1", Name: "B. Tenant", Email: "successor@example.com"},
			{Type: client.StepApprove, PartyID: "p2"},
			{Type: client.StepSign, PartyID: "p1", Files: []client.File{signed}},
		}
		for _, actions := range [][]client.ActionRequest{
			append(signing, client.ActionRequest{Type: client.StepVoid}),
			append(signing, client.ActionRequest{Type: client.StepSeal, Files: []client.File{client.NewFile("sealed.pdf", newRandomContent(3<<10))}}),
			{{Type: client.StepDecline, PartyID: "p1"}},
		} {
			receipt, err := api.CreateEnvelope(ctx, client.CreateRequest{
				Title: "Lease", Documents: []client.File{document}, SealMode: client.SealManual,
				Parties: []client.Party{{ID: "p1", Name: "A. Tenant", Email: "former@example.com"}, {ID: "p2", Name: "Agent", Email: "agent@example.com", Role: client.RoleApprover}},
			})
			require.NoError(t, err)
			for _, action := range actions {
				_, err := api.ApplyAction(ctx, receipt.EnvelopeID, action)
				require.NoError(t, err)
				require.EqualValues(t, 1, f.runBackup(s.Cluster)[backup.OutcomeStored], action.Type)
			}
		}
		f.requireNothingMissed(s.Cluster)
		records := readAllRecords(t, api)
		keys, err := api.GetKeys(ctx)
		require.NoError(t, err)
		s.ApplyFaults("kill a", "kill b")

		outputDirectory := filepath.Join(s.Directory, "exports")
		_, err = f.newSession(nil).ExportEnvelopes(ctx, backup.ExportOptions{OutputPath: outputDirectory})
		require.NoError(t, err)
		for _, record := range records {
			trustedKeys := keys
			if record.Status != client.StatusCompleted {
				trustedKeys = nil // It has no seal.
			}
			exported, err := export.VerifyExport(ctx, filepath.Join(outputDirectory, record.ID+".zip"), trustedKeys)
			require.NoError(t, err)
			require.Equal(t, []any{record.Status, record.Steps, record.Seal, record.ImportSeal}, []any{exported.Record.Status, exported.Record.Steps, exported.Record.Seal, exported.Record.ImportSeal})
		}
		restored := startNewCluster(t, s.Cluster)
		_, err = f.restoreInto(restored, backup.RestoreOptions{})
		require.NoError(t, err)
		requireRestored(t, restored.NewClient(), records...)
		for email, expectedCount := range map[string]int{"former@example.com": 3, "successor@example.com": 2, "ada@example.com": 1} {
			require.Len(t, listSummaries(t, restored.NewClient(), client.ListQuery{PartyEmail: email}), expectedCount, email)
		}
	})
}

package virtual

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// Each version has its own name, so only the stored precondition, which is not in the record, shows what it has replaced.
func TestReplacedFilesStayReplacedAfterTakeoverRebuildAndRestore(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		versions, parties := []client.File{client.NewFile("lease.pdf", newRandomContent(100))}, workload.NewParties(4)
		created, err := s.NewSiteClient("a").CreateEnvelope(t.Context(), client.CreateRequest{Parties: parties, Documents: versions})
		require.NoError(t, err)
		var accepted []client.ActionRequest
		signNextVersion := func(api *client.Client) {
			t.Helper()
			for index, action := range accepted {
				receipt, err := api.ApplyAction(t.Context(), created.EnvelopeID, action)
				require.NoError(t, err)
				require.Equal(t, index+2, receipt.Version, "a repeat")
			}
			partyID := parties[len(accepted)].ID
			action := client.ActionRequest{IdempotencyKey: partyID, Type: client.StepSign, PartyID: partyID, Files: []client.File{client.NewFile(partyID+".pdf", newRandomContent(100))}}
			for index, version := range versions {
				action.Files[0].Replaces = version.SHA256
				_, err := api.ApplyAction(t.Context(), created.EnvelopeID, action)
				if index < len(versions)-1 {
					require.ErrorContains(t, err, "has already replaced")
				} else {
					require.NoError(t, err)
				}
			}
			versions, accepted = append(versions, action.Files[0]), append(accepted, action)
		}
		signNextVersion(s.NewSiteClient("b"))
		s.InjectFaults("power-off a")
		signNextVersion(s.NewSiteClient("b"))
		s.InjectFaults("start a")
		s.WaitUntilHealthy()
		s.InjectFaults("wipe a", "start a")
		s.WaitUntilHealthy()
		signNextVersion(s.NewSiteClient("a"))

		f := newBackupFixture(t)
		f.runBackup(s.Cluster)
		s.ApplyFaults("wipe a", "wipe b", "wipe witness")
		restored := startNewCluster(t, s.Cluster)
		_, err = f.restoreInto(restored, backup.RestoreOptions{IsDataLossConfirmed: true})
		require.NoError(t, err)
		signNextVersion(restored.NewSiteClient("b"))
	}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}

func TestOneOfTwoSignersOfShownCopiesWins(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, parties, apis := t.Context(), workload.NewParties(2), []*client.Client{s.NewSiteClient("a"), s.NewSiteClient("b")}
		created, err := apis[0].CreateEnvelope(ctx, client.CreateRequest{Parties: parties, Documents: []client.File{client.NewFile("lease.pdf", newRandomContent(100))}})
		require.NoError(t, err)
		applyAction := func(index int, stepType client.StepType, name string, replaced client.Hash) (client.Hash, error) {
			file := client.NewFile(name, newRandomContent(100))
			file.Replaces = replaced
			_, err := apis[index].ApplyAction(ctx, created.EnvelopeID, client.ActionRequest{Type: stepType, PartyID: parties[index].ID, Files: []client.File{file}})
			return file.SHA256, err
		}
		attachShownCopy := func(index int) client.Hash {
			hash, err := applyAction(index, client.StepView, "shown-"+parties[index].ID+".pdf", client.Hash{})
			require.NoError(t, err)
			return hash
		}
		shownCopies := []client.Hash{attachShownCopy(0), attachShownCopy(1)}
		signed, err := applyAction(0, client.StepSign, "lease.pdf", shownCopies[0])
		require.NoError(t, err)
		_, err = applyAction(1, client.StepSign, "lease.pdf", shownCopies[1])
		require.ErrorContains(t, err, "with sha256 "+signed.String(), "the last lease.pdf lacks the first signature")
		_, err = applyAction(1, client.StepSign, "lease.pdf", attachShownCopy(1))
		require.NoError(t, err)
	}, withOneShard)
}

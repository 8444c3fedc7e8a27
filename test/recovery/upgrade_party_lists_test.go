package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/dev/history/workload"
)

// listEnvelopeIDs fails with client.ErrIncompleteList for an incomplete list.
func (f *upgradeFixture) listEnvelopeIDs(site string, query client.ListQuery) (envelopeIDs []string, err error) {
	for summary, err := range f.NewSiteClient(site).IterateEnvelopes(f.t.Context(), query) {
		if err != nil {
			return nil, err
		}
		envelopeIDs = append(envelopeIDs, summary.ID)
	}
	return envelopeIDs, nil
}

// requireCompletePartyIndex needs a cluster without load. Every envelope of a scenario has the same first party.
func (f *upgradeFixture) requireCompletePartyIndex() {
	f.t.Helper()
	for _, site := range []string{"a", "b"} {
		var expectedIDs, listedIDs []string
		f.WaitUntil("the lists of site "+site+" are complete", func() (err error) {
			if listedIDs, err = f.listEnvelopeIDs(site, client.ListQuery{PartyEmail: workload.NewParties(1)[0].Email}); err == nil {
				expectedIDs, err = f.listEnvelopeIDs(site, client.ListQuery{})
			}
			return err
		})
		require.NotEmpty(f.t, expectedIDs)
		require.Equal(f.t, expectedIDs, listedIDs)
	}
}

func TestPartyListIsIncompleteBelowClusterVersionFive(t *testing.T) {
	f := startRelease(t, clusterversion.FinalRules)
	f.signEnvelopes("a", f.createEnvelopes("b", 12), signerIDs...)
	f.launcher.SetExecutable(f.current, "a1", "a2", "a3")
	f.InjectFaults("stop a", "start a")
	f.WaitUntilHealthy()
	page, err := f.NewSiteClient("a").ListEnvelopes(t.Context(), client.ListQuery{PartyEmail: workload.NewParties(1)[0].Email})
	require.NoError(t, err)
	require.False(t, page.IsComplete)
	require.Empty(t, page.Envelopes)
}

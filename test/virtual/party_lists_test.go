package virtual

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func listPartyEnvelopes(t *testing.T, api *client.Client, email string) (envelopeIDs []string, err error) {
	for summary, err := range api.IterateEnvelopes(t.Context(), client.ListQuery{PartyEmail: email, Limit: 3}) {
		if err != nil {
			return envelopeIDs, err
		}
		envelopeIDs = append(envelopeIDs, summary.ID)
	}
	return envelopeIDs, nil
}

func TestPartyListSurvivesTakeoverRebuildAndRestore(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const oldEmail, newEmail = "tenant@example.com", "deputy@example.com"
		a, b := s.NewSiteClient("a"), s.NewSiteClient("b")
		expectedIDs := map[string][]string{oldEmail: sendNotices(t, a, newRandomContent(100), 5)}
		requireLists := func(cluster *testcluster.Cluster) {
			t.Helper()
			cluster.WaitUntilHealthy()
			for email, expected := range expectedIDs {
				for _, site := range []string{"a", "b"} {
					var listedIDs []string
					cluster.WaitUntil(fmt.Sprintf("site %s has a complete list", site), func() (err error) {
						listedIDs, err = listPartyEnvelopes(t, cluster.NewSiteClient(site), email)
						return err
					})
					require.ElementsMatch(t, expected, listedIDs, "%s at site %s", email, site)
				}
			}
		}
		completed, reassigned, purged := signLease(t, b, createLease(t, b)), createLease(t, a), signLease(t, a, createLease(t, a))
		require.NoError(t, a.PurgeEnvelope(t.Context(), purged.id))
		expectedIDs[oldEmail], expectedIDs[newEmail] = append(expectedIDs[oldEmail], completed.id, reassigned.id), []string{reassigned.id}

		s.InjectFaults("power-off a")
		_, err := b.ApplyAction(t.Context(), reassigned.id, client.ActionRequest{Type: client.StepReassign, PartyID: "p1", Email: newEmail})
		require.NoError(t, err)
		signLease(t, b, reassigned)
		listedIDs, err := listPartyEnvelopes(t, b, oldEmail)
		require.ErrorIs(t, err, client.ErrIncompleteList)
		require.ElementsMatch(t, expectedIDs[oldEmail], listedIDs)
		s.InjectFaults("start a")
		requireLists(s.Cluster)

		s.InjectFaults("wipe b", "start b")
		requireLists(s.Cluster)
		// The seeded site must also maintain the rows.
		expectedIDs[oldEmail] = append(expectedIDs[oldEmail], signLease(t, b, createLease(t, b)).id)
		requireLists(s.Cluster)

		f := newBackupFixture(t)
		f.runBackup(s.Cluster)
		s.ApplyFaults("wipe a", "wipe b", "wipe witness")
		restored := startNewCluster(t, s.Cluster)
		_, err = f.restoreInto(restored, backup.RestoreOptions{})
		require.NoError(t, err)
		requireLists(restored)
	}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}

func TestErasureRemovesTheDigestOfAnAddress(t *testing.T) {
	runErasureTest(t, 3, func(t *testing.T, f *erasureFixture) {
		// The keys of list rows contain this value.
		digest, tenant := envelope.NewEmailTerm(f.email), ids.NewTenant(testcluster.Tenant)
		subtle.XORBytes(digest[:], digest[:], tenant[:])
		marker := digest[4:15]
		f.WaitUntil("the list rows are on disk", func() error {
			if len(f.findMarkerFiles("a", marker)) == 0 || len(f.findMarkerFiles("b", marker)) == 0 {
				return errors.New("a site lacks the digest")
			}
			return nil
		})
		f.markers = append(f.markers, marker)
		f.purgeEnvelope()
		f.requireErasureOnceReported()
		require.Empty(t, listSummaries(t, f.NewClient(), client.ListQuery{PartyEmail: f.email}))
	})
}

package virtual

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func getEnvelopeKey(t *testing.T, envelopeID string) ids.EnvelopeKey {
	id, err := ids.ParseEnvelopeID(envelopeID)
	require.NoError(t, err)
	return ids.NewEnvelopeKey(ids.NewTenant(testcluster.Tenant), id)
}

func (f *backupFixture) readStoredHolds(envelopeID string) []string {
	policy, err := f.repository.ReadPolicy(f.t.Context(), getEnvelopeKey(f.t, envelopeID))
	require.NoError(f.t, err)
	return policy.ListHolds()
}

func TestTenantIDSelectsItsTenant(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, f, tenantID := t.Context(), newBackupFixture(t), fmt.Sprintf("%x", ids.NewTenant(testcluster.Tenant))
		// While the tenant is unknown, its id is stored as a name, as release 0.3 always did.
		_, err := s.GetOperator().UpdateTenant(ctx, tenantID, client.TenantUpdate{Holds: []string{"early"}})
		require.NoError(t, err)
		id := createCompletedEnvelope(s, "a")
		requireRetained(t, s, id, "a", "b")
		f.runBackup(s.Cluster)
		restored := startNewCluster(t, s.Cluster)
		_, err = f.restoreInto(restored, backup.RestoreOptions{Selection: selectEnvelopes(t, id)})
		require.NoError(t, err)
		requireCode(t, client.CodeRetained, restored.NewClient().PurgeEnvelope(ctx, id))

		_, err = s.GetOperator().UpdateTenant(ctx, tenantID, client.TenantUpdate{Holds: []string{"late"}})
		require.NoError(t, err)
		require.Equal(t, []string{"early", "late"}, getTenant(t, s, "b").Holds)
		for tenant, err := range s.GetOperator().ListTenants(ctx) {
			require.NoError(t, err)
			require.NotEqual(t, tenantID, tenant.Name)
		}
		updateTenant(t, s, client.TenantUpdate{ReleasedHolds: []string{"early", "late"}})
		s.WaitForSuccess("a", s.NewPurge(id))
		f.runBackup(s.Cluster)
		alias, err := f.repository.ReadPolicy(ctx, ids.NewEnvelopeKey(ids.NewTenant(tenantID), ids.EnvelopeID{}))
		require.NoError(t, err)
		require.Empty(t, alias.ListHolds())
	})
}

func TestRestoreEndsNoRestrictionOfItsTarget(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, f, target := t.Context(), newBackupFixture(t), startNewCluster(t, s.Cluster)
		expected, err := target.GetOperator().UpdateTenant(ctx, testcluster.Tenant, client.TenantUpdate{Holds: []string{"case"}, RetainSeconds: new(int64(3600)), QuotaBytes: new(int64(1 << 40))})
		require.NoError(t, err)
		id := createCompletedEnvelope(s, "a")
		updateTenant(t, s, client.TenantUpdate{Holds: []string{"case", "restored"}, RetainSeconds: new(int64(3600))})
		updateTenant(t, s, client.TenantUpdate{ReleasedHolds: []string{"case"}, RetainSeconds: new(int64(0)), AllowsShorterRetention: true, QuotaBytes: new(int64(1 << 30))})
		f.runBackup(s.Cluster)
		_, err = f.restoreInto(target, backup.RestoreOptions{Selection: selectEnvelopes(t, id)})
		require.NoError(t, err)
		actual, err := target.GetOperator().GetTenant(ctx, testcluster.Tenant)
		require.NoError(t, err)
		require.Equal(t, []any{[]string{"case", "restored"}, expected.RetainSeconds, expected.QuotaBytes}, []any{actual.Holds, actual.RetainSeconds, actual.QuotaBytes})
	})
}

func TestRestoreEndpointReleasesNoHold(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, id, operator := t.Context(), createCompletedEnvelope(s, "a"), newBackupFixture(t).newSession(s.Cluster).Cluster
		require.NoError(t, s.NewClient().PlaceHold(ctx, id, "case"))
		updateTenant(t, s, client.TenantUpdate{Holds: []string{"case"}})
		for _, subject := range []ids.EnvelopeKey{getEnvelopeKey(t, id), ids.NewEnvelopeKey(ids.NewTenant(testcluster.Tenant), ids.EnvelopeID{})} {
			current, err := operator.ReadPolicy(ctx, ids.SiteA, subject)
			require.NoError(t, err)
			_, err = operator.RestorePolicy(ctx, subject, &custody.Policy{Restrictions: []*custody.Restriction{current.FindHold("case").NewRelease()}})
			require.NoError(t, err)
		}
		requireHolds(t, s, "b", id, "case")
		require.Equal(t, []string{"case"}, getTenant(t, s, "b").Holds)
	}, withOneShard)
}

func TestBackupTakesReleaseOnlyOnceBothSitesHaveIt(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, f, id := t.Context(), newBackupFixture(t), createCompletedEnvelope(s, "a")
		require.NoError(t, s.NewClient().PlaceHold(ctx, id, "case"))
		f.runBackup(s.Cluster)
		s.ApplyFaults("delay a b 200ms")
		statuses, atHome := make(chan int), s.NewSiteClient("a")
		requireHolds(t, s, "a", id, "case")
		go func() {
			statuses <- s.Recorder.ReleaseHold(ctx, s.Recorder.PickTarget(testcluster.Tenant, "a"), id, "case", nil).Status
		}()
		// A read waits for the other site from the moment when site a has appended the release.
		for isAppended := false; !isAppended; time.Sleep(10 * time.Millisecond) {
			readContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
			names, err := atHome.ListHolds(readContext, id)
			cancel()
			isAppended = err != nil
			require.True(t, isAppended || len(names) == 1, "the release is already confirmed")
		}
		s.InjectFaults("cut a b")
		require.Equal(t, http.StatusServiceUnavailable, <-statuses)
		s.WaitForState("a", client.StateAlone)
		requireHolds(t, s, "b", id, "case")
		_, _ = f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{}) // A run during a cut may be incomplete.
		require.Equal(t, []string{"case"}, f.readStoredHolds(id))
		s.InjectFaults("heal")
		s.WaitForRecovery()
		f.runBackup(s.Cluster)
		require.Empty(t, f.readStoredHolds(id))
	}, withOneShard)
}

func TestBackupKeepsHoldWhoseReleaseTheClusterHasLost(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, f, id := t.Context(), newBackupFixture(t), createCompletedEnvelope(s, "a")
		restartCluster := func(fault string) {
			for _, action := range []string{"stop", fault, "start"} {
				s.ApplyFaults(action+" witness", action+" a", action+" b")
			}
			s.WaitForRecovery()
		}
		require.NoError(t, s.NewClient().PlaceHold(ctx, id, "case"))
		restartCluster("snapshot")
		require.NoError(t, s.NewClient().ReleaseHold(ctx, id, "case"))
		f.runBackup(s.Cluster)
		require.Empty(t, f.readStoredHolds(id))
		restartCluster("restore")
		requireHolds(t, s, "a", id, "case")
		_, err := f.newSession(s.Cluster).RunBackup(ctx, backup.RunOptions{})
		require.ErrorContains(t, err, "vanished", "the audit record of the release is lost")
		require.Equal(t, []string{"case"}, f.readStoredHolds(id))
	}, withOneShard)
}

func TestRestoreOfPurgedEnvelopeOmitsItsReleasedHold(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, f, id := t.Context(), newBackupFixture(t), createCompletedEnvelope(s, "a")
		require.NoError(t, s.NewClient().PlaceHold(ctx, id, "case"))
		f.runBackup(s.Cluster)
		require.NoError(t, s.NewClient().ReleaseHold(ctx, id, "case"))
		s.WaitForSuccess("a", s.NewPurge(id))
		f.runBackup(s.Cluster)
		target, selection := startNewCluster(t, s.Cluster), selectEnvelopes(t, id)
		selection.PurgedSince = time.Unix(1, 0)
		_, err := f.restoreInto(target, backup.RestoreOptions{Selection: selection})
		require.NoError(t, err)
		names, err := target.NewClient().ListHolds(ctx, id)
		require.NoError(t, err)
		require.Empty(t, names)
	}, withOneShard)
}

// placementRecorder keeps the latest PUT that passes it.
type placementRecorder struct {
	http.RoundTripper
	request *http.Request
}

func (r *placementRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPut {
		r.request = request
	}
	return r.RoundTripper.RoundTrip(request)
}

func TestLateRenewalKeepsHoldReleased(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, id, target := t.Context(), createCompletedEnvelope(s, "a"), s.Recorder.PickTarget(testcluster.Tenant, "a1")
		require.NoError(t, s.NewClient().PlaceHold(ctx, id, "case"))
		renewal, err := http.NewRequestWithContext(ctx, http.MethodPut, s.GetNode("a1").URL+"/v1/envelopes/"+id+"/holds/case", http.NoBody)
		require.NoError(t, err)
		renewal.Header = http.Header{"Authorization": {"Bearer " + s.File.Tokens[testcluster.Tenant]}, "Serafin-Holds-Revision": {s.Recorder.ListHolds(ctx, target, id).Holds.Revision}}
		require.NoError(t, s.NewClient().ReleaseHold(ctx, id, "case"))
		response, err := (&http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}).RoundTrip(renewal)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusConflict, response.StatusCode)
		s.WaitForSuccess("b", s.NewPurge(id))
	}, withOneShard)
}

func TestLateDuplicateOfPlacementKeepsHoldReleased(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, id := t.Context(), createCompletedEnvelope(s, "a")
		options, err := clusterclient.NewOptions(s.File)
		require.NoError(t, err)
		recorder := &placementRecorder{RoundTripper: options.Transport}
		options.Token, options.Transport = s.File.Tokens[testcluster.Tenant], recorder
		api, err := client.New(options)
		require.NoError(t, err)
		require.NoError(t, api.PlaceHold(ctx, id, "case"))
		require.NoError(t, api.ReleaseHold(ctx, id, "case"))
		duplicate := recorder.request.Clone(ctx)
		duplicate.Close = true
		response, err := recorder.RoundTripper.RoundTrip(duplicate)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusConflict, response.StatusCode)
		s.WaitForSuccess("b", s.NewPurge(id))
	}, withOneShard)
}

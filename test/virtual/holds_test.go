package virtual

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// createCompletedEnvelope returns an envelope whose home is site.
func createCompletedEnvelope(s *scenario.Scenario, site string) string {
	create := s.Recorder.NewRequest(client.StepCreate)
	create.Parties, create.Files, create.IsMultipart = workload.NewParties(1), []history.File{history.NewFile(1000)}, true
	id := s.WaitForSuccess(site, s.NewWrite("", create)).EnvelopeID
	s.WaitForSuccess(site, s.NewAction(id, client.StepSign))
	return id
}

func requireCode(t *testing.T, expected client.Code, err error) {
	t.Helper()
	require.True(t, client.HasCode(err, expected), "the error is %v; expected code %s", err, expected)
}

func requireRetained(t *testing.T, s *scenario.Scenario, id string, sites ...string) {
	t.Helper()
	for _, site := range sites {
		purge := s.WaitForAnswer(site, s.NewPurge(id))
		require.True(t, purge.Status == http.StatusConflict && purge.Code == client.CodeRetained, "%s", purge)
	}
}

func requireHolds(t *testing.T, s *scenario.Scenario, site, id string, expected ...string) {
	t.Helper()
	names, err := s.NewSiteClient(site).ListHolds(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, append([]string{}, expected...), names)
}

func updateTenant(t *testing.T, s *scenario.Scenario, update client.TenantUpdate) client.Tenant {
	t.Helper()
	tenant, err := s.GetOperator().UpdateTenant(t.Context(), testcluster.Tenant, update)
	require.NoError(t, err)
	return tenant
}

func getSiteOperator(t *testing.T, s *scenario.Scenario, site string) *client.Client {
	operator, err := s.GetOperator().RestrictToSite(site)
	require.NoError(t, err)
	return operator
}

func getTenant(t *testing.T, s *scenario.Scenario, site string) client.Tenant {
	t.Helper()
	tenant, err := getSiteOperator(t, s, site).GetTenant(t.Context(), testcluster.Tenant)
	require.NoError(t, err)
	return tenant
}

func TestHoldPreventsPurgeUntilItsRelease(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const name = "Müller v. 100% ?#"
		ctx, id, atHome, away := t.Context(), createCompletedEnvelope(s, "a"), s.NewSiteClient("a"), s.NewSiteClient("b")
		before := s.WaitForSuccess("a", s.NewRead(id)).Result
		require.NoError(t, away.PlaceHold(ctx, id, name))
		require.NoError(t, atHome.PlaceHold(ctx, id, "audit"))
		require.NoError(t, away.PlaceHold(ctx, id, "audit"))
		for _, site := range history.Sites {
			requireHolds(t, s, site, id, name, "audit")
			require.Equal(t, before, s.WaitForSuccess(site, s.NewRead(id)).Result)
		}
		require.NoError(t, atHome.ReleaseHold(ctx, id, name))
		requireRetained(t, s, id, "a", "b")
		for range 2 {
			require.NoError(t, away.ReleaseHold(ctx, id, "audit"))
		}
		requireHolds(t, s, "a", id)
		s.WaitForSuccess("b", s.NewPurge(id))
		requireCode(t, client.CodePurged, away.PlaceHold(ctx, id, name))
		requireCode(t, client.CodeNotFound, away.PlaceHold(ctx, ids.EnvelopeID{}.String(), name))

		open := s.CreateEnvelope("b")
		requireCode(t, client.CodeInvalidRequest, away.PlaceHold(ctx, open, "line\nbreak"))
		for index := range 100 {
			require.NoError(t, away.PlaceHold(ctx, open, fmt.Sprint(index)))
		}
		requireCode(t, client.CodeTooLarge, atHome.PlaceHold(ctx, open, name))
		s.WaitForSuccess("a", s.NewAction(open, client.StepVoid))
		requireRetained(t, s, open, "a", "b")
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}

func TestHoldsAndPoliciesSurviveRecovery(t *testing.T) {
	for name, recoverSite := range map[string]func(*testing.T, *scenario.Scenario, func()){
		"merge of the only disk": func(t *testing.T, s *scenario.Scenario, _ func()) {
			s.InjectFaults("kill a", "wipe b", "wipe a2", "wipe a3", "start a")
			s.WaitUntil("site b is declared destroyed", func() error {
				if _, err := s.GetOperator().DeclarePeerDestroyed(t.Context(), "a"); !errors.Is(err, client.ErrDeclarationPending) {
					return err
				}
				return nil
			})
			require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.RecoverSite(t.Context(), "a", true))
			s.InjectFaults("start b")
		},
		"takeover": func(_ *testing.T, s *scenario.Scenario, checkSurvivor func()) {
			s.InjectFaults("power-off a")
			checkSurvivor()
			s.InjectFaults("start a")
		},
		"seeding of each site": func(_ *testing.T, s *scenario.Scenario, checkSurvivor func()) {
			s.InjectFaults("wipe a")
			checkSurvivor()
			s.InjectFaults("start a")
			s.WaitForRecovery()
			s.InjectFaults("wipe b", "start b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				held, released := createCompletedEnvelope(s, "a"), createCompletedEnvelope(s, "a")
				require.NoError(t, s.NewClient().PlaceHold(t.Context(), held, "case"))
				require.NoError(t, s.NewClient().PlaceHold(t.Context(), released, "case"))
				require.NoError(t, s.NewClient().ReleaseHold(t.Context(), released, "case"))
				expected := updateTenant(t, s, client.TenantUpdate{RetainSeconds: new(int64(3600)), QuotaBytes: new(int64(1 << 30))})
				time.Sleep(time.Second) // Every replica gets the last entries.
				recoverSite(t, s, func() {
					s.WaitForState("b", client.StateAlone)
					requireHolds(t, s, "b", held, "case")
				})
				s.WaitForRecovery()
				for _, site := range history.Sites {
					require.Equal(t, expected, getTenant(t, s, site))
					requireHolds(t, s, site, released)
					requireRetained(t, s, released, site)
				}
				updateTenant(t, s, client.TenantUpdate{RetainSeconds: new(int64(0)), AllowsShorterRetention: true})
				requireRetained(t, s, held, "a", "b")
				s.WaitForSuccess("a", s.NewPurge(released))
			})
		})
	}
}

func TestRetentionRefusesMassPurge(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const retention = 40 * time.Second
		var completed []string
		for index := range 40 {
			completed = append(completed, createCompletedEnvelope(s, history.Sites[index%2]))
		}
		completionTime := time.Now()
		updateTenant(t, s, client.TenantUpdate{RetainSeconds: new(int64(retention / time.Second))})
		_, err := s.GetOperator().UpdateTenant(t.Context(), testcluster.Tenant, client.TenantUpdate{RetainSeconds: new(int64(1)), Holds: []string{"not applied"}})
		requireCode(t, client.CodeRetained, err)
		for _, id := range completed {
			requireRetained(t, s, id, "a", "b")
		}
		voided := s.CreateEnvelope("a")
		s.WaitForSuccess("a", s.NewAction(voided, client.StepVoid))
		s.WaitForSuccess("b", s.NewPurge(voided))

		require.Equal(t, []string{"case"}, updateTenant(t, s, client.TenantUpdate{Holds: []string{"case"}}).Holds)
		time.Sleep(time.Until(completionTime.Add(retention)))
		requireRetained(t, s, completed[0], "a", "b")
		updateTenant(t, s, client.TenantUpdate{ReleasedHolds: []string{"case"}})
		s.SendConcurrently("b", len(completed), func(index int) scenario.AttemptFunc { return s.NewPurge(completed[index]) })
	})
}

func TestConcurrentTenantUpdatesKeepEveryRestriction(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.ApplyFaults("delay a b 100ms")
		var updates errgroup.Group
		for index, site := range history.Sites {
			updates.Go(func() error {
				_, err := getSiteOperator(t, s, site).UpdateTenant(t.Context(), testcluster.Tenant, client.TenantUpdate{Holds: []string{site}})
				return err
			})
			updates.Go(func() error {
				_, err := getSiteOperator(t, s, site).UpdateTenant(t.Context(), testcluster.Tenant, client.TenantUpdate{RetainSeconds: new(int64(200 - 100*index))})
				if index > 0 && client.HasCode(err, client.CodeRetained) {
					return nil // The longer retention came first.
				}
				return err
			})
		}
		require.NoError(t, updates.Wait())
		for _, site := range history.Sites {
			tenant := getTenant(t, s, site)
			require.Equal(t, []any{history.Sites, int64(200), false}, []any{tenant.Holds, tenant.RetainSeconds, tenant.IsPolicyIncomplete})
		}
	})
}

func TestHoldsAndPoliciesNeedBothSites(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := createCompletedEnvelope(s, "a")
		require.NoError(t, s.NewClient().PlaceHold(t.Context(), id, "first"))
		s.InjectFaults("cut a b")
		s.WaitForState("a", client.StateAlone)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		errs := make(chan error)
		go func() { errs <- s.NewClient().PlaceHold(ctx, id, "second") }()
		go func() { errs <- s.NewClient().ReleaseHold(ctx, id, "first") }()
		go func() {
			_, err := s.GetOperator().UpdateTenant(ctx, testcluster.Tenant, client.TenantUpdate{Holds: []string{"third"}})
			errs <- err
		}()
		for range 3 {
			require.Error(t, <-errs)
		}
		for _, site := range history.Sites {
			requireHolds(t, s, site, id, "first")
			require.Empty(t, getTenant(t, s, site).Holds)
		}
	})
}

func TestLateDuplicateOfReleaseKeepsLaterHold(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, id, target := t.Context(), createCompletedEnvelope(s, "a"), s.Recorder.PickTarget(testcluster.Tenant, "b")
		require.NoError(t, s.NewClient().PlaceHold(ctx, id, "case"))
		list := s.Recorder.ListHolds(ctx, target, id)
		require.Equal(t, http.StatusNoContent, s.Recorder.ReleaseHold(ctx, target, id, "case", list).Status)
		require.NoError(t, s.NewClient().PlaceHold(ctx, id, "case"))
		require.Equal(t, client.CodeVersionConflict, s.Recorder.ReleaseHold(ctx, target, id, "case", list).Code)
		requireRetained(t, s, id, "a", "b")
	}, withOneShard)
}

package virtual

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// A delayed attempt of a placement arrives at each offset around a conditional release.
func TestConditionalReleaseFailsIfAPlacementOutlastsIt(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, id, target := t.Context(), s.CreateEnvelope("a"), s.Recorder.PickTarget(testcluster.Tenant, "a1")
		httpClient, conflictCount := &http.Client{Transport: &http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}}, 0
		for offset := time.Duration(0); offset < 60*time.Millisecond; offset += time.Millisecond {
			earlier := s.Recorder.ListHolds(ctx, target, id)
			require.True(t, s.Recorder.PlaceHold(ctx, target, id, "case").IsSuccess())
			condition := s.Recorder.ListHolds(ctx, target, id)
			var placement sync.WaitGroup
			placement.Go(func() {
				time.Sleep(offset)
				request, err := http.NewRequestWithContext(ctx, http.MethodPut, s.GetNode("a1").URL+"/v1/envelopes/"+id+"/holds/case", http.NoBody)
				if assert.NoError(t, err) {
					request.Header = http.Header{"Authorization": {"Bearer " + s.File.Tokens[testcluster.Tenant]}, "Serafin-Holds-Revision": {earlier.Holds.Revision}}
					if response, err := httpClient.Do(request); assert.NoError(t, err) {
						assert.NoError(t, response.Body.Close())
					}
				}
			})
			time.Sleep(5 * time.Millisecond)
			release := s.Recorder.ReleaseHold(ctx, target, id, "case", condition)
			placement.Wait()
			if release.IsRetryable() {
				release = s.Recorder.ReleaseHold(ctx, target, id, "case", condition)
			}
			isHeld := len(s.Recorder.ListHolds(ctx, target, id).Holds.Names) > 0
			require.Equal(t, isHeld, release.Code == client.CodeVersionConflict, "offset %s: %s", offset, release)
			if isHeld {
				conflictCount++
			}
		}
		require.Positive(t, conflictCount)
	})
}

// A placement follows a release while that awaits its confirmation, so the hold is inactive in between.
func TestRefusedReleaseDoesNotInterruptAHold(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, siteA, siteB := t.Context(), s.Recorder.PickTarget(testcluster.Tenant, "a"), s.Recorder.PickTarget(testcluster.Tenant, "b")
		for offset := time.Duration(0); offset < 200*time.Millisecond; offset += 10 * time.Millisecond {
			id := s.CreateEnvelope("a")
			require.True(t, s.Recorder.PlaceHold(ctx, siteA, id, "case").IsSuccess())
			condition := s.Recorder.ListHolds(ctx, siteA, id)
			var clients sync.WaitGroup
			clients.Go(func() { s.Recorder.ReleaseHold(ctx, siteA, id, "case", condition) })
			clients.Go(func() {
				time.Sleep(offset)
				s.Recorder.PlaceHold(ctx, siteA, id, "case")
			})
			for range 30 {
				time.Sleep(7 * time.Millisecond)
				clients.Go(func() { s.Recorder.ListHolds(ctx, siteB, id) })
			}
			clients.Wait()
		}
		s.CheckHistory()
	})
}

// sendConditionalPlacement sends one PUT of a hold with revision to node a1, and returns the status code.
func sendConditionalPlacement(t *testing.T, s *scenario.Scenario, id, name, revision string) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, s.GetNode("a1").URL+"/v1/envelopes/"+id+"/holds/"+name, http.NoBody)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + s.File.Tokens[testcluster.Tenant]}, "Serafin-Holds-Revision": {revision}}
	response, err := (&http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// Hold y is placed at each offset during the release of hold x, which site b forwards to the home.
func TestLateRenewalFailsAfterAReleaseThatOverlapsAnotherPlacement(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, siteA, siteB := t.Context(), s.Recorder.PickTarget(testcluster.Tenant, "a"), s.Recorder.PickTarget(testcluster.Tenant, "b")
		overlapCount := 0
		for offset := time.Duration(0); offset < 200*time.Millisecond; offset += 4 * time.Millisecond {
			id := s.CreateEnvelope("a")
			require.True(t, s.Recorder.PlaceHold(ctx, siteA, id, "x").IsSuccess())
			condition := s.Recorder.ListHolds(ctx, siteA, id)
			var clients sync.WaitGroup
			clients.Go(func() { assert.True(t, s.Recorder.ReleaseHold(ctx, siteB, id, "x", condition).IsSuccess()) })
			clients.Go(func() {
				time.Sleep(offset)
				assert.True(t, s.Recorder.PlaceHold(ctx, siteA, id, "y").IsSuccess())
			})
			revisions := make([]string, 80)
			for index := range revisions {
				time.Sleep(4 * time.Millisecond)
				clients.Go(func() {
					if list := s.Recorder.ListHolds(ctx, siteA, id); assert.True(t, list.IsSuccess()) && len(list.Holds.Names) == 2 {
						revisions[index] = list.Holds.Revision
					}
				})
			}
			clients.Wait()
			if revision := slices.Max(revisions); revision != "" {
				overlapCount++
				require.Equal(t, http.StatusConflict, sendConditionalPlacement(t, s, id, "x", revision), "offset %s", offset)
			}
		}
		require.Positive(t, overlapCount)
		s.CheckHistory()
	}, withOneShard)
}

func TestLatePlacementFailsAfterTheReleaseOfAnInactiveHold(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, id, api, target := t.Context(), createCompletedEnvelope(s, "a"), s.NewClient(), s.Recorder.PickTarget(testcluster.Tenant, "b")
		for _, state := range []string{"never placed", "released"} {
			revision := s.Recorder.ListHolds(ctx, target, id).Holds.Revision
			require.NoError(t, api.ReleaseHold(ctx, id, "case"))
			require.Equal(t, http.StatusConflict, sendConditionalPlacement(t, s, id, "case", revision), "the hold was %s", state)
			require.Equal(t, http.StatusNoContent, sendConditionalPlacement(t, s, id, "other", revision))
			require.NoError(t, api.PlaceHold(ctx, id, "case"))
			require.Equal(t, []string{"case", "other"}, s.Recorder.ListHolds(ctx, target, id).Holds.Names)
			require.NoError(t, api.ReleaseHold(ctx, id, "case"))
			require.NoError(t, api.ReleaseHold(ctx, id, "other"))
		}
		s.WaitForSuccess("b", s.NewPurge(id))
	}, withOneShard)
}

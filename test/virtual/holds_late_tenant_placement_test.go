package virtual

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
)

// A delayed attempt of `tenant set` arrives at either site, at each offset around the command that undoes it.
func TestLateTenantUpdateDoesNotOutlastItsSuccessfulRelease(t *testing.T) {
	for name, test := range map[string]struct {
		placement, release client.TenantUpdate
		placementMember    string
	}{
		"hold":      {client.TenantUpdate{Holds: []string{"case"}}, client.TenantUpdate{ReleasedHolds: []string{"case"}}, `"hold": ["case"]`},
		"retention": {client.TenantUpdate{RetainSeconds: new(int64(60))}, client.TenantUpdate{RetainSeconds: new(int64(0)), AllowsShorterRetention: true}, `"retain_seconds": 60`},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				ctx, operator := t.Context(), getSiteOperator(t, s, "a")
				httpClient, releaseCounts := &http.Client{Transport: &http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}}, map[bool]int{}
				for index := range 80 {
					tenant, node, offset := fmt.Sprint("tenant", index), []string{"a2", "b2"}[index%2], time.Duration(index/2)*5*time.Millisecond
					_, err := operator.UpdateTenant(ctx, tenant, test.placement)
					require.NoError(t, err)
					var placement sync.WaitGroup
					placement.Go(func() {
						time.Sleep(offset)
						body := fmt.Sprintf(`{"tenant": %q, "revision": 0, %s}`, tenant, test.placementMember)
						request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.GetNode(node).URL+"/v1/admin/tenants", strings.NewReader(body))
						if assert.NoError(t, err) {
							request.Header = http.Header{"Authorization": {"Bearer " + s.File.OperatorToken}, "Content-Type": {"application/json"}}
							if response, err := httpClient.Do(request); assert.NoError(t, err) {
								assert.Contains(t, []int{http.StatusOK, http.StatusConflict}, response.StatusCode)
								assert.NoError(t, response.Body.Close())
							}
						}
					})
					time.Sleep(100 * time.Millisecond)
					_, releaseErr := operator.UpdateTenant(ctx, tenant, test.release)
					placement.Wait()
					result, err := operator.GetTenant(ctx, tenant)
					require.NoError(t, err)
					require.False(t, result.IsPolicyIncomplete, "offset %s at %s", offset, node)
					require.Equal(t, releaseErr != nil, len(result.Holds) > 0 || result.RetainSeconds > 0, "offset %s at %s: %v", offset, node, releaseErr)
					releaseCounts[releaseErr == nil]++
				}
				require.Len(t, releaseCounts, 2, "the offsets must cover both orders")
			})
		})
	}
}

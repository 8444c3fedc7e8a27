package virtual

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestPolicyOnATenantIDIsListedAsInForce(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		tenantID := fmt.Sprintf("%x", ids.NewTenant(testcluster.Tenant))
		// While the tenant is unknown, its id is stored as a name, as release 0.3 always did.
		_, err := s.GetOperator().UpdateTenant(t.Context(), tenantID, client.TenantUpdate{Holds: []string{"early"}})
		require.NoError(t, err)
		requireRetained(t, s, createCompletedEnvelope(s, "a"), "a", "b")
		tenants := []client.Tenant{getTenant(t, s, "a")}
		for tenant, err := range s.GetOperator().ListTenants(t.Context()) {
			require.NoError(t, err)
			if tenant.ID == tenantID {
				tenants = append(tenants, tenant)
			}
		}
		require.Len(t, tenants, 2)
		for index, tenant := range tenants {
			require.Equal(t, []string{"early"}, tenant.Holds)
			require.False(t, tenant.IsPolicyIncomplete, "result %d", index)
		}
	})
}

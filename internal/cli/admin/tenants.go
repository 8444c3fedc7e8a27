package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
)

// ListTenants returns all tenants by name. knownNames supplies names that the cluster has not seen since its upgrade.
func ListTenants(ctx context.Context, operator *client.Client, knownNames []string) ([]client.Tenant, error) {
	namesByID := map[string]string{}
	for _, name := range knownNames {
		namesByID[fmt.Sprintf("%x", ids.NewTenant(name))] = name
	}
	var tenants []client.Tenant
	for tenant, err := range operator.ListTenants(ctx) {
		if err != nil {
			return nil, err
		}
		tenant.Name = cmp.Or(namesByID[tenant.ID], tenant.Name)
		tenants = append(tenants, tenant)
	}
	slices.SortFunc(tenants, func(a, b client.Tenant) int { return strings.Compare(a.Name, b.Name) })
	return tenants, nil
}

// PrintTenants writes a table, and then a line for each condition that needs the operator's attention.
func PrintTenants(output io.Writer, tenants []client.Tenant) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TENANT\tENVELOPES\tFILE BYTES\tQUOTA BYTES\tRETAIN\tHOLDS\tRECORD BYTES")
	for _, tenant := range tenants {
		name, fileBytes, quota, retention, holds := tenant.Name, strconv.FormatInt(tenant.FileBytes, 10), "-", "-", "-"
		if strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsGraphic(r) }) {
			name = strconv.Quote(name)
		}
		if tenant.IsEstimate {
			fileBytes = "~" + fileBytes
		}
		if tenant.QuotaBytes > 0 {
			quota = strconv.FormatInt(tenant.QuotaBytes, 10)
		}
		if tenant.RetainSeconds > 0 {
			retention = strings.Replace((time.Duration(tenant.RetainSeconds) * time.Second).String(), "h0m0s", "h", 1)
		}
		if len(tenant.Holds) > 0 {
			holds = fmt.Sprintf("%q", tenant.Holds)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%d\n", name, tenant.EnvelopeCount, fileBytes, quota, retention, holds, tenant.RecordBytes)
	}
	for _, tenant := range tenants {
		if tenant.IsPolicyIncomplete {
			fmt.Fprintf(table, "The policy of %q is not in force in every shard; complete it with `serafin tenant set`.\n", tenant.Name)
		}
	}
	if slices.ContainsFunc(tenants, func(tenant client.Tenant) bool { return tenant.IsUsageIncomplete }) {
		fmt.Fprintln(table, "Envelopes from before the upgrade are still being counted.")
	}
	return table.Flush()
}

package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
)

func newTenantCommand() *cobra.Command {
	command := &cobra.Command{Use: "tenant", Short: "List the usage of tenants, and set their retention, legal holds and quotas"}
	flags := clusterclient.AddOperatorFlags(command, clusterclient.DirectoryFlag|clusterclient.TokenFlags|clusterclient.RetryFlag)
	command.AddCommand(newTenantSetCommand(flags), newTenantListCommand(flags))
	return command
}

// setTenantRun adds --json and makes command print the tenants that run returns.
func setTenantRun(command *cobra.Command, flags *clusterclient.OperatorFlags, run func(*client.Client, []string) ([]client.Tenant, error)) {
	isJSON := command.Flags().Bool("json", false, "print JSON, one object per line")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := flags.BuildOptions("url")
		if err != nil {
			return err
		}
		operator, err := client.New(options)
		if err != nil {
			return err
		}
		tenants, err := run(operator, arguments)
		if err == nil && !*isJSON {
			return admin.PrintTenants(command.OutOrStdout(), tenants)
		}
		for index := 0; index < len(tenants) && err == nil; index++ {
			err = printJSONLine(command.OutOrStdout(), tenants[index])
		}
		return err
	}
}

func newTenantListCommand(flags *clusterclient.OperatorFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List each tenant's usage and policy", Args: cobra.NoArgs}
	setTenantRun(command, flags, func(operator *client.Client, _ []string) ([]client.Tenant, error) {
		cluster, err := flags.ReadCluster()
		if err != nil {
			return nil, err
		}
		return admin.ListTenants(command.Context(), operator, slices.Collect(maps.Keys(cluster.Tokens)))
	})
	return command
}

func newTenantSetCommand(flags *clusterclient.OperatorFlags) *cobra.Command {
	command := &cobra.Command{Use: "set TENANT", Short: "Change a tenant's policy at both sites; without flags, complete an interrupted change", Args: requireArguments(1, 1)}
	var update client.TenantUpdate
	retention := command.Flags().Duration("retain", 0, "refuse to purge a completed envelope for this long after its last step, such as 61320h; 0 ends the retention")
	quotaBytes := command.Flags().Int64("quota-bytes", 0, "refuse creates once the tenant's files have this size; 0 removes the quota")
	command.Flags().StringArrayVar(&update.Holds, "hold", nil, "place the legal hold `NAME` on all of the tenant's envelopes (repeatable)")
	command.Flags().StringArrayVar(&update.ReleasedHolds, "release", nil, "end the tenant's legal hold `NAME` (repeatable)")
	command.Flags().BoolVar(&update.AllowsShorterRetention, "confirm-shorter-retention", false, "allow a --retain below the current retention")
	setTenantRun(command, flags, func(operator *client.Client, arguments []string) ([]client.Tenant, error) {
		if *retention < 0 || *retention%time.Second != 0 {
			return nil, fmt.Errorf("--retain is %s; expected 0 or a positive, whole number of seconds", *retention)
		}
		if command.Flags().Changed("retain") {
			update.RetainSeconds = new(int64(*retention / time.Second))
		}
		if command.Flags().Changed("quota-bytes") {
			update.QuotaBytes = quotaBytes
		}
		tenant, err := operator.UpdateTenant(command.Context(), arguments[0], update)
		return []client.Tenant{tenant}, err
	})
	return command
}

package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/auth"
	"serafin.example/store/internal/provision"
)

const defaultTokenLifetime = 90 * 24 * time.Hour

func newTokenCommand() *cobra.Command {
	var operatorDirectory string
	var claims auth.Claims
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "token --dir OPERATOR_DIR (--tenant NAME | --operator)",
		Short: "Print a new bearer token for a tenant or an operator",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			token, err := provision.IssueToken(operatorDirectory, claims, lifetime)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), token)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&operatorDirectory, "dir", "", "operator directory from init, or DIR/config/operator from dev (required)")
	flags.StringVar(&claims.TenantName, "tenant", "", "name of the tenant")
	flags.BoolVar(&claims.IsOperator, "operator", false, "issue a token for the operator endpoints")
	flags.DurationVar(&lifetime, "lifetime", defaultTokenLifetime, "time until the token expires")
	command.MarkFlagsOneRequired("tenant", "operator")
	command.MarkFlagsMutuallyExclusive("tenant", "operator")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

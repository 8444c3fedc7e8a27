package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/domain/auth"
)

const defaultTokenLifetime = 90 * 24 * time.Hour

func newTokenCommand() *cobra.Command {
	var claims auth.Claims
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "token --dir OPERATOR_DIR (--tenant NAME [--scope LIST] | --operator [--read-only])",
		Short: "Issue, inspect, renew or revoke a bearer token",
		Long:  "Prints a new bearer token for a tenant or an operator. Its id, which revokes it, goes to standard error.",
		Args:  cobra.NoArgs,
	}
	directory := command.Flags().String("dir", "", "operator directory from init, or the directory of a dev cluster (required)")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	cobra.CheckErr(command.MarkFlagDirname("dir"))
	scopeList := command.Flags().String("scope", auth.DefaultScopes.String(), "permissions of a tenant's token: a comma-separated subset of "+auth.AllScopes.String())
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if !claims.IsOperator {
			if claims.Scopes, err = auth.ParseScopes(*scopeList); err != nil {
				return fmt.Errorf("--scope: %w", err)
			}
		}
		token, err := provision.IssueToken(admin.FindOperatorDirectory(*directory), claims, lifetime)
		if err != nil {
			return err
		}
		if _, err = fmt.Fprintln(command.OutOrStdout(), token); err != nil {
			return err
		}
		return printTokenInfo(command.ErrOrStderr(), token, false)
	}
	flags := command.Flags()
	flags.StringVar(&claims.TenantName, "tenant", "", "name of the tenant")
	flags.BoolVar(&claims.IsOperator, "operator", false, "issue a token for the operator endpoints")
	flags.BoolVar(&claims.IsReadOnly, "read-only", false, "restrict an operator token to the metrics, the status and diagnostics")
	flags.DurationVar(&lifetime, "lifetime", defaultTokenLifetime, "time until the token expires")
	command.MarkFlagsOneRequired("tenant", "operator")
	command.MarkFlagsMutuallyExclusive("tenant", "operator")
	command.MarkFlagsMutuallyExclusive("scope", "operator")
	command.AddCommand(newTokenInspectCommand(), newTokenRenewCommand(), newTokenRevokeCommand())
	return command
}

func newTokenInspectCommand() *cobra.Command {
	command := &cobra.Command{Use: "inspect", Short: "Print the id and claims of the token on standard input, without verifying it", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		input := bufio.NewScanner(command.InOrStdin())
		if input.Scan(); input.Err() != nil {
			return fmt.Errorf("read the token from standard input: %w", input.Err())
		}
		return printTokenInfo(command.OutOrStdout(), strings.TrimSpace(input.Text()), *isJSON)
	}
	return command
}

func printTokenInfo(output io.Writer, token string, isJSON bool) error {
	info, err := auth.InspectToken(token)
	if err != nil {
		return err
	}
	expiryTime, bearer := info.ExpiresAt.UTC().Format(time.RFC3339), "tenant="+strconv.Quote(info.TenantName)+" scope="+info.Scopes.String()
	if isJSON {
		return printJSONLine(output, map[string]any{
			"id": info.ID, "key_id": info.KeyID, "tenant": info.TenantName, "scopes": info.Scopes.ListNames(), "operator": info.IsOperator, "read_only": info.IsReadOnly, "expires_at": expiryTime,
		})
	}
	if info.IsOperator {
		bearer = "operator=true"
	}
	if info.IsReadOnly {
		bearer += " read_only=true"
	}
	_, err = fmt.Fprintf(output, "id=%s %s expires_at=%s key_id=%s\n", info.ID, bearer, expiryTime, info.KeyID)
	return err
}

func newTokenRenewCommand() *cobra.Command {
	command := &cobra.Command{Use: "renew --dir OPERATOR_DIR", Short: "Replace the tokens in the operator directory's cluster.json, also expired ones", Args: cobra.NoArgs}
	lifetime := command.Flags().Duration("lifetime", defaultTokenLifetime, "time until the new tokens expire")
	setAdministratorRun(command, func(ctx context.Context, administrator *admin.KeyAdministrator, _ []string) error {
		file, err := administrator.RenewTokens(ctx, *lifetime)
		if err != nil {
			return err
		}
		if file.OperatorToken != "" {
			err = printTokenInfo(command.OutOrStdout(), file.OperatorToken, false)
		}
		for _, name := range slices.Sorted(maps.Keys(file.Tokens)) {
			err = errors.Join(err, printTokenInfo(command.OutOrStdout(), file.Tokens[name], false))
		}
		return err
	})
	return withDirectoryLock(command)
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke (TOKEN | TOKEN_ID | - | --tenant NAME) --dir OPERATOR_DIR", Short: "Permanently reject one token, or all of a tenant, at both sites"}
	tenantName := command.Flags().String("tenant", "", "revoke all tokens that have been issued for this tenant; later ones are valid")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("tenant") {
			return cobra.ExactArgs(1)(command, arguments)
		}
		if len(arguments) > 0 {
			return errors.New("--tenant takes no token as an argument")
		}
		return nil
	}
	command.Long = command.Short + `.

With -, the token is read from standard input. A token is checked first. An id cannot be, so a mistyped one revokes nothing.

The exit status is 0 only once a majority of each site has stored the revocation. Otherwise the nodes that were
reached reject the token, and the error names the site that may still accept it.`
	setAdministratorRun(command, func(ctx context.Context, administrator *admin.KeyAdministrator, arguments []string) error {
		if len(arguments) == 0 {
			return administrator.RevokeTenantTokens(ctx, *tenantName)
		}
		if arguments[0] != "-" {
			return administrator.RevokeToken(ctx, arguments[0])
		}
		// All input is read, so that a second token is refused instead of skipped.
		input, err := io.ReadAll(io.LimitReader(command.InOrStdin(), bufio.MaxScanTokenSize))
		if err != nil {
			return fmt.Errorf("read the token from standard input: %w", err)
		}
		return administrator.RevokeToken(ctx, strings.TrimSpace(string(input)))
	})
	return command
}

package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/domain/keychange"
)

func newKeysCommand() *cobra.Command {
	command := &cobra.Command{Use: "keys", Short: "List and rotate the keys that sign tokens and seals"}
	command.AddCommand(
		newKeysListCommand(),
		withDirectoryLock(newKeyProcedureCommand("rotate-seal-key", "Seal with a new key; old seals still verify", (*admin.KeyAdministrator).RotateSealKey)),
		withDirectoryLock(newKeyProcedureCommand("rotate-token-key", "Sign tokens with a new key; old tokens stay valid", (*admin.KeyAdministrator).RotateTokenKey)),
		withDirectoryLock(newKeyProcedureCommand("retire-token-keys", "Permanently reject the tokens of all keys but the current one", (*admin.KeyAdministrator).RetireTokenKeys)),
	)
	return command
}

// setAdministratorRun adds the connection flags to command, and makes it call run. There are no token flags,
// because the administrator issues its own token.
func setAdministratorRun(command *cobra.Command, run func(context.Context, *admin.KeyAdministrator, []string) error) {
	flags := clusterclient.AddOperatorFlags(command, clusterclient.DirectoryFlag)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := flags.ReadCluster()
		if err != nil {
			return err
		}
		administrator, err := admin.OpenKeyAdministrator(flags.GetDirectory(), cluster, command.OutOrStdout())
		if err != nil {
			return err
		}
		return run(command.Context(), administrator, arguments)
	}
}

// withDirectoryLock makes command read and change the operator directory of --dir while no other command does.
func withDirectoryLock(command *cobra.Command) *cobra.Command {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		lock, err := provision.LockOperatorDirectory(command.Context(), admin.FindOperatorDirectory(command.Flag("dir").Value.String()))
		if err != nil {
			return err
		}
		defer lock.Close()
		return run(command, arguments)
	}
	return command
}

func newKeyProcedureCommand(name, summary string, run func(*admin.KeyAdministrator, context.Context) error) *cobra.Command {
	command := &cobra.Command{Use: name + " --dir OPERATOR_DIR", Short: summary, Args: cobra.NoArgs}
	setAdministratorRun(command, func(ctx context.Context, administrator *admin.KeyAdministrator, _ []string) error {
		return run(administrator, ctx)
	})
	return command
}

func newKeysListCommand() (command *cobra.Command) {
	var isJSON bool
	command = newKeyProcedureCommand("list", "Print the keys and the revoked tokens", func(administrator *admin.KeyAdministrator, ctx context.Context) error {
		result, err := administrator.QueryNodes(ctx)
		if err != nil {
			return err
		}
		if isJSON {
			return printJSONLine(command.OutOrStdout(), result)
		}
		return printKeys(command.OutOrStdout(), result, administrator.GetTokenKeyID())
	})
	command.Flags().BoolVar(&isJSON, "json", false, "print the keys of each node as JSON")
	return command
}

func hasEqualKeys(left, right *keychange.Summary) bool {
	return slices.Equal(left.RevokedTokenIDs, right.RevokedTokenIDs) && slices.Equal(left.RetiredTokenKeyIDs, right.RetiredTokenKeyIDs) &&
		maps.EqualFunc(left.RevokedTenants, right.RevokedTenants, time.Time.Equal) && left.NewestTokenKeyID == right.NewestTokenKeyID && left.CurrentSealKeyID == right.CurrentSealKeyID
}

func printKeys(output io.Writer, result *admin.KeyResult, currentTokenKeyID string) error {
	table, newest := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), result.Newest
	printRows := func(kind string, rowIDs []string, currentID, state string) {
		for _, id := range rowIDs {
			if id == currentID {
				fmt.Fprintf(table, "%s\t%s\tcurrent\n", kind, id)
			} else {
				fmt.Fprintf(table, "%s\t%s\t%s\n", kind, id, state)
			}
		}
	}
	fmt.Fprintln(table, "KIND\tID\tSTATE")
	printRows("seal key", newest.SealKeyIDs, newest.CurrentSealKeyID, "published")
	printRows("token key", newest.TokenKeyIDs, currentTokenKeyID, "accepted")
	printRows("token key", newest.RetiredTokenKeyIDs, "", "retired")
	printRows("token", newest.RevokedTokenIDs, "", "revoked")
	for _, name := range slices.Sorted(maps.Keys(newest.RevokedTenants)) {
		fmt.Fprintf(table, "tenant\t%q\ttokens revoked up to %s\n", name, newest.RevokedTenants[name].Format(time.RFC3339))
	}
	for _, summary := range result.Summaries {
		if summary.ChangeCount < newest.ChangeCount {
			fmt.Fprintf(table, "Node %s has only %d of %d changes.\n", summary.Node, summary.ChangeCount, newest.ChangeCount)
		} else if !hasEqualKeys(summary, newest) {
			fmt.Fprintf(table, "Node %s has other keys or revocations than these; --json lists them.\n", summary.Node)
		}
	}
	if len(result.MissingNodes) > 0 {
		fmt.Fprintf(table, "Nodes %v did not answer.\n", result.MissingNodes)
	}
	return table.Flush()
}

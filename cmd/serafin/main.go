// Command serafin runs and operates a two-site replicated store for legal records.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/base/logqueue"
)

func main() {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown. A second one has its default effect.
	context.AfterFunc(ctx, stopSignals)
	if command, err := newRootCommand().ExecuteContextC(ctx); err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "serafin:", err)
		if exit, ok := errors.AsType[exitCodeError](err); ok {
			logqueue.GetStderr().Flush()
			os.Exit(exit.code)
		}
		logqueue.ExitProcess()
	}
	logqueue.GetStderr().Flush()
}

// newRootCommand returns the command tree. Cobra adds the help and completion commands.
func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "serafin",
		Short:         "A store for signed documents that is replicated across two sites",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	root.AddCommand(
		newDemoCommand(),
		newInitCommand(),
		newTokenCommand(),
		newTenantCommand(),
		newDevCommand(),
		newFaultCommand(),
		newBenchCommand(),
		newCheckCommand(),
		newStatusCommand(),
		newExplainCommand(),
		newKeysCommand(),
		newCertCommand(),
		newAuditCommand(),
		newVersionCommand(),
		newSiteCommand(),
		newArchiveCommand(),
		newForkCommand(),
		newBackupCommand(),
		newNodeCommand(),
		newWitnessCommand(),
		newMigrateCommand(),
	)
	addApplicationCommands(root)
	refuseRepeatedFlags(root)
	root.PersistentPreRunE = refuseEmptyFlags
	return root
}

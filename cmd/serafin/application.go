package main

import (
	"context"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/inputfield"
)

// addApplicationCommands adds the commands that work with a tenant's envelopes.
func addApplicationCommands(root *cobra.Command) {
	group := &cobra.Group{ID: "application", Title: "Envelope Commands:"}
	root.AddGroup(group)
	commands := append([]*cobra.Command{
		newSendCommand(), newBulkSendCommand(), newImportCommand(), newGetCommand(), newListCommand(), newFeedCommand(), newDownloadCommand(), newLinkCommand(),
		newExportCommand(), newVerifyCommand(), newPublicKeysCommand(), newPurgeCommand(), newHoldCommand(),
	}, newActionCommands()...)
	for _, command := range commands {
		command.GroupID = group.ID
		root.AddCommand(command)
	}
}

// setPrinterRun adds --json and makes command call run with a printer.
func setPrinterRun(command *cobra.Command, run func(context.Context, *cli.Printer, []string) error) {
	isJSON := command.Flags().Bool("json", false, "print JSON, one object per line")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		printer := cli.NewPrinter(command.OutOrStdout(), command.ErrOrStderr(), *isJSON)
		ctx, stopSignals := handleClosedOutput(command.Context())
		defer stopSignals()
		return printer.Finish(run(ctx, printer, arguments))
	}
}

// handleClosedOutput makes a closed pipe or terminal end a command with an error, so that it cleans up and names an unknown outcome.
func handleClosedOutput(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

// setSessionRun is setPrinterRun for a command that also takes the connection flags of a tenant.
func setSessionRun(command *cobra.Command, run func(context.Context, cli.Session, []string) error) *clusterclient.TenantFlags {
	connection := clusterclient.AddTenantFlags(command)
	setPrinterRun(command, func(ctx context.Context, printer *cli.Printer, arguments []string) error {
		api, err := connection.NewClient()
		if err != nil {
			return err
		}
		return run(ctx, cli.Session{Printer: printer, Client: api}, arguments)
	})
	return connection
}

// requireArguments accepts from minCount to maxCount arguments, and shows the usage otherwise.
func requireArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || len(arguments) > maxCount {
			return fmt.Errorf("the arguments are %q; usage: %s", arguments, command.UseLine())
		}
		return nil
	}
}

// newEnvelopeCompleter completes the first argument with envelopes of status, and the second with a party if hasParty.
func newEnvelopeCompleter(connection *clusterclient.TenantFlags, status client.EnvelopeStatus, hasParty bool) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) (completions []string, _ cobra.ShellCompDirective) {
		switch api, err := connection.NewClient(); {
		case err != nil:
		case len(arguments) == 0:
			completions = cli.CompleteEnvelopeID(command.Context(), api, status, prefix)
		case len(arguments) == 1 && hasParty:
			completions = cli.CompletePartyID(command.Context(), api, arguments[0], prefix)
		}
		return completions, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveKeepOrder
	}
}

func setFlagChoices(command *cobra.Command, name string, choices ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

func addTimeFlag(command *cobra.Command, target *time.Time, name, usage string) {
	command.Flags().Func(name, usage, func(text string) (err error) {
		*target, err = inputfield.ParseTime(text)
		return err
	})
}

// addMapFlag adds a repeatable flag of the form KEY=VALUE. Unlike pflag's, its values may contain commas and quotes.
func addMapFlag(command *cobra.Command, target *map[string]string, name, usage string) {
	*target = map[string]string{}
	addRepeatableFlag(command, name, usage, func(text string) error {
		key, value, err := cli.ParseKeyValue(text)
		if previous, isSet := (*target)[key]; isSet && previous != value {
			return fmt.Errorf("key %q is repeated", key)
		}
		(*target)[key] = value
		return err
	})
}

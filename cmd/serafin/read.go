package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get ENVELOPE", Short: "Print an envelope with its audit trail", Args: requireArguments(1, 1)}
	minVersion := command.Flags().Int("min-version", 0, "fail instead of printing an older version")
	var isSessionRead bool
	command.Flags().Func("consistency", "`MODE` session asks only one site, and may omit steps after --min-version (default: a fresh read)", func(text string) error {
		if isSessionRead = text == "session"; !isSessionRead {
			return errors.New("expected session")
		}
		return nil
	})
	setFlagChoices(command, "consistency", "session")
	connection := setSessionRun(command, func(ctx context.Context, session cli.Session, arguments []string) error {
		if isSessionRead && *minVersion < 1 {
			return errors.New("--consistency session requires a --min-version of at least 1")
		}
		return session.PrintEnvelope(ctx, arguments[0], *minVersion, isSessionRead)
	})
	command.ValidArgsFunction = newEnvelopeCompleter(connection, "", false)
	return command
}

func newListCommand() *cobra.Command {
	const defaultLimit = 50
	var query client.ListQuery
	command := &cobra.Command{Use: "list", Short: "List envelopes, newest first", Args: requireArguments(0, 0), ValidArgsFunction: cobra.NoFileCompletions}
	flags := command.Flags()
	flags.StringVar((*string)(&query.Status), "status", "", "only envelopes with this status")
	flags.StringVar(&query.PartyEmail, "party-email", "", "only envelopes in which this address is or was a party")
	flags.StringVar(&query.PendingEmail, "pending-email", "", "only envelopes in which a party with this address can act now")
	flags.StringVar(&query.BulkSendID, "bulk-send-id", "", "only envelopes of this bulk send")
	flags.StringVar(&query.ExternalID, "external-id", "", "only envelopes with this external id")
	addTimeFlag(command, &query.CreatedFrom, "created-from", "only envelopes created at or after `TIME`, such as 2030-01-31T17:00:00Z")
	addTimeFlag(command, &query.CreatedBefore, "created-before", "only envelopes created before `TIME`")
	flags.StringVar(&query.Cursor, "cursor", "", "continue an earlier list with the same filters")
	limit := flags.Int("limit", defaultLimit, "maximum number of envelopes; 0 lists all")
	command.MarkFlagsMutuallyExclusive("pending-email", "bulk-send-id", "external-id")
	setFlagChoices(command, "status", string(client.StatusSent), string(client.StatusAwaitingSeal), string(client.StatusCompleted),
		string(client.StatusDeclined), string(client.StatusVoided), string(client.StatusExpired))
	setSessionRun(command, func(ctx context.Context, session cli.Session, _ []string) error {
		return session.ListEnvelopes(ctx, query, *limit)
	})
	return command
}

func newFeedCommand() *cobra.Command {
	var options cli.FeedOptions
	command := &cobra.Command{
		Use: "feed", Short: "Print the steps of all envelopes from the change feed",
		Example: "  serafin feed --follow --cursor-file feed.cursor --json",
		Args:    requireArguments(0, 0), ValidArgsFunction: cobra.NoFileCompletions,
	}
	command.Flags().StringVar(&options.Cursor, "cursor", "", `start after this cursor, or at "now" (default: at the first step)`)
	command.Flags().StringVar(&options.CursorPath, "cursor-file", "", "keep the cursor in this file; once it exists, it overrides --cursor")
	command.Flags().BoolVarP(&options.IsFollowing, "follow", "f", false, "wait for new steps until interrupted")
	setFlagChoices(command, "cursor", client.CursorNow)
	setSessionRun(command, func(ctx context.Context, session cli.Session, _ []string) error {
		return session.PrintFeed(ctx, options)
	})
	return command
}

func newDownloadCommand() *cobra.Command {
	command := &cobra.Command{Use: "download ENVELOPE", Short: "Download the files of an envelope", Args: requireArguments(1, 1)}
	outputDirectory := command.Flags().StringP("output-dir", "o", "", "output directory (default: the envelope's id)")
	numbers := command.Flags().IntSlice("file", nil, "only the files with these `NUMBERS`, as get prints them")
	cobra.CheckErr(command.MarkFlagDirname("output-dir"))
	connection := setSessionRun(command, func(ctx context.Context, session cli.Session, arguments []string) error {
		return session.DownloadFiles(ctx, arguments[0], *outputDirectory, *numbers)
	})
	command.ValidArgsFunction = newEnvelopeCompleter(connection, "", false)
	return command
}

package main

import (
	"context"
	"math"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli"
)

func newHoldCommand() *cobra.Command {
	list := &cobra.Command{Use: "list ENVELOPE_ID...", Short: "List the legal holds of envelopes", Args: requireArguments(1, math.MaxInt)}
	connection := setSessionRun(list, func(ctx context.Context, session cli.Session, arguments []string) error {
		return session.ListHolds(ctx, arguments)
	})
	list.ValidArgsFunction = newEnvelopeCompleter(connection, "", false)
	command := &cobra.Command{Use: "hold", Short: "Place, release and list the legal holds that prevent purges"}
	command.AddCommand(
		newHoldChangeCommand("place", "Prevent the purge of envelopes", cli.Session.PlaceHolds),
		newHoldChangeCommand("release", "End a legal hold of envelopes", cli.Session.ReleaseHolds),
		list,
	)
	return command
}

func newHoldChangeCommand(verb, summary string, change func(cli.Session, context.Context, string, []string) error) *cobra.Command {
	command := &cobra.Command{Use: verb + " NAME ENVELOPE_ID...", Short: summary, Args: requireArguments(2, math.MaxInt)}
	setSessionRun(command, func(ctx context.Context, session cli.Session, arguments []string) error {
		return change(session, ctx, arguments[0], arguments[1:])
	})
	return command
}

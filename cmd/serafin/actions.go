package main

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli"
	"serafin.example/store/internal/cli/inputfield"
)

func newActionCommands() []*cobra.Command {
	return []*cobra.Command{
		newActionCommand(client.StepView, "ENVELOPE PARTY", "Record that a party has viewed an envelope", requireArguments(2, 2)),
		newActionCommand(client.StepSign, "ENVELOPE PARTY", "Sign as a party", requireArguments(2, 2)),
		newActionCommand(client.StepApprove, "ENVELOPE PARTY", "Approve as a party", requireArguments(2, 2)),
		newActionCommand(client.StepDecline, "ENVELOPE PARTY", "Decline as a party, which ends the envelope", requireArguments(2, 2)),
		newActionCommand(client.StepReassign, "ENVELOPE PARTY ADDRESS", "Give a party another name and email address", requireArguments(3, 3)),
		newVoidCommand(),
		newActionCommand(client.StepSeal, "ENVELOPE DOCUMENT...", "Attach the final document to an envelope that awaits its seal", requireArguments(2, math.MaxInt)),
	}
}

const bulkSendIDFlagName = "bulk-send-id"

func newVoidCommand() *cobra.Command {
	checkArguments := func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed(bulkSendIDFlagName) {
			return requireArguments(0, 0)(command, arguments)
		}
		return requireArguments(1, 1)(command, arguments)
	}
	command := newActionCommand(client.StepVoid, "{ENVELOPE | --bulk-send-id ID}", "End an envelope, or all of a bulk send, as its sender", checkArguments)
	command.Flags().String(bulkSendIDFlagName, "", "void every open envelope of the bulk send `ID`; a repeat resumes")
	for _, name := range []string{"file", "replaces", "expected-version", "idempotency-key", "record"} {
		command.MarkFlagsMutuallyExclusive(bulkSendIDFlagName, name)
	}
	return command
}

func newActionCommand(actionType client.StepType, usage, summary string, checkArguments cobra.PositionalArgs) *cobra.Command {
	request := client.ActionRequest{Type: actionType}
	command := &cobra.Command{Use: string(actionType) + " " + usage, Short: summary, Args: checkArguments}
	hasParty := actionType != client.StepVoid && actionType != client.StepSeal
	isPartyID := false
	if hasParty {
		command.Long = summary + ". PARTY is a party's id or email address."
		command.Flags().BoolVar(&isPartyID, "by-id", false, "take PARTY as an id even if it looks like an address")
	}
	filePaths := command.Flags().StringArray("file", nil, "attach the file at `PATH`")
	replacedFiles := command.Flags().StringArray("replaces", nil,
		"fail if another step has replaced `FILE`, a path or a SHA-256; the Nth occurrence names the predecessor of the Nth attached file")
	command.Flags().IntVar(&request.ExpectedVersion, "expected-version", 0, "fail unless the envelope has this version")
	addMapFlag(command, &request.Metadata, "metadata", "add the metadata entry `KEY=VALUE`")
	addIdempotencyKeyFlag(command, &request.IdempotencyKey, "random")
	addRecordFlag(command, &request.IncludesRecord)
	connection := setSessionRun(command, func(ctx context.Context, session cli.Session, arguments []string) (err error) {
		if command.Flags().Changed("expected-version") && request.ExpectedVersion < 1 {
			return errors.New("--expected-version must be at least 1")
		}
		if id, _ := command.Flags().GetString(bulkSendIDFlagName); id != "" { // Only void has the flag.
			return session.VoidBulkSend(ctx, client.BulkVoidRequest{BulkSendID: id, Metadata: request.Metadata})
		}
		if hasParty {
			request.PartyID = arguments[1]
		}
		switch actionType {
		case client.StepReassign:
			if request.Name, request.Email, err = inputfield.ParseAddress(arguments[2]); err != nil {
				return err
			}
		case client.StepSeal:
			*filePaths = slices.Concat(arguments[1:], *filePaths)
		}
		return session.ApplyAction(ctx, arguments[0], request, isPartyID, *filePaths, *replacedFiles)
	})
	command.ValidArgsFunction = newEnvelopeCompleter(connection, client.StatusSent, hasParty)
	if actionType == client.StepSeal {
		command.ValidArgsFunction = func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
			if len(arguments) > 0 {
				return nil, cobra.ShellCompDirectiveDefault
			}
			return newEnvelopeCompleter(connection, client.StatusAwaitingSeal, false)(command, arguments, prefix)
		}
	}
	return command
}

func newPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "purge ENVELOPE... --confirm-data-loss", Short: "Delete terminal envelopes and release their files", Args: requireArguments(1, math.MaxInt),
	}
	isConfirmed := command.Flags().Bool("confirm-data-loss", false, "confirm that the records are deleted at both sites")
	connection := setSessionRun(command, func(ctx context.Context, session cli.Session, arguments []string) error {
		if !*isConfirmed {
			return errors.New("a purge irreversibly deletes the record at both sites; add --confirm-data-loss to proceed")
		}
		return session.PurgeEnvelopes(ctx, arguments)
	})
	command.ValidArgsFunction = newEnvelopeCompleter(connection, "", false)
	return command
}

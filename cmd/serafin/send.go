package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	_ "time/tzdata" // --time-zone must work on a machine without a zone database.
	"unicode/utf8"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli"
	"serafin.example/store/internal/cli/bulkcsv"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/inputfield"
)

func addEnvelopeFlags(command *cobra.Command, options *cli.EnvelopeOptions) {
	flags, request := command.Flags(), &options.Request
	flags.StringVar(&request.Title, "title", "", "title (default: the name of the first document)")
	for _, role := range []client.Role{client.RoleSigner, client.RoleApprover, client.RoleCC} {
		addRepeatableFlag(command, string(role), "add a party with this role; `ADDRESS` is 'Name <email>' or an email address", func(text string) error {
			name, email, err := inputfield.ParseAddress(text)
			request.Parties = append(request.Parties, client.Party{Name: name, Email: email, Role: role})
			return err
		})
	}
	addRepeatableFlag(command, "party", "add a party from `FIELDS` such as id=tenant,name=Ada,email=ada@example.com,role=signer,order=2", func(text string) error {
		party, err := cli.ParseParty(text)
		request.Parties = append(request.Parties, party)
		return err
	})
	flags.BoolVar(&options.IsSequential, "sequential", false, "parties without an order act one after the other, not in parallel")
	addMapFlag(command, &request.Metadata, "metadata", "add the metadata entry `KEY=VALUE`")
	flags.StringVar(&request.ExternalID, "external-id", "", "your own id, by which list finds the envelope")
	addTimeFlag(command, &request.ExpiresAt, "expires-at", "`TIME` of expiry, such as 2030-01-31T17:00:00Z")
	flags.BoolVar(&options.AllowsPastExpiry, "allow-past-expiry", false, "accept an expiry in the past, to repeat an earlier command")
	flags.Func("seal-mode", "`MODE` automatic (default), or manual to wait for the seal command after the last signature", func(text string) error {
		if request.SealMode = client.SealMode(text); request.SealMode != client.SealAutomatic && request.SealMode != client.SealManual {
			return errors.New("expected automatic or manual")
		}
		return nil
	})
	setFlagChoices(command, "seal-mode", string(client.SealAutomatic), string(client.SealManual))
}

func newSendCommand() *cobra.Command {
	var options cli.EnvelopeOptions
	command := &cobra.Command{
		Use:     "send DOCUMENT... --signer ADDRESS",
		Short:   "Create an envelope",
		Long:    "Create an envelope. Parties get the ids p1, p2 and so on, in the order of their flags.",
		Example: `  serafin send lease.pdf --signer 'Ada Lovelace <ada@example.com>' --approver legal@example.com --sequential`,
		Args:    requireArguments(1, math.MaxInt),
	}
	addEnvelopeFlags(command, &options)
	addIdempotencyKeyFlag(command, &options.Request.IdempotencyKey, "random")
	addRecordFlag(command, &options.Request.IncludesRecord)
	connection := setSessionRun(command, func(ctx context.Context, session cli.Session, arguments []string) error {
		options.DocumentPaths = arguments
		return session.SendEnvelope(ctx, options)
	})
	connection.AddStrictRepeatFlag(command)
	return command
}

func addIdempotencyKeyFlag(command *cobra.Command, target *string, defaultDescription string) {
	command.Flags().StringVar(target, "idempotency-key", "", "a repeat with this key applies nothing twice, except a send that a site accepted while cut off (default: "+defaultDescription+")")
}

func addRecordFlag(command *cobra.Command, target *bool) {
	command.Flags().BoolVar(target, "record", false, "print the envelope's record with the receipt")
}

func addDateFlags(command *cobra.Command, options *bulkcsv.Options) {
	command.Flags().Func("time-zone", "`ZONE` of the file's dates that have no UTC offset, such as UTC or America/New_York", func(name string) (err error) {
		if name == "" {
			return errors.New("the zone's name is empty")
		}
		options.TimeZone, err = time.LoadLocation(name)
		return err
	})
	command.Flags().Func("date-order", "`ORDER` mdy, dmy or ymd of dates such as 01/02/2030 (default: the only one that fits all rows)", func(text string) error {
		if options.DateOrder = bulkcsv.DateOrder(text); !slices.Contains(bulkcsv.DateOrders, options.DateOrder) {
			return fmt.Errorf("expected one of %v", bulkcsv.DateOrders)
		}
		return nil
	})
	setFlagChoices(command, "date-order", string(bulkcsv.MonthFirst), string(bulkcsv.DayFirst), string(bulkcsv.YearFirst))
}

func newBulkSendCommand() *cobra.Command {
	var options cli.BulkOptions
	command := &cobra.Command{
		Use:   "bulk-send CSV DOCUMENT...",
		Short: "Create one envelope per row of a CSV file",
		Long: `Create one envelope per row of a CSV file, or of standard input if CSV is "-". Nothing is sent if any row is invalid.

The header needs an Email column. Name, First Name, Last Name, Role, Order, External ID and Expires At are optional,
and every other column becomes metadata. For several parties write Tenant::Email, Recipient_1:Email or recipient_1_email.
--signer, --approver, --cc and --party add a party to every row.

To resume an interrupted bulk send, repeat the command.`,
		Example: "  serafin bulk-send staff.csv policy.pdf --dry-run\n  serafin bulk-send staff.csv policy.pdf --title 'Policy update' --column Courriel=email",
		Args:    requireArguments(2, math.MaxInt),
	}
	addEnvelopeFlags(command, &options.EnvelopeOptions)
	addIdempotencyKeyFlag(command, &options.Request.IdempotencyKey, "derived from the title and the documents")
	flags := command.Flags()
	isDryRun := flags.Bool("dry-run", false, "validate the file and show how it is read, without a cluster")
	flags.StringVar(&options.CSV.Encoding, "encoding", "utf-8", "encoding of a file that has no byte order mark")
	flags.Func("separator", "cell separator: the `CHARACTER` , ; or |, or the word tab (default: that of the header row)", func(text string) error {
		if text == "tab" {
			text = "\t"
		}
		if utf8.RuneCountInString(text) != 1 {
			return fmt.Errorf("%q is neither one character nor the word tab", text)
		}
		options.CSV.Separator, _ = utf8.DecodeRuneInString(text)
		return nil
	})
	addMapFlag(command, &options.CSV.RenamedColumns, "column", "`COLUMN=HEADER` reads a column, given by its header or letter, as if it had HEADER")
	flags.StringArrayVar(&options.CSV.IgnoredColumns, "ignore-column", nil, "skip the `COLUMN` with this header or letter")
	flags.StringArrayVar(&options.CSV.OptionalParties, "optional-party", nil, "omit the party `ID` from rows in which its name and email are empty")
	flags.BoolVar(&options.CSV.AllowsDuplicates, "allow-duplicates", false, "accept rows with the same addresses, external id and metadata")
	setFlagChoices(command, "encoding", "utf-8", "utf-16le", "windows-1250", "windows-1251", "windows-1252", "macintosh", "shift_jis")
	setFlagChoices(command, "separator", "tab")
	addDateFlags(command, &options.CSV)

	connection := clusterclient.AddTenantFlags(command)
	connection.AddStrictRepeatFlag(command)
	setPrinterRun(command, func(ctx context.Context, printer *cli.Printer, arguments []string) error {
		options.CSVPath, options.DocumentPaths, options.Input = arguments[0], arguments[1:], command.InOrStdin()
		if *isDryRun {
			return printer.PreviewBulk(options)
		}
		api, err := connection.NewClient()
		if err != nil {
			return err
		}
		return cli.Session{Printer: printer, Client: api}.SendBulk(ctx, options)
	})
	return command
}

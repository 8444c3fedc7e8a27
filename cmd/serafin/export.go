package main

import (
	"context"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli"
	"serafin.example/store/internal/cli/clusterclient"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{Use: "export ENVELOPE", Short: "Write an envelope, its files and the public keys to a ZIP file", Args: requireArguments(1, 1)}
	outputPath := command.Flags().StringP("output", "o", "", "path of the new ZIP file (default: ENVELOPE.zip)")
	connection := setSessionRun(command, func(ctx context.Context, session cli.Session, arguments []string) error {
		return session.ExportEnvelope(ctx, arguments[0], *outputPath)
	})
	command.ValidArgsFunction = newEnvelopeCompleter(connection, "", false)
	return command
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify EXPORT",
		Short: "Check the hash chain, the seal and the files of an export offline",
		Long: `Check the hash chain, the seal and the files of an export, or of a directory into which it was extracted.

The exit status is 0 only for an envelope that one of the keys in --keys has sealed.
An imported envelope was not signed in this store, so it also needs --allow-imported.
With --integrity-only the keys in the export are used, and anyone can make an export that passes.`,
		Example: "  serafin public-keys --json > keys.json\n  serafin verify lease.zip --keys keys.json",
		Args:    requireArguments(1, 1),
	}
	keysPath := command.Flags().String("keys", "", "JWK set with the public keys that you trust")
	isIntegrityOnly := command.Flags().Bool("integrity-only", false, "exit with 0 for a consistent export of unknown origin, which may be forged")
	allowsImported := command.Flags().Bool("allow-imported", false, "exit with 0 for an imported envelope, whose seal proves the import and no signature")
	command.MarkFlagsMutuallyExclusive("keys", "integrity-only")
	cobra.CheckErr(command.MarkFlagFilename("keys", "json"))
	setPrinterRun(command, func(ctx context.Context, printer *cli.Printer, arguments []string) error {
		return printer.VerifyExport(ctx, arguments[0], cli.VerifyOptions{KeysPath: *keysPath, AllowsUnverifiedOrigin: *isIntegrityOnly, AllowsImported: *allowsImported})
	})
	return command
}

func newPublicKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "public-keys", Short: "Print the keys that verify seals; with --json, as the JWK set for verify --keys",
		Args: requireArguments(0, 0), ValidArgsFunction: cobra.NoFileCompletions,
	}
	connection := clusterclient.AddTenantFlags(command)
	setPrinterRun(command, func(ctx context.Context, printer *cli.Printer, _ []string) error {
		api, err := connection.NewAnonymousClient()
		if err != nil {
			return err
		}
		return cli.Session{Printer: printer, Client: api}.PrintKeys(ctx)
	})
	return command
}

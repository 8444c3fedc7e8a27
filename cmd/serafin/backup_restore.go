package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/backup"
)

// selectionFlags holds the flags of a backup.Selection.
type selectionFlags struct {
	envelopeIDs             []string
	tenantName, purgedSince string
	isAll                   bool
}

func addSelectionFlags(command *cobra.Command) *selectionFlags {
	f, flags := &selectionFlags{}, command.Flags()
	flags.StringSliceVar(&f.envelopeIDs, "envelope", nil, "select the envelope with this id; can be repeated")
	flags.StringVar(&f.tenantName, "tenant", "", "select all envelopes of this tenant")
	flags.BoolVar(&f.isAll, "all", false, "select everything")
	flags.StringVar(&f.purgedSince, "purged-since", "", "also select the envelopes that were purged at or after this time, such as 2026-03-01T09:00:00Z")
	return f
}

func (f *selectionFlags) parseSelection(argumentIDs []string) (selection backup.Selection, err error) {
	texts := slices.Concat(f.envelopeIDs, argumentIDs)
	if selectors := slices.DeleteFunc([]bool{len(texts) > 0, f.tenantName != "", f.isAll}, func(isSet bool) bool { return !isSet }); len(selectors) != 1 {
		return selection, errors.New("exactly one of --envelope, --tenant and --all is required")
	}
	for _, text := range texts {
		id, err := ids.ParseEnvelopeID(strings.TrimSpace(text))
		if err != nil {
			return selection, fmt.Errorf("--envelope: %w", err)
		}
		if !slices.Contains(selection.EnvelopeIDs, id) {
			selection.EnvelopeIDs = append(selection.EnvelopeIDs, id)
		}
	}
	if selection.TenantName = f.tenantName; f.purgedSince != "" {
		if selection.PurgedSince, err = time.Parse(time.RFC3339, f.purgedSince); err != nil || selection.PurgedSince.IsZero() {
			return selection, fmt.Errorf("--purged-since is %q; expected a time in RFC 3339 format, such as 2026-03-01T09:00:00Z", f.purgedSince)
		}
	}
	return selection, nil
}

func newBackupExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --repository URL --key-file FILE (ENVELOPE... | --tenant NAME | --all)",
		Short: "Write envelopes of a repository to ZIP files, also purged ones, without a cluster",
	}
	flags, selection := addBackupFlags(command), addSelectionFlags(command)
	var options backup.ExportOptions
	command.Flags().StringVarP(&options.OutputPath, "output", "o", "", "the new ZIP file of one envelope, or a directory for ENVELOPE.zip (default: the working directory)")
	command.Flags().BoolVar(&options.SkipsDamage, "skip-damaged", false, "do not verify the repository first, and export whatever is intact")
	stepHash := command.Flags().String("step", "", "export the branch that ends with this step hash, as named by a run that has found it replaced")
	command.PreRunE = func(_ *cobra.Command, arguments []string) (err error) {
		if options.Selection, err = selection.parseSelection(arguments); err != nil || *stepHash == "" {
			return err
		}
		if options.StepHash, err = ids.ParseHash(*stepHash); err != nil || len(options.EnvelopeIDs) != 1 {
			return fmt.Errorf("--step is %q; it needs 64 hexadecimal digits and one envelope", *stepHash)
		}
		return nil
	}
	flags.setRun(func(ctx context.Context, session backup.Session) error {
		return flags.printReport(session.ExportEnvelopes(ctx, options))
	})
	return command
}

func newBackupRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --repository URL --key-file FILE --dir DIR (--envelope ID | --tenant NAME | --all)",
		Short: "Add envelopes of a repository to a cluster, with their ids, steps, seals and holds", Args: cobra.NoArgs,
	}
	flags, selection := addBackupFlags(command).addClusterFlags(time.Minute), addSelectionFlags(command)
	options := backup.RestoreOptions{OpenAuthority: func() (backup.Authority, error) {
		cluster, err := flags.cluster.ReadCluster()
		if err != nil {
			return nil, err
		}
		return admin.OpenKeyAdministrator(flags.cluster.GetDirectory(), cluster, command.ErrOrStderr())
	}}
	command.Flags().BoolVar(&options.IsDataLossConfirmed, "confirm-data-loss", false, "restore open envelopes, although they may have had later steps")
	command.Flags().BoolVar(&options.SkipsDamage, "skip-damaged", false, "do not verify the repository first, and restore whatever is intact")
	isAbort := command.Flags().Bool("abort", false, "give up an unfinished restore of --all; the missing envelopes then answer 404")
	for _, name := range []string{"envelope", "tenant", "all", "purged-since"} {
		command.MarkFlagsMutuallyExclusive("abort", name)
	}
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if !*isAbort {
			options.Selection, err = selection.parseSelection(nil)
		}
		return err
	}
	flags.setRun(func(ctx context.Context, session backup.Session) error {
		if *isAbort {
			return session.AbortRestore(ctx, options.OpenAuthority)
		}
		return flags.printReport(session.RestoreEnvelopes(ctx, options))
	})
	return command
}

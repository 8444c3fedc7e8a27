package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli"
	"serafin.example/store/internal/cli/manifest"
)

// refusedLinesExitCode tells a script that a repeat of the import would change nothing.
const refusedLinesExitCode = 2

// exitCodeError selects another exit code than 1.
type exitCodeError struct {
	error
	code int
}

func newImportCommand() *cobra.Command {
	var options cli.ImportOptions
	command := &cobra.Command{
		Use:   "import MANIFEST",
		Short: "Import envelopes that ended in another system",
		Long: `Import one finished envelope per line of a JSON Lines file, or of standard input if MANIFEST is "-". The token needs the scope import.

  {"source": "OldSign", "external_id": "4711", "status": "completed", "created_at": "2021-03-01T09:00:00Z", "ended_at": "2021-03-04T17:00:00Z",
   "title": "Lease", "parties": [{"id": "p1", "name": "Ada", "email": "ada@example.com"}], "documents": [{"path": "pdf/4711.pdf"}]}

source and external_id identify a line. To resume, repeat the command: at either site, and with the lines in any order.

The exit status is 0 if every line is imported, 2 if the others are and some are invalid or changed, and 1 if the import is incomplete.`,
		Example: "  serafin import contracts.jsonl --dry-run\n  serafin import contracts.jsonl --json > results.jsonl",
		Args:    requireArguments(1, 1),
	}
	flags := command.Flags()
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "check each line and its files against the cluster, and store nothing")
	flags.StringVar(&options.FilesDirectory, "files-dir", "", "`DIRECTORY` that holds all documents; no path can leave it (default: that of MANIFEST, or the working directory for a pipe or link)")
	flags.IntVar(&options.Concurrency, "concurrency", manifest.DefaultConcurrency, "number of lines in progress")
	cobra.CheckErr(command.MarkFlagDirname("files-dir"))
	var importErr error
	connection := setSessionRun(command, func(ctx context.Context, session cli.Session, arguments []string) error {
		options.ManifestPath, options.Input = arguments[0], command.InOrStdin()
		importErr = session.ImportManifest(ctx, options)
		return importErr
	})
	connection.AddStrictRepeatFlag(command)
	runSession := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := runSession(command, arguments) // The printer replaces the error by its escaped text.
		if errors.Is(importErr, cli.ErrRefusedLines) {
			return exitCodeError{err, refusedLinesExitCode}
		}
		return err
	}
	return command
}

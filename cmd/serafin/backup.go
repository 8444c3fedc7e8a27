package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/internal/cli/clusterclient"
)

const (
	defaultBackupConcurrency  = 32
	maxBackupConcurrency      = 256
	defaultBackupRetryTimeout = 30 * time.Second
	// The live heap is small, so with the default the collector would run every few envelopes. backupHeapLimitPerSlot bounds the cost with large ones.
	backupGCPercent                            = 400
	minBackupHeapLimit, backupHeapLimitPerSlot = 256 << 20, 12 << 20
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup", Short: "Back a running cluster up to a directory or an S3 bucket, and restore from there"}
	command.AddCommand(newBackupInitCommand(), newBackupRunCommand(), newBackupVerifyCommand(), newBackupPruneCommand(),
		newBackupExportCommand(), newBackupRestoreCommand(), newBackupUnlockCommand())
	return command
}

func addRepositoryFlags(command *cobra.Command) *backup.Location {
	location, flags := &backup.Location{}, command.Flags()
	flags.StringVar(&location.URL, "repository", "", "a directory, or s3://BUCKET/PREFIX (required)")
	flags.StringVar(&location.KeyPath, "key-file", "", "file with the repository's encryption key (required)")
	flags.StringVar(&location.CredentialsPath, "credentials-file", "", "for S3: JSON file with endpoint, region, access_key_id and secret_access_key")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("repository"), command.MarkFlagRequired("key-file")))
	return location
}

// backupFlags holds the flags of a command that opens a backup.Session.
type backupFlags struct {
	command  *cobra.Command
	location *backup.Location
	// cluster is nil for a command that works offline.
	cluster      *clusterclient.OperatorFlags
	concurrency  int
	retryTimeout time.Duration
	isJSON       bool
}

func addBackupFlags(command *cobra.Command) *backupFlags {
	f := &backupFlags{command: command, location: addRepositoryFlags(command), retryTimeout: defaultBackupRetryTimeout}
	command.Flags().IntVar(&f.concurrency, "concurrency", defaultBackupConcurrency, "envelopes that are read from or written to the repository at a time")
	command.Flags().BoolVar(&f.isJSON, "json", false, "print the result as JSON")
	return f
}

func (f *backupFlags) addClusterFlags(defaultRetryTimeout time.Duration) *backupFlags {
	f.cluster = clusterclient.AddOperatorFlags(f.command, clusterclient.DirectoryFlag|clusterclient.TokenFlags)
	f.command.Flags().DurationVar(&f.retryTimeout, "retry-timeout", defaultRetryTimeout, "how long a failed request is retried, and a lock is awaited")
	return f
}

// setRun makes the command call run with an open session.
func (f *backupFlags) setRun(run func(context.Context, backup.Session) error) {
	f.command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if f.concurrency < 1 || f.concurrency > maxBackupConcurrency {
			return fmt.Errorf("--concurrency is %d; expected 1 to %d", f.concurrency, maxBackupConcurrency)
		}
		if f.retryTimeout < 0 {
			return fmt.Errorf("--retry-timeout is %s; it must not be negative", f.retryTimeout)
		}
		if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
			debug.SetGCPercent(backupGCPercent)
			debug.SetMemoryLimit(minBackupHeapLimit + int64(f.concurrency)*backupHeapLimitPerSlot)
		}
		ctx, stopSignals := handleClosedOutput(command.Context())
		defer stopSignals()
		session := backup.Session{Concurrency: f.concurrency, RetryTimeout: f.retryTimeout, Notes: command.ErrOrStderr()}
		f.location.RetryTimeout = f.retryTimeout
		if session.Repository, err = f.location.OpenRepository(ctx); err != nil {
			return err
		}
		if f.cluster != nil {
			cluster, err := f.cluster.ReadClusterWithToken()
			if err != nil {
				return err
			}
			if session.Cluster, err = clusterapi.NewClient(cluster, f.retryTimeout); err != nil {
				return err
			}
			defer session.Cluster.Close()
		}
		return run(ctx, session)
	}
}

// printReport returns err. It prints nothing for a command that has failed before it began.
func (f *backupFlags) printReport(report backup.Report, err error) error {
	var printErr error
	switch {
	case err != nil && len(report.Counts) == 0:
	case f.isJSON:
		printErr = printJSONLine(f.command.OutOrStdout(), report)
	default:
		_, printErr = fmt.Fprintln(f.command.OutOrStdout(), report)
	}
	return errors.Join(err, printErr)
}

func newBackupInitCommand() *cobra.Command {
	command := &cobra.Command{Use: "init --repository URL --key-file FILE", Short: "Create an empty repository and a new key file", Args: cobra.NoArgs}
	location := addRepositoryFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := location.CreateRepository(command.Context())
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Created the repository %s.\nKeep a copy of %s away from the cluster and the repository: nothing can be restored without it.\n", location.URL, location.KeyPath)
		}
		return err
	}
	return command
}

func newBackupRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run --repository URL --key-file FILE --dir DIR", Short: "Store what has changed since the last run", Args: cobra.NoArgs}
	flags := addBackupFlags(command).addClusterFlags(defaultBackupRetryTimeout)
	var options backup.RunOptions
	command.Flags().BoolVar(&options.IsFull, "full", false, "compare every envelope with the repository's listing")
	command.Flags().BoolVar(&options.IsRepair, "repair", false, "like --full, and also read every object and replace the damaged ones")
	isFollowing := command.Flags().Bool("follow", false, "keep running until interrupted")
	interval := command.Flags().Duration("interval", 15*time.Second, "with --follow, the time between the starts of two runs")
	command.PreRun = func(*cobra.Command, []string) {
		if *isFollowing {
			signal.Ignore(syscall.SIGHUP) // A follower outlasts its terminal, as a node does.
		}
	}
	flags.setRun(func(ctx context.Context, session backup.Session) error {
		switch {
		case command.Flags().Changed("interval") && (!*isFollowing || *interval < time.Second):
			return fmt.Errorf("--interval is %s; it needs --follow, and must be at least 1s", *interval)
		case !*isFollowing:
			return flags.printReport(session.RunBackup(ctx, options))
		}
		return session.FollowCluster(ctx, options, *interval, func(report backup.Report, err error) {
			if err == nil && len(report.Counts) == 0 {
				return
			}
			if err = flags.printReport(report, err); err != nil {
				fmt.Fprintln(command.ErrOrStderr(), "The run has failed, and will be repeated:", err)
			}
		})
	})
	return command
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{Use: "verify --repository URL --key-file FILE", Short: "Check every file, hash chain and seal of a repository, without a cluster", Args: cobra.NoArgs}
	flags := addBackupFlags(command)
	flags.setRun(func(ctx context.Context, session backup.Session) error {
		return flags.printReport(session.VerifyRepository(ctx))
	})
	return command
}

func newBackupPruneCommand() *cobra.Command {
	command := &cobra.Command{Use: "prune --repository URL --key-file FILE --dir DIR", Short: "Delete the content of envelopes that were purged at least 14 days ago", Args: cobra.NoArgs}
	flags := addBackupFlags(command).addClusterFlags(defaultBackupRetryTimeout)
	retention := command.Flags().Duration("keep-purged", backup.DefaultPurgeRetention, "how long after its purge an envelope can be recovered")
	flags.setRun(func(ctx context.Context, session backup.Session) error {
		if *retention < 0 {
			return fmt.Errorf("--keep-purged is %s; it must not be negative", *retention)
		}
		return flags.printReport(session.PruneRepository(ctx, *retention))
	})
	return command
}

func newBackupUnlockCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "unlock --repository URL --key-file FILE", Short: "Delete the locks that killed commands have left; stop all commands on the repository first", Args: cobra.NoArgs,
	}
	location := addRepositoryFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		opened, err := location.OpenRepository(command.Context())
		if err != nil {
			return err
		}
		descriptions, err := opened.DeleteLocks(command.Context())
		for _, description := range descriptions {
			fmt.Fprintf(command.OutOrStdout(), "Deleted the lock %s.\n", description)
		}
		if err == nil && len(descriptions) == 0 {
			fmt.Fprintln(command.OutOrStdout(), "The repository has no lock.")
		}
		return err
	}
	return command
}

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"serafin.example/store/internal/base/buildinfo"
	"serafin.example/store/internal/dev/history/trial"
)

// runCheckSeries gives each seed its own process. That process runs its cluster's simulated link, which
// the checking of another seed's history would stall.
func runCheckSeries(command *cobra.Command, flags checkFlags) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	arguments := []string{"check", "--json"}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if !slices.Contains([]string{"seed", "repeat-for", "parallel"}, flag.Name) {
			arguments = append(arguments, fmt.Sprintf("--%s=%s", flag.Name, flag.Value))
		}
	})
	series := trial.Series{
		FirstSeed: flags.trial.Workload.Seed, Duration: flags.seriesDuration, WorkerCount: flags.parallelCount, Output: command.OutOrStdout(),
		SweepsStorage: flags.sweepsStorage,
		RunSeed: func(ctx context.Context, seed uint64) (trial.Totals, error) {
			return runCheckProcess(ctx, executable, append(slices.Clone(arguments), fmt.Sprintf("--seed=%d", seed)), &trial.SeedOutput{Seed: seed, Progress: command.ErrOrStderr()})
		},
		GetFreeBytes: func() (uint64, error) {
			disk, err := vfs.Default.GetDiskUsage(flags.evidenceDirectory)
			return disk.AvailBytes, err
		},
	}
	err = series.RunTrials(command.Context())
	fmt.Fprintf(command.OutOrStdout(), "version: %s\n", buildinfo.GetVersion())
	return err
}

// runCheckProcess returns the report of a process that has failed in its error.
func runCheckProcess(ctx context.Context, executable string, arguments []string, report *trial.SeedOutput) (totals trial.Totals, err error) {
	child := exec.CommandContext(ctx, executable, arguments...)
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	// A terminal's interrupt must reach the child only through Cancel, because a second signal skips its cleanup.
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	child.Stderr = report
	output, err := child.Output()
	if parseErr := json.Unmarshal(output, &totals); err == nil {
		err = parseErr
	}
	if err != nil {
		return totals, fmt.Errorf("%w\n%s", err, report)
	}
	return totals, nil
}

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/clusterfile"
	"serafin.example/store/internal/config"
	"serafin.example/store/internal/devcluster"
	"serafin.example/store/internal/history"
	"serafin.example/store/internal/history/trial"
)

type checkFlags struct {
	trial                    trial.Options
	nodesPerSite             int
	clusterPath, historyPath string
	enforcesTiming           bool
}

func newCheckCommand() *cobra.Command {
	var flags checkFlags
	command := &cobra.Command{
		Use:   "check",
		Short: "Check every guarantee under load and random faults",
		Long: `Start a temporary local cluster, record every request and answer of a workload while random faults overlap,
audit both sites, and check the record against the guarantees in docs/guarantees.md. On a violation the
exit status is 1, and the history and the nodes' logs are kept.

With --cluster, run the workload on that cluster and inject no faults. Faults from outside must end within
--recovery-timeout after the workload. The workload leaves its envelopes there, under the file's tenants.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runCheck(command, flags) },
	}
	set := command.Flags()
	set.DurationVar(&flags.trial.Duration, "duration", time.Minute, "duration of the workload and the faults")
	set.Uint64Var(&flags.trial.Workload.Seed, "seed", 0, "seed of the faults and the workload (default random)")
	set.Float64Var(&flags.trial.Workload.Rate, "rate", 200, "tasks per second; a task makes about two requests")
	set.DurationVar(&flags.trial.RecoveryTimeout, "recovery-timeout", 2*time.Minute, "limit of each wait for the cluster after the workload")
	set.DurationVar(&flags.trial.FileGracePeriod, "file-grace-period", trial.NewClusterOptions().FileGracePeriod,
		"grace period of the temporary cluster; with --cluster, at most that cluster's")
	set.IntVar(&flags.nodesPerSite, "nodes-per-site", config.MinNodesPerSite, "nodes at each site of the temporary cluster")
	set.BoolVar(&flags.enforcesTiming, "enforce-timing", false, "count a missed time limit as a violation; needs a machine with idle cores")
	set.StringVar(&flags.clusterPath, "cluster", "", "cluster.json of a running cluster")
	set.StringVar(&flags.historyPath, "history", "", "check this saved history instead of recording one")
	command.MarkFlagsMutuallyExclusive("cluster", "history", "nodes-per-site")
	return command
}

func runCheck(command *cobra.Command, flags checkFlags) error {
	if flags.historyPath != "" {
		recorded, err := history.Load(flags.historyPath)
		if err != nil {
			return err
		}
		return reportVerdict(command, recorded, flags)
	}
	if options := flags.trial; options.Duration <= 0 || !(options.Workload.Rate > 0) || options.RecoveryTimeout <= 0 || options.FileGracePeriod <= 0 {
		return fmt.Errorf("--duration %s, --rate %g, --recovery-timeout %s and --file-grace-period %s must all be positive",
			options.Duration, options.Workload.Rate, options.RecoveryTimeout, options.FileGracePeriod)
	}
	if !command.Flags().Changed("seed") {
		flags.trial.Workload.Seed = uint64(rand.Uint32())
	}
	fmt.Fprintf(command.OutOrStdout(), "seed: %d\n", flags.trial.Workload.Seed)
	directory, err := os.MkdirTemp("", "serafin-check-")
	if err != nil {
		return err
	}
	recorded, err := recordHistory(command.Context(), directory, flags)
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	if err := reportVerdict(command, recorded, flags); err != nil {
		return errors.Join(fmt.Errorf("%w; the evidence is in %s", err, directory), recorded.Save(filepath.Join(directory, "history.json.gz")))
	}
	return os.RemoveAll(directory)
}

func recordHistory(ctx context.Context, directory string, flags checkFlags) (*history.History, error) {
	if flags.clusterPath != "" {
		cluster, err := clusterfile.Read(flags.clusterPath)
		if err != nil {
			return nil, err
		}
		return trial.RunExternal(ctx, cluster, flags.trial)
	}
	options := trial.NewClusterOptions()
	options.Directory, options.NodesPerSite, options.FileGracePeriod = directory, flags.nodesPerSite, flags.trial.FileGracePeriod
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	recorded, err := trial.RunLocal(ctx, directory, flags.trial)
	return recorded, errors.Join(err, cluster.Stop())
}

func reportVerdict(command *cobra.Command, recorded *history.History, flags checkFlags) error {
	verdict := trial.CheckHistory(recorded, flags.enforcesTiming)
	verdict.PrintReport(command.OutOrStdout())
	if len(verdict.Violations) > 0 {
		return fmt.Errorf("the history has %d violations", len(verdict.Violations))
	}
	return nil
}

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/base/buildinfo"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/dev/history/trial"
)

// Without --nodes-per-site, the seed selects one of these sizes. The sweep favors 3, where each faulty disk has every shard.
var randomSiteSizes, storageSiteSizes = []int{3, 6, 5, 3, 4, 3, 8, 12}, []int{3, 3, 3, 5, 3, 3, 4, 3, 3, 6}

type checkFlags struct {
	trial                                       trial.Options
	nodesPerSite                                int
	clusterPath, historyPath, evidenceDirectory string
	enforcesTiming, printsJSON, sweepsStorage   bool
	hasArchives                                 bool
	seriesDuration                              time.Duration
	parallelCount                               int
}

func newCheckCommand() *cobra.Command {
	var flags checkFlags
	flags.trial.Workload.IsExtended = true
	command := &cobra.Command{
		Use:   "check",
		Short: "Check every guarantee under load and random faults",
		Long: `Start a temporary local cluster, record every request and answer of a workload while random faults overlap,
audit both sites, and check the record against the guarantees in docs/guarantees.md. On a violation the
exit status is 1, and the report, the history and the nodes' logs are kept. So are their disks, unless only time
limits were missed.

With --storage, each seed is one short case of old, empty, unmounted or damaged disks on up to three nodes and the
witness. A write may be lost only if no intact disk holds it.

With --repeat-for or --parallel, repeat that with consecutive seeds, and print the totals. No further seed
starts if the kept disks leave too little space for it.

With --cluster, run the workload on that cluster and inject no faults. Faults from outside must end within
--recovery-timeout after the workload. The workload leaves its envelopes there, under the file's tenants.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runCheck(command, flags) },
	}
	set := command.Flags()
	set.DurationVar(&flags.trial.Duration, "duration", time.Minute, "duration of the workload and the faults of one seed")
	set.Uint64Var(&flags.trial.Workload.Seed, "seed", 0, "seed of the faults and the workload, or the first of several (default random)")
	set.Float64Var(&flags.trial.Workload.Rate, "rate", 200, "tasks per second, outside bursts; a task makes about two requests")
	set.DurationVar(&flags.trial.RecoveryTimeout, "recovery-timeout", 2*time.Minute, "limit of each wait for the cluster before and after the workload")
	set.DurationVar(&flags.trial.FileGracePeriod, "file-grace-period", trial.NewClusterOptions().FileGracePeriod,
		"grace period of the temporary cluster; with --cluster, at most that cluster's")
	set.IntVar(&flags.nodesPerSite, "nodes-per-site", 0, "initial nodes at each site of the temporary cluster (default 3 to 12, by the seed)")
	set.BoolVar(&flags.sweepsStorage, "storage", false, "run one case of storage faults per seed instead of random faults")
	set.BoolVar(&flags.hasArchives, "archive", false, "archive and evict each envelope at its end; without --storage, also hide and damage the archives")
	set.BoolVar(&flags.trial.DegradesNodes, "degrade-nodes", true, "include random faults that cut single nodes from the other site or the witness")
	set.BoolVar(&flags.trial.PartitionsSites, "partition-sites", true, "include random partitions inside a site")
	set.BoolVar(&flags.trial.LosesPower, "power-loss", true, "include random power losses of a node, the witness, a site or the cluster")
	set.BoolVar(&flags.trial.DestroysSites, "destroy-sites", true, "include the random destruction and rebuild of a site that is ahead of the other")
	set.BoolVar(&flags.trial.SlowsNodes, "slow-nodes", true, "include random faults that slow the network or the CPU of a node")
	set.BoolVar(&flags.trial.FailsNodePairs, "fail-node-pairs", true, "include random failures of two nodes at once, in a site of seven or more")
	set.BoolVar(&flags.trial.FloodsNodes, "flood-nodes", true, "include random floods of one tenant's feed reads, lists, downloads or uploads at a node")
	set.BoolVar(&flags.trial.Workload.ReusesBulkKeys, "reuse-bulk-keys", true, "include bulk sends that reuse a key for other rows")
	set.BoolVar(&flags.trial.Workload.PlacesHolds, "holds", true, "include legal holds on envelopes and tenants, which race with purges")
	set.BoolVar(&flags.trial.Workload.ImportsEnvelopes, "imports", true, "include imports, some of which go to both sites; with --storage only if set")
	set.IntVar(&flags.trial.OverloadedLinkMbit, "overload-link-mbit", 0, "cap the link at this many Mbit/s, and include random episodes in which one tenant offers twice that")
	set.StringVar(&flags.trial.Executable, "server", "", "serafin program that runs the temporary cluster (default this program)")
	set.BoolVar(&flags.enforcesTiming, "enforce-timing", false, "count a missed time limit as a violation; needs a machine with idle cores")
	set.StringVar(&flags.evidenceDirectory, "evidence-dir", os.TempDir(), "parent of each seed's directory, which is kept if there is a finding")
	set.BoolVar(&flags.printsJSON, "json", false, "print the totals of one seed as JSON, and the report to standard error")
	set.DurationVar(&flags.seriesDuration, "repeat-for", 0, "start further seeds for this long")
	set.IntVar(&flags.parallelCount, "parallel", 1, "seeds that run at once, each on its own cluster")
	set.StringVar(&flags.clusterPath, "cluster", "", "cluster.json of a running cluster")
	set.BoolVar(&flags.trial.FencesForAudit, "fence-for-audit", false, "with --cluster, also audit each site while the other is fenced; needs operator_token")
	set.StringVar(&flags.historyPath, "history", "", "check this saved history instead of recording one")
	command.MarkFlagsMutuallyExclusive("cluster", "history", "nodes-per-site")
	for _, name := range []string{"repeat-for", "parallel"} {
		command.MarkFlagsMutuallyExclusive(name, "cluster", "history")
		command.MarkFlagsMutuallyExclusive(name, "json")
	}
	command.MarkFlagsMutuallyExclusive("storage", "duration")
	command.MarkFlagsMutuallyExclusive("overload-link-mbit", "storage", "cluster", "history")
	for _, name := range []string{"degrade-nodes", "partition-sites", "power-loss", "destroy-sites", "reuse-bulk-keys"} {
		command.MarkFlagsMutuallyExclusive(name, "storage", "cluster", "history")
	}
	for _, name := range []string{"storage", "archive", "server", "holds", "imports"} {
		command.MarkFlagsMutuallyExclusive(name, "cluster", "history")
	}
	return command
}

func runCheck(command *cobra.Command, flags checkFlags) error {
	output := command.OutOrStdout()
	if flags.printsJSON {
		output = command.ErrOrStderr()
	}
	if flags.historyPath != "" {
		recorded, err := history.Load(flags.historyPath)
		if err != nil {
			return err
		}
		return reportVerdict(command, output, trial.CheckHistory(recorded, flags.enforcesTiming), flags)
	}
	if options := flags.trial; options.Duration <= 0 || !(options.Workload.Rate > 0) || options.RecoveryTimeout <= 0 || options.FileGracePeriod <= 0 || flags.parallelCount <= 0 {
		return fmt.Errorf("--duration %s, --rate %g, --recovery-timeout %s, --file-grace-period %s and --parallel %d must all be positive",
			options.Duration, options.Workload.Rate, options.RecoveryTimeout, options.FileGracePeriod, flags.parallelCount)
	}
	if flags.trial.FencesForAudit && flags.clusterPath == "" {
		return errors.New("--fence-for-audit needs --cluster")
	}
	if flags.sweepsStorage || flags.clusterPath != "" {
		flags.trial.OptionalFaults, flags.trial.Workload.ReusesBulkKeys = injector.OptionalFaults{}, false
	}
	flags.trial.Workload.PlacesHolds = flags.trial.Workload.PlacesHolds && flags.clusterPath == ""
	flags.trial.Workload.ImportsEnvelopes = flags.trial.Workload.ImportsEnvelopes && flags.clusterPath == "" && (!flags.sweepsStorage || command.Flags().Changed("imports"))
	if !command.Flags().Changed("seed") {
		flags.trial.Workload.Seed = uint64(rand.Uint32())
	}
	if err := os.MkdirAll(flags.evidenceDirectory, 0o700); err != nil {
		return err
	}
	if flags.seriesDuration > 0 || flags.parallelCount > 1 {
		return runCheckSeries(command, flags)
	}
	return checkSeed(command, output, flags)
}

// checkSeed keeps the seed's directory after a violation or an error, but without the disks if only time limits were missed.
func checkSeed(command *cobra.Command, output io.Writer, flags checkFlags) error {
	directory, err := os.MkdirTemp(flags.evidenceDirectory, fmt.Sprintf("serafin-check-%d-", flags.trial.Workload.Seed))
	if err != nil {
		return err
	}
	var report strings.Builder
	output = io.MultiWriter(output, &report)
	fmt.Fprintf(output, "version: %s\nseed: %d\n", buildinfo.GetVersion(), flags.trial.Workload.Seed)
	recorded, err := recordHistory(command.Context(), directory, flags)
	if command.Context().Err() != nil || recorded == nil && flags.clusterPath != "" {
		return errors.Join(err, os.RemoveAll(directory))
	}
	keepsDisks := err != nil
	if recorded != nil {
		verdict := trial.CheckHistory(recorded, flags.enforcesTiming)
		keepsDisks = keepsDisks || verdict.NeedsDisks()
		if err = errors.Join(err, reportVerdict(command, output, verdict, flags)); err == nil && (len(verdict.Warnings)+len(verdict.SlowRequests) == 0 || flags.sweepsStorage) {
			return os.RemoveAll(directory)
		}
		err = errors.Join(err, recorded.Save(filepath.Join(directory, "history.json.gz")), os.WriteFile(filepath.Join(directory, "report.txt"), []byte(report.String()), 0o600))
	}
	if !keepsDisks {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, "data")))
	}
	if err != nil {
		return fmt.Errorf("%w; the evidence is in %s", err, directory)
	}
	fmt.Fprintf(output, "the history and the logs are in %s\n", directory)
	return nil
}

func recordHistory(ctx context.Context, directory string, flags checkFlags) (*history.History, error) {
	if flags.clusterPath != "" {
		cluster, err := clusterfile.Read(flags.clusterPath)
		if err != nil {
			return nil, err
		}
		if flags.trial.FencesForAudit && cluster.OperatorToken == "" {
			return nil, fmt.Errorf("--fence-for-audit needs operator_token in %s", flags.clusterPath)
		}
		return trial.RunExternal(ctx, cluster, flags.trial)
	}
	options := trial.NewClusterOptions()
	options.Directory, options.Executable, options.FileGracePeriod = directory, flags.trial.Executable, flags.trial.FileGracePeriod
	if flags.hasArchives {
		options.ArchiveAfter, flags.trial.FailsArchives = new(time.Duration), !flags.sweepsStorage
	}
	options.WANBandwidthMbit = flags.trial.OverloadedLinkMbit
	options.ProxiesInsideSites = flags.trial.PartitionsSites
	runTrial, siteSizes := trial.RunLocal, randomSiteSizes
	if flags.sweepsStorage {
		runTrial, siteSizes, flags.trial.ListStepHashes = trial.RunStorageCase, storageSiteSizes, listStepHashes
	}
	options.NodesPerSite = cmp.Or(flags.nodesPerSite, siteSizes[flags.trial.Workload.Seed%uint64(len(siteSizes))])
	ctx, abortRun := context.WithCancelCause(ctx)
	defer abortRun(nil)
	options.OnProxyFailure = abortRun
	startContext, cancel := context.WithTimeout(ctx, flags.trial.RecoveryTimeout)
	defer cancel()
	cluster, err := devcluster.Start(startContext, options)
	if err != nil {
		return nil, err
	}
	recorded, err := runTrial(ctx, directory, flags.trial)
	if ctx.Err() != nil {
		recorded, err = nil, context.Cause(ctx)
	}
	return recorded, errors.Join(err, cluster.Stop())
}

func reportVerdict(command *cobra.Command, output io.Writer, verdict trial.Verdict, flags checkFlags) error {
	verdict.PrintReport(output)
	if flags.printsJSON {
		if err := json.NewEncoder(command.OutOrStdout()).Encode(verdict.CountTotals()); err != nil {
			return err
		}
	}
	if len(verdict.Violations) > 0 {
		return fmt.Errorf("the history has %d violations", len(verdict.Violations))
	}
	return nil
}

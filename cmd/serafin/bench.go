package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/dev/bench"
)

// benchGCPercent trades the generator's small heap for fewer collections, which show up as lag.
const benchGCPercent = 400

// benchOutput holds the flags that select where a report goes.
type benchOutput struct {
	isJSON, includesSeries bool
	path                   string
}

type benchRunner func(context.Context, bench.Options) (*bench.Result, error)

func newBenchCommand() *cobra.Command {
	mix := bench.NewDefaultMixOptions()
	command := &cobra.Command{
		Use:   "bench --cluster FILE",
		Short: "Generate load, check every answer and report latencies",
		Long: "Runs an open-loop signing workload with Poisson arrivals. Latency counts from the intended start.\n" +
			"The exit status is 1 if any answer was wrong.",
		Example: "  serafin bench --cluster DIR/cluster.json --workload signed --rate 300 --duration 30s\n" +
			"  serafin bench --cluster DIR/cluster.json --retries --audit --series",
	}
	configureBenchMode(command, 4<<10, 8192, func(ctx context.Context, options bench.Options) (*bench.Result, error) {
		if flags := command.Flags(); flags.Changed("workload") {
			if !flags.Changed("file-size") {
				options.FileSize = bench.RealFileSize
			}
			if !flags.Changed("step-interval") {
				mix.StepInterval = bench.RealStepInterval
			}
			if !flags.Changed("warm-up") {
				mix.WarmUp = bench.RealWarmUp
			}
		}
		mix.Audit = mix.Audit || len(mix.AuditSites) > 0
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(min(mix.EstimateThreadCount(options.FileSize), runtime.GOMAXPROCS(0)))
		}
		return bench.RunMix(ctx, options, mix)
	})
	flags := command.Flags()
	flags.StringVar((*string)(&mix.Workload), "workload", string(mix.Workload), fmt.Sprintf(
		"random (new bytes), signed (signatures extend a log-normal original) or bulk (one bulk-sent document); if given, the defaults are --file-size %d --step-interval %s --warm-up %s",
		bench.RealFileSize, bench.RealStepInterval, bench.RealWarmUp))
	flags.IntVar(&mix.BulkRowCount, "bulk-rows", 0, "rows per send of the workload bulk (default: the envelopes of one second)")
	flags.Float64Var(&mix.Rate, "rate", mix.Rate, "actions per second; reads and downloads are additional")
	flags.DurationVar(&mix.Duration, "duration", mix.Duration, "length of the measurement")
	flags.DurationVar(&mix.WarmUp, "warm-up", mix.WarmUp, "load before the measurement; needs four step intervals to reach the rate")
	flags.DurationVar(&mix.StepInterval, "step-interval", mix.StepInterval, "time between the actions of an envelope")
	flags.Float64Var(&mix.Skew, "skew", mix.Skew, "Zipf exponent for tenants, hot envelopes and shared documents (0: uniform)")
	flags.Float64Var(&mix.HotShare, "hot-share", mix.HotShare, "fraction of actions that are views of hot envelopes")
	flags.IntVar(&mix.HotEnvelopeCount, "hot-envelopes", mix.HotEnvelopeCount, "number of hot envelopes at a time")
	flags.IntVar(&mix.HotStepCount, "hot-steps", mix.HotStepCount, "steps after which a hot envelope is replaced")
	flags.Float64Var(&mix.SharedShare, "shared-share", mix.SharedShare, "fraction of envelopes that also reference a shared document")
	flags.Float64Var(&mix.UploadShare, "upload-share", mix.UploadShare, "fraction of actions with a file that upload it in a separate request")
	flags.Float64Var(&mix.ReadsPerAction, "reads-per-action", mix.ReadsPerAction, "mean number of reads and downloads after an action, 0 to 2")
	flags.BoolVar(&mix.UsesSessionReads, "session-reads", false, "read with consistency=session at the highest version seen")
	flags.BoolVar(&mix.Audit, "audit", false, "afterwards, read every acknowledged envelope and its files at every site")
	flags.StringSliceVar(&mix.AuditSites, "audit-sites", nil, "audit at these sites only (implies --audit)")
	command.AddCommand(newBenchBulkCommand(), newBenchFillCommand(), newBenchBacklogCommand(), newBenchFilesCommand(), newBenchFloodCommand(), newBenchMergeCommand())
	return command
}

func newBenchBulkCommand() *cobra.Command {
	command := &cobra.Command{Use: "bulk --cluster FILE", Short: "Time one bulk send"}
	rowCount := command.Flags().Int("rows", 50_000, "number of rows")
	configureBenchMode(command, 4<<10, 1, func(ctx context.Context, options bench.Options) (*bench.Result, error) {
		return bench.RunBulk(ctx, options, *rowCount, *rowCount)
	})
	return command
}

func newBenchFillCommand() *cobra.Command {
	command := &cobra.Command{Use: "fill --cluster FILE", Short: "Create many open envelopes by concurrent bulk sends"}
	envelopeCount := command.Flags().Int("envelopes", 100_000, "number of envelopes")
	rowCount := command.Flags().Int("rows", 10_000, "rows per bulk send")
	configureBenchMode(command, 4<<10, 4, func(ctx context.Context, options bench.Options) (*bench.Result, error) {
		return bench.RunBulk(ctx, options, *envelopeCount, *rowCount)
	})
	return command
}

func newBenchBacklogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "backlog --cluster FILE",
		Short:   "Write a given number of new files and changes in a closed loop",
		Example: "  serafin bench backlog --cluster DIR/cluster.json --sites a --retries --files 1000000 --changes 1600000",
	}
	fileCount := command.Flags().Int("files", 10_000, "number of new files; at least one per five changes")
	changeCount := command.Flags().Int("changes", 16_000, "number of creates and actions")
	configureBenchMode(command, 4<<10, 512, func(ctx context.Context, options bench.Options) (*bench.Result, error) {
		return bench.RunBacklog(ctx, options, *fileCount, *changeCount)
	})
	return command
}

func newBenchFilesCommand() *cobra.Command {
	command := &cobra.Command{Use: "files --cluster FILE", Short: "Measure upload, then download throughput in a closed loop"}
	fileCount := command.Flags().Int("count", 2000, "number of files")
	downloadsPerFile := command.Flags().Int("downloads-per-file", 1, "number of downloads of each file")
	configureBenchMode(command, 400<<10, 256, func(ctx context.Context, options bench.Options) (*bench.Result, error) {
		return bench.RunFiles(ctx, options, *fileCount, *downloadsPerFile)
	})
	return command
}

func newBenchFloodCommand() *cobra.Command {
	command := &cobra.Command{Use: "flood --cluster FILE", Short: "Repeat one tenant's feed reads, lists, downloads or uploads in a closed loop"}
	class := command.Flags().String("operation", "feed", "feed, list, download or upload")
	duration := command.Flags().Duration("duration", 10*time.Second, "length of the measurement")
	configureBenchMode(command, 400<<10, 64, func(ctx context.Context, options bench.Options) (*bench.Result, error) {
		return bench.RunFlood(ctx, options, *class, *duration)
	})
	return command
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge FILE...", Short: "Merge the results of copies that shared a --start-at", Args: cobra.MinimumNArgs(1)}
	output := addBenchOutputFlags(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		result, err := bench.MergeFiles(paths)
		if err != nil {
			return err
		}
		return output.writeResult(command, result)
	}
	return command
}

// configureBenchMode adds the flags that all modes share, and makes the command call run.
func configureBenchMode(command *cobra.Command, defaultFileSize int64, defaultConcurrency int, run benchRunner) {
	var options bench.Options
	flags := command.Flags()
	flags.StringVar(&options.ClusterPath, "cluster", "", "path of cluster.json")
	flags.StringSliceVar(&options.Sites, "sites", nil, "sites that receive requests (default: all)")
	flags.StringSliceVar(&options.ExcludedNodes, "exclude-nodes", nil, "nodes that receive no requests")
	flags.StringSliceVar(&options.Tenants, "tenants", nil, "tenants that send requests (default: all)")
	flags.DurationVar(&options.ReadinessInterval, "readiness-interval", 0, "probe /readyz at this interval, like a load balancer (0: only after a failure)")
	flags.BoolVar(&options.UsesRandomNodes, "random-nodes", false, "send files to random nodes, like a load balancer, instead of nodes that store them")
	flags.BoolVar(&options.Retries, "retries", false, "retry and fail over like an application, instead of counting each failed attempt")
	flags.BoolVar(&options.IncludesRecords, "records", false, "ask for the record with each receipt of a create or an action, and check it")
	flags.Int64Var(&options.FileSize, "file-size", defaultFileSize, "bytes per file")
	flags.IntVar(&options.Concurrency, "concurrency", defaultConcurrency, "limit of requests in flight")
	flags.DurationVar(&options.SeriesInterval, "series-interval", time.Second, "width of an entry of the time series")
	flags.TimeVar(&options.StartTime, "start-at", time.Time{}, []string{time.RFC3339}, "RFC 3339 time at which load begins, for several copies")
	profilePath := flags.String("cpu-profile", "", "write a CPU profile of the generator to this file")
	output := addBenchOutputFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(benchGCPercent)
		}
		if *profilePath != "" {
			profile, err := os.Create(*profilePath)
			if err != nil {
				return err
			}
			defer profile.Close()
			if err := pprof.StartCPUProfile(profile); err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
		}
		result, err := run(command.Context(), options)
		if err != nil {
			return err
		}
		return output.writeResult(command, result)
	}
}

func addBenchOutputFlags(command *cobra.Command) *benchOutput {
	output := &benchOutput{}
	command.Flags().BoolVar(&output.isJSON, "json", false, "print JSON instead of text")
	command.Flags().BoolVar(&output.includesSeries, "series", false, "include the time series in the text")
	command.Flags().StringVar(&output.path, "output", "", "also write JSON, with mergeable histograms, to this file")
	return output
}

// writeResult prints the report, and returns an error if an answer was wrong.
func (o *benchOutput) writeResult(command *cobra.Command, result *bench.Result) error {
	var printError, fileError error
	if o.isJSON {
		printError = result.WriteJSON(command.OutOrStdout())
	} else {
		printError = result.WriteText(command.OutOrStdout(), o.includesSeries)
	}
	if o.path != "" {
		var data bytes.Buffer
		if err := errors.Join(result.WriteJSON(&data), os.WriteFile(o.path, data.Bytes(), 0o644)); err != nil {
			fileError = fmt.Errorf("write --output: %w", err)
		}
	}
	return errors.Join(printError, fileError, result.CheckVerdict())
}

package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/devcluster"
)

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	command := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run both sites and the witness on this machine",
		Long: `Run each node and the witness as a process on this machine, with a simulated network between the sites.
DIR/cluster.json lists the URLs and tokens once both sites are in sync. SIGTERM or Ctrl-C stops everything,
and a second start on DIR resumes with the same data.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := normalizeDevOptions(command, &options); err != nil {
				return err
			}
			ctx := command.Context()
			cluster, err := devcluster.Start(ctx, options)
			if err != nil {
				if ctx.Err() != nil {
					return nil // A signal during start-up is a normal shutdown.
				}
				return err
			}
			state := "Both sites are in sync"
			if reason := cluster.GetStallReason(); reason != nil {
				state = fmt.Sprintf("The cluster is not in sync and makes no progress (%v); run `serafin status`", reason)
			}
			fmt.Fprintf(command.OutOrStdout(), "%s. URLs and tokens are in %s\n", state, cluster.GetFilePath())
			<-ctx.Done()
			return cluster.Stop()
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory for configuration, data and logs (required)")
	flags.IntVar(&options.NodesPerSite, "nodes-per-site", config.MinNodesPerSite, "nodes at each site at the first start; 'serafin node add' adds more")
	flags.IntVar(&options.ShardCount, "shards", 0, "shard count; fixed by the first start (default 12, rising to 256 at 40 nodes per site)")
	flags.DurationVar(&options.RTT, "rtt", 30*time.Millisecond, "round-trip time between sites and to the witness")
	flags.IntVar(&options.WANBandwidthMbit, "wan-bandwidth-mbit", 0, "bandwidth cap of each direction in Mbit/s; 0 is no cap")
	flags.IntVar(&options.BasePort, "base-port", provision.DefaultAPIPort, "API ports start at this port plus 1; 0 picks free ports")
	addGCFlags(command, &options.FileGracePeriod, &options.GCInterval, &options.AuditInterval, &options.EraseWithin)
	options.ArchiveAfter = flags.Duration("archive-after", 0, "archive each envelope in DIR/archive this long after its end; 0s is at once (default: attach no archive)")
	addReplaceAfterFlag(command, &options.ReplaceAfter)
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

// normalizeDevOptions adapts flags to devcluster.Options, in which 0 selects a default.
func normalizeDevOptions(command *cobra.Command, options *devcluster.Options) error {
	switch {
	case options.NodesPerSite == 0:
		return fmt.Errorf("--nodes-per-site 0 is less than %d", config.MinNodesPerSite)
	case options.GCInterval == 0:
		return errors.New("--gc-interval 0 is not positive")
	}
	if !command.Flags().Changed("nodes-per-site") {
		options.NodesPerSite = 0
	}
	if !command.Flags().Changed("archive-after") {
		options.ArchiveAfter = nil
	}
	options.FileGracePeriod = cmp.Or(options.FileGracePeriod, time.Nanosecond)
	return nil
}

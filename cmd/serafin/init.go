package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
)

func newInitCommand() *cobra.Command {
	var options provision.Options
	var machinesPath, outputDirectory string
	command := &cobra.Command{
		Use:   "init --machines FILE --dir DIR",
		Short: "Generate the configuration, certificates, keys and first tokens of a cluster",
		Long: `Write one configuration directory per process, and an operator directory, to the new directory DIR.
FILE has one line per machine: at least three for site a, three for site b, and one for the witness.

  a 10.0.1.1 rack=r1
  b 10.0.2.1 api-port=7100 peer-port=7200 api-host=b1.example.com remote-host=192.0.2.1
  witness 10.0.3.1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			source, err := os.Open(machinesPath)
			if err != nil {
				return fmt.Errorf("read --machines: %w", err)
			}
			defer source.Close()
			if options.Machines, err = provision.ParseMachines(source); err != nil {
				return fmt.Errorf("%s: %w", machinesPath, err)
			}
			layout, err := provision.CreateCluster(outputDirectory, options)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			for index, settings := range layout.Processes {
				fmt.Fprintf(output, "Copy %s to %s\n", filepath.Join(outputDirectory, settings.Self.String()), options.Machines[index].Host)
			}
			fmt.Fprintf(output, "Keep %s private. It holds the CA key, the token key, and the first tokens in %s\n",
				filepath.Join(outputDirectory, provision.OperatorDirectoryName), clusterfile.Name)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&machinesPath, "machines", "", "file that lists the machines (required)")
	flags.StringVar(&outputDirectory, "dir", "", "output directory, which must not exist (required)")
	flags.IntVar(&options.ShardCount, "shards", provision.DefaultShardCount, "shard count, which cannot be changed later")
	flags.StringSliceVar(&options.TenantNames, "tenant", []string{"demo"}, "tenants that get a first token")
	flags.DurationVar(&options.TokenLifetime, "token-lifetime", defaultTokenLifetime, "time until the first tokens expire")
	flags.BoolVar(&options.IsBehindTLSProxy, "behind-tls-proxy", false, "serve plain HTTP, because a reverse proxy terminates TLS")
	flags.StringVar(&options.APICertificatePath, "api-certificate", "", "PEM certificate chain for the API ports (default: issued by the cluster's CA)")
	flags.StringVar(&options.APIKeyPath, "api-key", "", "PEM private key of --api-certificate")
	addGCFlags(command, &options.FileGracePeriod, &options.GCInterval, &options.AuditInterval, &options.EraseWithin)
	flags.BoolVar(&options.TrustsAnchorAfterReboot, "trust-anchor-after-reboot", false, "state that no machine is ever restored from a snapshot, so that a power loss needs no operator")
	addReplaceAfterFlag(command, &options.ReplaceAfter)
	command.MarkFlagsRequiredTogether("api-certificate", "api-key")
	cobra.CheckErr(command.MarkFlagRequired("machines"))
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

func addReplaceAfterFlag(command *cobra.Command, replaceAfter *time.Duration) {
	command.Flags().DurationVar(replaceAfter, "replace-after", config.DefaultReplaceAfter, "time for which a node is down before its replicas are re-created on others")
}

func addGCFlags(command *cobra.Command, gracePeriod, interval, auditInterval, eraseWithin *time.Duration) {
	command.Flags().DurationVar(eraseWithin, "erase-within", 0,
		"deadline for erasing a purged envelope's bytes, after the grace period of its files (default "+config.DefaultEraseWithin.String()+")")
	command.Flags().DurationVar(gracePeriod, "file-grace-period", config.DefaultFileGracePeriod, "time for which an unreferenced file is kept")
	command.Flags().DurationVar(interval, "gc-interval", config.DefaultGCInterval, "time between rounds of file garbage collection")
	command.Flags().DurationVar(auditInterval, "audit-interval", 0, "time between routine audits of file references (default "+config.DefaultAuditInterval.String()+")")
}

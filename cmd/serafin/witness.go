package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/server/node"
)

func newWitnessCommand() *cobra.Command {
	var configDirectory, dataDirectory string
	command := &cobra.Command{
		Use:   "witness --config DIR --data-dir DIR",
		Short: "Run the witness, which decides handoff between the sites",
		Long: "Runs the witness until SIGINT or SIGTERM. It belongs at a third location and stores no records.\n" +
			"After each start it grants nothing until both sites have answered it, or confirm-disk has run.\n" +
			"If its data directory is lost or damaged, start it on an empty one.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWitness(command.Context(), configDirectory, dataDirectory)
		},
	}
	addProcessFlags(command, &configDirectory, &dataDirectory)
	command.AddCommand(newConfirmDiskCommand())
	return command
}

func newConfirmDiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-disk",
		Short: "Let a restarted witness grant while one site is down",
		Long: "States that the witness has the disk on which it last ran, so that it may grant without hearing from both sites.\n" +
			"Never run this after a restore from a backup or a snapshot: an envelope could be sealed twice.\n" +
			"The confirmation lasts until the witness's next start.",
		Args: cobra.NoArgs,
	}
	flags := clusterclient.AddOperatorFlags(command, clusterclient.ClusterFlags|clusterclient.TokenFlags|clusterclient.RetryFlag)
	isDiskNewest := command.Flags().Bool("confirm-newest-disks", false, "confirm that the witness's machine was not restored from a copy; needed after its reboot")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := flags.BuildOptions("url")
		if err != nil {
			return err
		}
		operator, err := client.New(options)
		if err != nil {
			return err
		}
		confirmDisk := operator.ConfirmWitnessDisk
		if *isDiskNewest {
			confirmDisk = operator.ConfirmNewestWitnessDisk
		}
		if err := confirmDisk(command.Context()); err != nil {
			return fmt.Errorf("confirm the disk of the witness: %w", err)
		}
		fmt.Fprintln(command.OutOrStdout(), "The witness's disk is confirmed until its next start.")
		return nil
	}
	return command
}

func runWitness(ctx context.Context, configDirectory, dataDirectory string) error {
	process, err := config.LoadProcess(configDirectory)
	if err != nil {
		return err
	}
	if process.Self != ids.Witness {
		return fmt.Errorf("--config %s is the configuration of node %s, not of the witness", configDirectory, process.Self)
	}
	go process.WatchCertificates(ctx)
	return node.RunWitness(ctx, node.NewSystemEnvironment(), process, dataDirectory)
}

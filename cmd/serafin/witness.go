package main

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"serafin.example/store/internal/config"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/membership"
	"serafin.example/store/internal/witness"
)

func newWitnessCommand() *cobra.Command {
	var configDirectory, dataDirectory string
	command := &cobra.Command{
		Use:   "witness --config DIR --data-dir DIR",
		Short: "Run the witness, which decides handoff between the sites",
		Long: "Runs the witness until SIGINT or SIGTERM. It belongs at a third location and stores no records.\n" +
			"If its data directory is lost or damaged, start it on an empty one. Never restore it from a backup.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWitness(command.Context(), configDirectory, dataDirectory)
		},
	}
	addProcessFlags(command, &configDirectory, &dataDirectory)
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
	members, err := membership.Open(&process.Cluster, process.Directory, dataDirectory)
	if err != nil {
		return err
	}
	network, err := process.StartTransport(members.FindNode)
	if err != nil {
		return err
	}
	defer network.Close()
	members.Serve(network)
	return witness.RunServer(ctx, witness.ServerOptions{
		Transport: network, FS: vfs.Default, Directory: dataDirectory, ClusterID: process.ID, ShardCount: process.ShardCount,
		Nodes: members.GetAllNodeIDs(),
		WatchNodes: func(setNodes func([]ids.NodeID)) {
			members.Subscribe(func() { setNodes(members.GetAllNodeIDs()) })
		},
	})
}

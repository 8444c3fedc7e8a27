package main

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/net/tcpsocket"
	"serafin.example/store/internal/server/migration"
)

func newMigrateCommand() *cobra.Command {
	var configDirectory, dataDirectory string
	command := &cobra.Command{
		Use:   "migrate --config DIR --data-dir DIR",
		Short: "Prepare data below cluster version 4 for this release",
		Long: "Raises the data of one node, or of the witness, to cluster version 4. Stop the whole cluster first, and run this\n" +
			"for each process, as its user. Run it for a member that was down before you start that member again.\n" +
			"It can be repeated. Release 0.1 cannot use the directories afterwards.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			process, err := config.LoadProcess(configDirectory)
			if err != nil {
				return err
			}
			version, err := migration.Member{FS: vfs.Default, Network: tcpsocket.System, Process: process, DataDirectory: dataDirectory}.MigrateData(command.Context())
			if err != nil {
				return fmt.Errorf("migrate %s: %w", process.Self, err)
			}
			fmt.Fprintf(command.OutOrStdout(), "The data of %s has cluster version %d.\n", process.Self, version)
			return nil
		},
	}
	addProcessFlags(command, &configDirectory, &dataDirectory)
	command.Flag("data-dir").Usage = "existing directory of this process's data"
	return command
}

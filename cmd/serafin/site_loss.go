package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/recovery/merge"
	"serafin.example/store/internal/server/adminapi"
)

func (f *siteFlags) newAcknowledgeLossCommand() *cobra.Command {
	command := newSiteSubcommand("acknowledge-loss", "Clear a site's report of lost steps")
	isLossConfirmed := command.Flags().Bool("confirm-data-loss", false, "also delete the site's quarantined replicas that are damaged or await files; they may be the last copy of steps")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		site, path := arguments[0], adminapi.AcknowledgeLossPath
		if *isLossConfirmed {
			path += "?confirm_data_loss=true"
		}
		// This checks that the nodes of --url belong to the site.
		if _, err := f.newOperator(command, site); err != nil {
			return err
		}
		// The pointer stays nil if the response has no member of an acknowledgement.
		result, err := callAnyNode[struct{ *merge.Acknowledgement }](command, f.OperatorFlags, [2]string{site}, path, struct{}{})
		if err == nil && result.Acknowledgement == nil {
			return clusterclient.ErrChangeNotShown
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Acknowledged at site %s. Lost steps: %d. Shards with possible loss: %d. Damaged replicas deleted: %d.\n",
				site, result.Loss.LostStepCount, result.Loss.PossibleShardCount, result.ReleasedCount)
		}
		return err
	}
	return command
}

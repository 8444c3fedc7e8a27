package main

import (
	"errors"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/domain/archiveapi"
)

// archiveFlags holds the flags that locate a site and authenticate the operator.
type archiveFlags struct{ *clusterclient.OperatorFlags }

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{Use: "archive", Short: "Attach or audit the object store that holds a site's finished envelopes"}
	flags := archiveFlags{clusterclient.AddOperatorFlags(command, clusterclient.DirectoryFlag|clusterclient.ClusterFlags|clusterclient.TokenFlags)}
	command.AddCommand(flags.newAttachCommand(), flags.newAuditCommand(), flags.newConfirmLossCommand())
	return command
}

func (f archiveFlags) newSubcommand(name, summary string, run func(*cobra.Command, *admin.ArchiveOperator) error) *cobra.Command {
	command := newSiteSubcommand(name, summary)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := f.ReadClusterWithToken()
		if err != nil {
			return err
		}
		operator, err := admin.NewArchiveOperator(cluster, arguments[0], f.GetURLs(), command.OutOrStdout())
		if err != nil {
			return err
		}
		return run(command, operator)
	}
	return command
}

func (f archiveFlags) newAttachCommand() *cobra.Command {
	var request archiveapi.AttachRequest
	archiveAfter, isEvictionEnabled := archiveapi.DefaultArchiveAfter, archiveapi.IsEvictionDefault
	command := f.newSubcommand("attach", "Attach SITE's archive, or change the settings that are given", func(command *cobra.Command, operator *admin.ArchiveOperator) error {
		if command.Flags().Changed("archive-after") {
			request.ArchiveAfter = archiveAfter.String()
		}
		if command.Flags().Changed("evict") {
			request.IsEvictionEnabled = &isEvictionEnabled
		}
		return operator.AttachArchive(command.Context(), request)
	})
	flags := command.Flags()
	flags.StringVar(&request.Location, "location", "", "s3://BUCKET/PREFIX, or the absolute path of a directory that all nodes of the site share")
	flags.StringVar(&request.CredentialsFile, "credentials-file", "", "absolute path, on each node of the site, of the JSON file with the S3 endpoint and keys")
	flags.DurationVar(&archiveAfter, "archive-after", archiveAfter, "time from the end of an envelope to its archiving")
	flags.BoolVar(&isEvictionEnabled, "evict", isEvictionEnabled, "delete the hot copies of archived files")
	flags.BoolVar(&request.Replaces, "replace", false, "give up the attached archive if the location is another one")
	return command
}

func (f archiveFlags) newAuditCommand() *cobra.Command {
	var includesScrub bool
	command := f.newSubcommand("audit", "Compare SITE's bundles with its records now, and start the repairs", func(command *cobra.Command, operator *admin.ArchiveOperator) error {
		_, err := operator.AuditArchive(command.Context(), includesScrub)
		return err
	})
	command.Flags().BoolVar(&includesScrub, "scrub", false, "also read and verify every bundle")
	return command
}

func (f archiveFlags) newConfirmLossCommand() *cobra.Command {
	var isConfirmed bool
	command := f.newSubcommand("confirm-loss", "State that the archive which SITE had before its rebuild will not return", func(command *cobra.Command, operator *admin.ArchiveOperator) error {
		if !isConfirmed {
			return errors.New("after this, `serafin site declare-destroyed` removes the steps whose files only that archive holds; add --confirm-data-loss to proceed")
		}
		return operator.ConfirmLoss(command.Context())
	})
	command.Flags().BoolVar(&isConfirmed, "confirm-data-loss", false, "confirm that the archive is lost for good")
	return command
}

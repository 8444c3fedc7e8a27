package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/server/diagnostics"
)

// siteFlags holds the flags that locate a site and authenticate the operator.
type siteFlags struct{ *clusterclient.OperatorFlags }

func newSiteCommand() *cobra.Command {
	command := &cobra.Command{Use: "site", Short: "Drain, resume, fence, recover or give up on a site"}
	flags := &siteFlags{clusterclient.AddOperatorFlags(command, clusterclient.ClusterFlags|clusterclient.TokenFlags|clusterclient.RetryFlag)}
	command.AddCommand(
		flags.newProcedureCommand("drain", "Move a site's homes to the other site and wait until it is safe to stop", admin.SiteOperator.DrainSite),
		flags.newProcedureCommand("resume", "Return a drained or fenced site to normal operation", admin.SiteOperator.ResumeSite),
		flags.newProcedureCommand("fence", "Make a site refuse requests and go silent, so that the other site takes over", admin.SiteOperator.FenceSite),
		flags.newProcedureCommand("accept-lost-files", "Stop waiting for the files that neither site has; an upload still restores them", admin.SiteOperator.AcceptLostFiles),
		flags.newRecoverCommand(),
		flags.newDeclareDestroyedCommand(),
		flags.newAcknowledgeLossCommand(),
	)
	return command
}

func newSiteSubcommand(name, summary string) *cobra.Command {
	return &cobra.Command{
		Use: name + " SITE", Short: summary,
		ValidArgs: []string{"a", "b"}, Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
}

func (f *siteFlags) newProcedureCommand(name, summary string, run func(admin.SiteOperator, context.Context, string) error) *cobra.Command {
	command := newSiteSubcommand(name, summary)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		operator, err := f.newOperator(command, arguments[0])
		if err != nil {
			return err
		}
		return run(operator, command.Context(), arguments[0])
	}
	return command
}

// newRecoverCommand does not use newOperator, because a site that waits for its disks has no status. The request names the site instead.
func (f *siteFlags) newRecoverCommand() *cobra.Command {
	command := newSiteSubcommand("recover", "State that SITE's missing disks will not return, and rebuild its stuck shards from every copy that is left")
	isLossConfirmed := command.Flags().Bool("confirm-data-loss", false, "give up acknowledged steps that no present copy has; their envelopes can be sealed again")
	areDisksNewest := command.Flags().Bool("confirm-newest-disks", false, "confirm that no node runs on a restored copy, as after a power loss; overrides no evidence of a loss")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := f.BuildOptions(arguments[0])
		if err != nil {
			return err
		}
		operator := admin.SiteOperator{Output: command.OutOrStdout(), AreDisksNewest: *areDisksNewest}
		if operator.Client, err = client.New(options); err != nil {
			return err
		}
		operator.AwaitsRecovery = func(ctx context.Context, site ids.Site) bool {
			report, err := fetchDiagnosis[diagnostics.Report](ctx, f.OperatorFlags, diagnostics.StatusPath)
			return err == nil && report.Sites[site].AwaitsRecovery()
		}
		return operator.RecoverSite(command.Context(), arguments[0], *isLossConfirmed)
	}
	return command
}

func (f *siteFlags) newDeclareDestroyedCommand() *cobra.Command {
	command := newSiteSubcommand("declare-destroyed", "Give up on everything that only SITE held; sent to the other site")
	isConfirmed := command.Flags().Bool("confirm-data-loss", false, "confirm that SITE and its disks will never return")
	acceptsOldDisks := command.Flags().Bool("accept-old-disks", false, "confirm that the other site's disks are old, and that no newer copy exists")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		destroyedSite := arguments[0]
		if !*isConfirmed {
			return fmt.Errorf("this irreversibly drops the single_site writes that only site %s held; add --confirm-data-loss to proceed", destroyedSite)
		}
		survivingSite, err := admin.GetPeerSite(destroyedSite)
		if err != nil {
			return err
		}
		operator, err := f.newOperator(command, survivingSite)
		if err != nil {
			return err
		}
		return operator.DeclareSiteDestroyed(command.Context(), destroyedSite, *acceptsOldDisks)
	}
	return command
}

// newOperator returns an operator whose client reaches receivingSite.
func (f *siteFlags) newOperator(command *cobra.Command, receivingSite string) (admin.SiteOperator, error) {
	operator := admin.SiteOperator{Output: command.OutOrStdout()}
	options, err := f.BuildOptions(receivingSite)
	if err != nil {
		return operator, err
	}
	if operator.Client, err = client.New(options); err != nil || len(f.GetURLs()) == 0 {
		return operator, err
	}
	return operator, operator.CheckSiteIdentity(command.Context(), receivingSite)
}

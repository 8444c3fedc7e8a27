package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/clusterclient"
	"serafin.example/store/internal/clusterfile"
	"serafin.example/store/internal/siteadmin"
)

const operatorTokenVariable = "SERAFIN_OPERATOR_TOKEN"

// siteFlags holds the flags that locate a site and authenticate the operator.
type siteFlags struct {
	clusterPath, token string
	urls               []string
}

func newSiteCommand() *cobra.Command {
	flags := &siteFlags{}
	command := &cobra.Command{Use: "site", Short: "Drain, resume, fence or give up on a site"}
	command.PersistentFlags().StringVar(&flags.clusterPath, "cluster", "", "path of cluster.json")
	command.PersistentFlags().StringSliceVar(&flags.urls, "url", nil, "base URLs of nodes of the site that receives the request, instead of those in --cluster")
	command.PersistentFlags().StringVar(&flags.token, "token", "", "operator token (default: $"+operatorTokenVariable+", then the one in --cluster)")
	command.AddCommand(
		flags.newModeCommand("drain", "Move a site's homes to the other site and wait until it is safe to stop", siteadmin.Operator.DrainSite),
		flags.newModeCommand("resume", "Return a drained or fenced site to normal operation", siteadmin.Operator.ResumeSite),
		flags.newModeCommand("fence", "Make a site refuse requests and go silent, so that the other site takes over", siteadmin.Operator.FenceSite),
		flags.newDeclareDestroyedCommand(),
	)
	return command
}

func newSiteSubcommand(name, summary string) *cobra.Command {
	return &cobra.Command{
		Use: name + " SITE", Short: summary,
		ValidArgs: []string{"a", "b"}, Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
}

func (f *siteFlags) newModeCommand(name, summary string, run func(siteadmin.Operator, context.Context, string) error) *cobra.Command {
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

func (f *siteFlags) newDeclareDestroyedCommand() *cobra.Command {
	command := newSiteSubcommand("declare-destroyed", "Give up on everything that only SITE held; sent to the other site")
	isConfirmed := command.Flags().Bool("confirm-data-loss", false, "confirm that SITE and its disks will never return")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		destroyedSite := arguments[0]
		if !*isConfirmed {
			return fmt.Errorf("this irreversibly drops the single_site writes that only site %s held; add --confirm-data-loss to proceed", destroyedSite)
		}
		survivingSite, err := siteadmin.GetPeerSite(destroyedSite)
		if err != nil {
			return err
		}
		operator, err := f.newOperator(command, survivingSite)
		if err != nil {
			return err
		}
		return operator.DeclareSiteDestroyed(command.Context(), destroyedSite)
	}
	return command
}

// newOperator returns an operator whose client reaches receivingSite.
func (f *siteFlags) newOperator(command *cobra.Command, receivingSite string) (siteadmin.Operator, error) {
	operator := siteadmin.Operator{Output: command.OutOrStdout()}
	options, err := f.buildClientOptions(receivingSite)
	if err != nil {
		return operator, err
	}
	if operator.Client, err = client.New(options); err != nil || len(f.urls) == 0 {
		return operator, err
	}
	return operator, operator.CheckSiteIdentity(command.Context(), receivingSite)
}

func (f *siteFlags) buildClientOptions(receivingSite string) (options client.Options, err error) {
	if f.clusterPath == "" && len(f.urls) == 0 {
		return options, errors.New("either --cluster or --url is required")
	}
	cluster := &clusterfile.File{}
	if f.clusterPath != "" {
		if cluster, err = clusterfile.Read(f.clusterPath); err != nil {
			return options, err
		}
	}
	if options, err = clusterclient.NewOptions(cluster); err != nil {
		return options, err
	}
	if len(f.urls) > 0 {
		options.Sites = []client.Site{{Name: receivingSite, URLs: f.urls}}
	}
	if options.Token = cmp.Or(f.token, os.Getenv(operatorTokenVariable), cluster.OperatorToken); options.Token == "" {
		return options, fmt.Errorf("no operator token: set --token, $%s, or operator_token in --cluster", operatorTokenVariable)
	}
	return options, nil
}

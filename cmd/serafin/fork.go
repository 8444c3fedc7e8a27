package main

import (
	"fmt"
	"io"
	"net/url"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/recovery/merge"
	"serafin.example/store/internal/server/adminapi"
)

func newForkCommand() *cobra.Command {
	command := &cobra.Command{Use: "fork", Short: "List, export and resolve the envelopes that have conflicting histories after a recovery"}
	flags := clusterclient.AddOperatorFlags(command, clusterclient.ClusterFlags|clusterclient.TokenFlags)
	command.AddCommand(newForkListCommand(flags), newForkExportCommand(flags), newForkResolveCommand(flags))
	return command
}

// callAnyNode sends a GET, or a POST if body is not nil, to the nodes of --url or else of sites, until one answers.
func callAnyNode[T any](command *cobra.Command, flags *clusterclient.OperatorFlags, sites [2]string, path string, body any) (*T, error) {
	cluster, err := flags.ReadClusterWithToken()
	if err != nil {
		return nil, err
	}
	client, err := clusterclient.NewAdminClient(cluster, cluster.OperatorToken)
	if err != nil {
		return nil, err
	}
	urls := flags.GetURLs()
	if len(urls) == 0 {
		urls = interleaveURLs(cluster.GetURLs(sites[0]), cluster.GetURLs(sites[1]))
	}
	return clusterclient.CallAnyNode[T](command.Context(), client, urls, path, body)
}

var bothSites = [2]string{"a", "b"}

func getForkPath(envelopeID string) string {
	return adminapi.ForksPath + "/" + url.PathEscape(envelopeID)
}

func newForkListCommand(flags *clusterclient.OperatorFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the forked envelopes and the last step of each branch", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		list, err := callAnyNode[merge.ForkList](command, flags, bothSites, adminapi.ForksPath, nil)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSONLine(command.OutOrStdout(), list)
		}
		return printForks(command.OutOrStdout(), list)
	}
	return command
}

func printForks(output io.Writer, list *merge.ForkList) error {
	if len(list.Forks) == 0 {
		_, err := fmt.Fprintln(output, "No envelope is forked.")
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ENVELOPE\tBRANCH\tVERSION\tSTATUS\tSITE\tTIME")
	for _, fork := range list.Forks {
		for _, branch := range fork.Branches {
			if branch.ID == merge.PurgedBranchID {
				fmt.Fprintf(table, "%s\t%s\t-\t-\t-\t-\n", fork.EnvelopeID, branch.ID)
			} else {
				fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\n", fork.EnvelopeID, branch.ID, branch.Version, branch.Status, branch.Site, branch.Time.Format(time.RFC3339))
			}
		}
	}
	for _, fork := range list.Forks {
		if fork.AwaitedVersion != 0 {
			fmt.Fprintf(table, "Envelope %s awaits its restored steps up to version %d. Resolving it gives them up.\n", fork.EnvelopeID, fork.AwaitedVersion)
		}
	}
	if list.HasMore {
		fmt.Fprintln(table, "More forks are listed once these are resolved.")
	}
	return table.Flush()
}

func newForkExportCommand(flags *clusterclient.OperatorFlags) *cobra.Command {
	return &cobra.Command{
		Use: "export ENVELOPE_ID", Short: "Print the whole record of each branch as JSON, personal data included", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			fork, err := callAnyNode[merge.Fork](command, flags, bothSites, getForkPath(arguments[0]), nil)
			if err != nil {
				return err
			}
			return printJSONLine(command.OutOrStdout(), fork)
		},
	}
}

func newForkResolveCommand(flags *clusterclient.OperatorFlags) *cobra.Command {
	return &cobra.Command{
		Use: "resolve ENVELOPE_ID BRANCH", Short: "Make one branch the envelope's history at both sites; export the fork first", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			resolution, err := callAnyNode[merge.Resolution](command, flags, bothSites, getForkPath(arguments[0])+adminapi.ResolveSuffix, merge.Resolution{BranchID: arguments[1]})
			if err == nil && resolution.BranchID != arguments[1] {
				return clusterclient.ErrChangeNotShown
			}
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Envelope %s now has branch %s.\n", arguments[0], arguments[1])
			}
			return err
		},
	}
}

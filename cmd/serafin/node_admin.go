package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/dev/devcluster"
)

// nodeFlags holds the flags that the subcommands of `node` share.
type nodeFlags struct {
	*clusterclient.OperatorFlags
	isJSON bool
}

// newNodeSubcommands adds the flags to each subcommand, because `node` itself must not require --dir.
func newNodeSubcommands() (commands []*cobra.Command) {
	for _, newCommand := range []func(*nodeFlags) *cobra.Command{
		(*nodeFlags).newAddCommand, (*nodeFlags).newDecommissionCommand, (*nodeFlags).newSafeToStopCommand, (*nodeFlags).newListCommand,
	} {
		flags := &nodeFlags{}
		command := newCommand(flags)
		flags.OperatorFlags = clusterclient.AddOperatorFlags(command, clusterclient.DirectoryFlag|clusterclient.TokenFlags)
		command.Flags().BoolVar(&flags.isJSON, "json", false, "print JSON, one object per line")
		commands = append(commands, command)
	}
	return commands
}

// newClient reads cluster.json, which both kinds of directory have.
func (f *nodeFlags) newClient() (client *admin.NodeClient, isLocal bool, err error) {
	cluster, err := f.ReadClusterWithToken()
	if err != nil {
		return nil, false, err
	}
	client, err = admin.NewNodeClient(cluster)
	return client, cluster.ProxyPID != 0, err
}

// printResult prints value with --json, and otherwise the formatted text.
func (f *nodeFlags) printResult(command *cobra.Command, value any, format string, arguments ...any) {
	if f.isJSON {
		_ = printJSONLine(command.OutOrStdout(), value) // Like Fprintf, it fails only if the output is closed.
	} else {
		fmt.Fprintf(command.OutOrStdout(), format, arguments...)
	}
}

func parseStorageNode(name string) (ids.NodeID, error) {
	node, err := ids.ParseNodeID(name)
	if node == ids.Witness {
		return 0, fmt.Errorf("%q is not a storage node", name)
	}
	return node, err
}

// addedNode is the JSON output of `node add`.
type addedNode struct {
	Node ids.NodeID `json:"node"`
	// ConfigDirectory is empty for a local cluster, whose supervisor has started the node.
	ConfigDirectory string `json:"config_dir,omitempty"`
}

func (f *nodeFlags) newAddCommand() *cobra.Command {
	var parentDirectory, certificatePath, keyPath string
	command := &cobra.Command{
		Use:   "add --dir DIR SITE [HOST] [KEY=VALUE ...]",
		Short: "Add a storage node to a running site",
		Long: `Register a new node with its site and issue its configuration directory. The arguments are one line of the
machines file of init. The node joins when its process starts, and the site then moves replicas to it.

For a local cluster, omit HOST: the only option is rack=NAME, and the node is started at once.`,
		Example: "  serafin node add --dir cluster/operator a 10.0.1.4 rack=r1\n  serafin node add --dir /tmp/dev b",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			client, isLocal, err := f.newClient()
			if err != nil {
				return err
			}
			if isLocal {
				node, err := devcluster.AddNode(command.Context(), f.GetDirectory(), arguments...)
				if err == nil {
					f.printResult(command, addedNode{Node: node}, "Node %s is running, and replicas are moving to it.\n", node)
				}
				return err
			}
			machine, err := provision.ParseStorageMachine(arguments)
			if err != nil {
				return err
			}
			lock, err := provision.LockOperatorDirectory(command.Context(), f.GetDirectory())
			if err != nil {
				return err
			}
			defer lock.Close()
			operator, err := provision.OpenOperator(f.GetDirectory())
			if err == nil {
				err = operator.UseAPICertificate(certificatePath, keyPath)
			}
			if err != nil {
				return err
			}
			plan, err := client.InviteMachine(command.Context(), operator, machine)
			if err != nil {
				return err
			}
			added := addedNode{plan.Node.ID, filepath.Join(cmp.Or(parentDirectory, filepath.Join(f.GetDirectory(), "..")), plan.Node.ID.String())}
			if err := operator.IssueNode(added.ConfigDirectory, plan); err != nil {
				return err
			}
			f.printResult(command, added, "Node %s is registered. Copy %s to %s and run `serafin node` there.\n", added.Node, added.ConfigDirectory, machine.Host)
			return nil
		},
	}
	command.Flags().StringVar(&parentDirectory, "output-dir", "", "directory in which the node's directory is created (default: the parent of --dir)")
	command.Flags().StringVar(&certificatePath, "api-certificate", "", "PEM certificate chain for the API port (default: issued by the cluster's CA)")
	command.Flags().StringVar(&keyPath, "api-key", "", "PEM private key of --api-certificate")
	command.MarkFlagsRequiredTogether("api-certificate", "api-key")
	return command
}

// newNamedNodeCommand returns a subcommand whose argument is the name of a node.
func (f *nodeFlags) newNamedNodeCommand(name, summary string, run func(command *cobra.Command, client *admin.NodeClient, node ids.NodeID, isLocal bool) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " --dir DIR NAME", Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			node, err := parseStorageNode(arguments[0])
			if err != nil {
				return err
			}
			client, isLocal, err := f.newClient()
			if err != nil {
				return err
			}
			return run(command, client, node, isLocal)
		},
	}
}

func (f *nodeFlags) newDecommissionCommand() *cobra.Command {
	var isRackLossAllowed, isDataLossConfirmed, isCanceling bool
	command := f.newNamedNodeCommand("decommission", "Move all replicas off a node, and then remove it",
		func(command *cobra.Command, client *admin.NodeClient, node ids.NodeID, isLocal bool) error {
			if isCanceling {
				err := client.CancelDecommission(command.Context(), node)
				if err == nil {
					f.printResult(command, map[string]any{"node": node, "canceled": true}, "Node %s stays a member.\n", node)
				}
				return err
			}
			printProgress := f.newProgressPrinter(command)
			if isDataLossConfirmed {
				if err := client.GiveUpFiles(command.Context(), node, isRackLossAllowed, printProgress); err != nil {
					return err
				}
			}
			if err := client.DecommissionNode(command.Context(), node, isRackLossAllowed, printProgress); err != nil {
				return err
			}
			reportUnconfirmedRemoval(command, client, node)
			if isLocal {
				return devcluster.RemoveNode(command.Context(), f.GetDirectory(), node)
			}
			lock, err := provision.LockOperatorDirectory(command.Context(), f.GetDirectory())
			if err != nil {
				return err
			}
			defer lock.Close()
			operator, err := provision.OpenOperator(f.GetDirectory())
			if err != nil {
				return err
			}
			return operator.ForgetNode(node)
		})
	command.Long = command.Short + `. The node's process then exits with status 0.
The site continues if this command is interrupted; repeat it to follow the progress.
A node that is down is removed only once each referenced file and each recent upload is known to have another copy at this site.`
	command.Flags().BoolVar(&isRackLossAllowed, "allow-rack-loss", false, "proceed although replicas would then be spread over fewer racks or hosts")
	command.Flags().BoolVar(&isCanceling, "cancel", false, "end a decommission that has not completed")
	command.Flags().BoolVar(&isDataLossConfirmed, "confirm-data-loss", false, "if the node is down, give up the files of which it has the only copies")
	command.MarkFlagsMutuallyExclusive("allow-rack-loss", "cancel")
	command.MarkFlagsMutuallyExclusive("confirm-data-loss", "cancel")
	return command
}

// reportUnconfirmedRemoval fails no command, because a decommission must complete while the other site is down.
func reportUnconfirmedRemoval(command *cobra.Command, client *admin.NodeClient, node ids.NodeID) {
	switch report, err := client.ConfirmRemoval(command.Context(), node); {
	case err != nil:
		command.PrintErrf("Cannot confirm that every process refuses the certificate of node %s: %v\n", node, err)
	case len(report.UnconfirmedProcesses) > 0:
		command.PrintErrf("Processes %v have not confirmed the removal, and accept the certificate of node %s until they reach a process that has. Erase the node's machine.\n",
			report.UnconfirmedProcesses, node)
	}
}

// newProgressPrinter returns a function that prints each change.
func (f *nodeFlags) newProgressPrinter(command *cobra.Command) func(admin.DecommissionProgress) {
	var previous admin.DecommissionProgress
	return func(progress admin.DecommissionProgress) {
		const remaining = "Node %s is still in %d shards and %d file groups."
		switch {
		case reflect.DeepEqual(progress, previous):
		case progress.IsRemoved:
			f.printResult(command, progress, "Node %s is removed.\n", progress.Node)
		case len(progress.DownNodes) > 0:
			f.printResult(command, progress, remaining+" Nodes that are down: %v.\n", progress.Node, progress.ShardCount, progress.FileGroupCount, progress.DownNodes)
		default:
			f.printResult(command, progress, remaining+"\n", progress.Node, progress.ShardCount, progress.FileGroupCount)
		}
		if progress.AreFilesGivenUp && !previous.AreFilesGivenUp {
			command.PrintErrf("Giving up the files that only node %s holds, in up to %d file groups. `serafin status` counts one in files_lost once a request or an audit misses it.\n",
				progress.Node, cmp.Or(progress.FileGroupCount, ids.FileGroupCount))
		}
		if otherNodes := listOtherDownNodes(progress); len(otherNodes) > 0 && !slices.Equal(otherNodes, listOtherDownNodes(previous)) {
			command.PrintErrf("The removal of node %s can also wait for nodes %v, which are down. Start them, or, only if their disks are lost for good, "+
				"interrupt this command, run it for each of them, and then repeat it. The site continues meanwhile.\n", progress.Node, otherNodes)
		}
		if len(progress.DownNodes) > 0 && len(previous.DownNodes) == 0 && !progress.IsRemoved {
			command.PrintErrln("A node that is down is removed once both sites are in sync and an audit has found every referenced file on other nodes. " +
				"If other nodes have failed or restarted too, it must first have been down for the file grace period. " +
				"To end the wait, start the node, or give up the files that only it holds with `serafin node decommission --confirm-data-loss NAME` for each lost node. " +
				"A shard that has lost its majority is rebuilt from the other site. If that may lack steps, the node stays until it has returned, " +
				"or until `serafin site recover SITE --confirm-data-loss` and `serafin site acknowledge-loss` have run. " +
				"A shard with a replica that is down and one on a full disk cannot move: free space on the nodes that `serafin status` names under disk_nearly_full. " +
				"A fenced site needs `serafin site resume` before it can fetch anything.")
		}
		previous = progress
	}
}

// listOtherDownNodes returns the nodes that can still block a removal whose files are given up.
func listOtherDownNodes(progress admin.DecommissionProgress) []ids.NodeID {
	if !progress.AreFilesGivenUp {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(progress.DownNodes), func(node ids.NodeID) bool { return node == progress.Node })
}

func (f *nodeFlags) newSafeToStopCommand() *cobra.Command {
	return f.newNamedNodeCommand("safe-to-stop", "Exit with status 0 if stopping a node leaves every group a quorum and two current copies",
		func(command *cobra.Command, client *admin.NodeClient, node ids.NodeID, _ bool) error {
			verdict, err := client.CheckStop(command.Context(), node)
			if err != nil {
				return err
			}
			if verdict.IsSafe {
				f.printResult(command, verdict, "Node %s is safe to stop.\n", node)
				return nil
			}
			var text string
			for _, reason := range verdict.Reasons {
				text += "- " + reason + "\n"
			}
			f.printResult(command, verdict, "%s", text)
			return fmt.Errorf("node %s is not safe to stop", node)
		})
}

func (f *nodeFlags) newListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list --dir DIR SITE", Short: "List the nodes of a site, their replicas and the moves in progress",
		ValidArgs: []string{"a", "b"}, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			site, err := ids.ParseSite(arguments[0])
			if err != nil {
				return err
			}
			client, _, err := f.newClient()
			if err != nil {
				return err
			}
			listed, err := client.ListNodes(command.Context(), site)
			if err != nil {
				return err
			}
			if !f.isJSON {
				table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
				fmt.Fprintln(table, "NAME\tSTATE\tUP\tRACK\tSHARD REPLICAS\tFILE REPLICAS\tAPI ADDRESS")
				for _, node := range listed.Nodes {
					fmt.Fprintf(table, "%s\t%s\t%t\t%s\t%d\t%d\t%s\n", node.ID, node.State, node.IsUp, node.Rack, node.ShardCount, node.FileReplicaCount, node.APIAddress)
				}
				err = table.Flush()
			}
			f.printResult(command, listed, "%d shards and %d file groups are moving.\n", listed.MovingShards, listed.MovingFileGroups)
			return err
		},
	}
}

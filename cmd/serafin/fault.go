package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"serafin.example/store/internal/dev/devcluster"
)

func newFaultCommand() *cobra.Command {
	var directory string
	var isOneWay bool
	slowFlags := devcluster.NewSlowFlags()
	command := &cobra.Command{
		Use:   "fault --dir DIR ACTION ...",
		Short: "Inject a fault into a local cluster",
		Long: `Inject a fault into the cluster that "serafin dev" runs in DIR, and return once it is in force.
TARGET is a node's name, a, b or witness.

  kill TARGET          SIGKILL; across the proxy the target is silent
  stop TARGET          SIGTERM, and wait for the exit
  start TARGET         start what is not running
  pause TARGET         SIGSTOP
  resume TARGET        SIGCONT
  wipe TARGET          kill the target and empty its data directory
  cut X Y [--one-way]  silently stop the traffic between two of a, b and witness
  cut NODE Y           the same between one node and the other site or the witness
  slow NODE            apply --delay, --bandwidth-mbit and --cpu-share; without a flag, --delay 50ms
  hold bulk            stall only the file transfers between the sites
  heal                 end every cut, every slow and the hold`,
		Args:      cobra.MinimumNArgs(1),
		ValidArgs: []string{"kill", "stop", "start", "pause", "resume", "wipe", "cut", "slow", "hold", "heal"},
		RunE: func(command *cobra.Command, arguments []string) error {
			if isOneWay {
				arguments = append(arguments, devcluster.OneWayFlag)
			}
			slowFlags.VisitAll(func(flag *pflag.Flag) {
				if flag.Changed {
					arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
				}
			})
			return devcluster.ApplyFault(command.Context(), directory, arguments...)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "directory of the local cluster (required)")
	command.Flags().BoolVar(&isOneWay, "one-way", false, "cut only the traffic from X to Y")
	command.Flags().AddFlagSet(slowFlags)
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

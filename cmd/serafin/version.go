package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/base/buildinfo"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version of this program", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		platform := runtime.GOOS + "/" + runtime.GOARCH
		if *isJSON {
			return printJSONLine(command.OutOrStdout(), map[string]string{"version": buildinfo.GetVersion(), "go_version": runtime.Version(), "platform": platform})
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "serafin", buildinfo.GetVersion(), runtime.Version(), platform)
		return err
	}
	return command
}

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/dev/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Sign a PDF on a temporary cluster while a site fails and returns",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := demo.Run(command.Context(), command.OutOrStdout()); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "Stopped the cluster and removed its data.")
			return err
		},
	}
}

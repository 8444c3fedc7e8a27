package main

import (
	"github.com/spf13/cobra"

	"serafin.example/store/internal/server/diagnostics"
)

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain ENVELOPE_ID --tenant NAME --cluster FILE",
		Short: "Say why an envelope is unavailable, and what to do",
		Long:  "Reads the envelope at both sites, and shows its shard, home, tentative steps and missing files. It prints no personal data.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addDiagnosisFlags(command)
	tenantName := command.Flags().String("tenant", "", "name of the tenant that owns the envelope (required)")
	cobra.CheckErr(command.MarkFlagRequired("tenant"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return printDiagnosis[diagnostics.Explanation](command.Context(), flags, diagnostics.GetExplanationPath(arguments[0], *tenantName), command.OutOrStdout())
	}
	return command
}

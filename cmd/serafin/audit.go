package main

import (
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/store/auditlog"
)

// auditFilterUsages has a flag for each filter of auditlog.Path.
var auditFilterUsages = map[string]string{
	"token-id":  "only the records of the token with this id",
	"tenant":    "only the records of this tenant's tokens",
	"operation": "only this operation, such as purge",
	"target":    "only this target, such as an envelope id",
	"since":     "only the records at or after this RFC 3339 time",
	"before":    "only the records before this RFC 3339 time",
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "Read the log of purges, holds, key changes and operator commands"}
	command.AddCommand(newAuditListCommand())
	return command
}

func newAuditListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list --dir OPERATOR_DIR", Short: "Print the audit records, newest first", Args: cobra.NoArgs}
	flags := clusterclient.AddOperatorFlags(command, clusterclient.DirectoryFlag|clusterclient.TokenFlags)
	isJSON := command.Flags().Bool("json", false, "print one JSON object per line")
	for name, usage := range auditFilterUsages {
		command.Flags().String(name, "", usage)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		query, isComplete := url.Values{}, true
		for name := range auditFilterUsages {
			if flag := command.Flag(name); flag.Changed {
				query.Set(strings.ReplaceAll(name, "-", "_"), flag.Value.String())
			}
		}
		for hasMore := true; hasMore; {
			page, err := callAnyNode[auditlog.Page](command, flags, bothSites, auditlog.Path+"?"+query.Encode(), nil)
			if err != nil {
				return err
			}
			for _, record := range page.Records {
				if err := printAuditRecord(command.OutOrStdout(), record, *isJSON); err != nil {
					return err
				}
			}
			query.Set("cursor", page.NextCursor)
			hasMore, isComplete = page.NextCursor != "", isComplete && page.IsComplete
		}
		if !isComplete {
			fmt.Fprintln(command.ErrOrStderr(), "Warning: records may be missing, because the sites are not in sync.")
		}
		return nil
	}
	return command
}

func printAuditRecord(output io.Writer, r auditlog.Record, isJSON bool) error {
	if isJSON {
		return printJSONLine(output, r)
	}
	bearer := "operator"
	if r.Tenant != "" {
		bearer = "tenant=" + strconv.Quote(r.Tenant)
	}
	_, err := fmt.Fprintf(output, "%s %-9s %s target=%q detail=%q token_id=%s %s\n",
		r.Time.Format(time.RFC3339), r.Outcome, r.Operation, r.Target, r.Detail, r.TokenID, bearer)
	return err
}
